#include "tools/sweep/own_outputs.hh"

#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "base/long_path.hh"
#include "cluster/transport/cluster.hh"
#include "tools/client/own_files.hh"
#include "tools/sweep/sweep_folder.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

// Each host keeps its log and process id beside the cluster's file.
void add_cluster_entries(const fs::path& keys, std::set<std::string>& own) try {
  const fs::path file = fs::path{keys}.replace_extension(".toml");
  for (const HostSpec& host : load_cluster(file).hosts) own.insert({host.name + ".log", host.name + ".pid"});
  own.insert({keys.filename(), file.filename()});
} catch (const std::exception&) {  // They are another program's.
}

// As "pipe:[123]", or a path.
std::string target_of_descriptor(const fs::path& link) {
  std::error_code closed;
  return fs::read_symlink(link, closed);
}

bool is_open_for_writing(const fs::path& link) {
  struct stat status {};
  return ::lstat(link.c_str(), &status) == 0 && (status.st_mode & S_IWUSR) != 0;
}

std::multimap<std::string, fs::path> processes_by_input() {
  std::multimap<std::string, fs::path> processes;
  std::error_code none;
  for (const fs::path& process : paths_in("/proc", none))
    processes.emplace(target_of_descriptor(process / "fd/0"), process);
  return processes;
}

}  // namespace

std::set<std::string> entries_of_hosts(const fs::path& folder, std::span<const std::string> names,
                                       bool is_top) {
  std::error_code none;
  if (!is_top && std::ranges::count(names, "store") > 0 && fs::exists(folder / "store/layout-2", none))
    return {names.begin(), names.end()};
  std::set<std::string> own;
  for (const std::string& name : names) {
    if (name.ends_with(".skein-lock")) own.insert(name);
    if (name.ends_with(".keys")) add_cluster_entries(folder / name, own);
  }
  return own;
}

std::set<std::string> entries_of_results(const fs::path& folder, std::span<const std::string> names) {
  std::set<std::string> own = SweepFolder::written_in(folder, names);
  for (const std::string& name : names)
    if (name == OwnFiles::kListFile || name.starts_with(".skein-unfinished-")) own.insert(name);
  if (own.contains(OwnFiles::kListFile)) try {
      own.merge(OwnFiles(folder).entries());
    } catch (const std::exception&) {  // A list that cannot be read sets nothing aside.
    }
  return own;
}

std::set<std::string> own_logs() {
  std::set<std::string> logs, pipes;
  std::multimap<std::string, fs::path> readers;
  for (std::vector<fs::path> links{"/proc/self/fd/1", "/proc/self/fd/2"}; !links.empty();) {
    const fs::path link = std::move(links.back());
    links.pop_back();
    if (!is_open_for_writing(link)) continue;
    std::error_code none;
    const std::string target = target_of_descriptor(link);
    if (fs::is_regular_file(link, none)) logs.insert(target);
    if (!target.starts_with("pipe:") || !pipes.insert(target).second) continue;
    if (readers.empty()) readers = processes_by_input();
    for (auto [reader, end] = readers.equal_range(target); reader != end; ++reader)
      std::ranges::move(paths_in(reader->second / "fd", none), std::back_inserter(links));
  }
  return logs;
}

}  // namespace skein
