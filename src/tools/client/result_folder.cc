#include "tools/client/result_folder.hh"

#include <fmt/format.h>

#include <vector>

#include "base/files.hh"
#include "base/temporary_folder.hh"
#include "cluster/store/file_lock.hh"
#include "results/report/report.hh"
#include "tools/client/own_files.hh"
#include "tools/client/working_folder.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFolderRemedy = "move it away, or choose another folder";

// All that a result's folder may hold. The first is removed first, and comes back last.
const std::vector<std::string>& result_entries() {
  static const std::vector<std::string> entries{
      "summary.json", "scenario.toml", "inputs",          "apps",       "pcap",          "report.html",
      "delays.csv",   "epochs.csv",    "flows.csv",       "hops.csv",   "handovers.csv", "links.csv",
      "nodes.csv",    "notices.csv",   "packets.csv",     "places.csv", "paths.csv",     "seconds.csv",
      "waits.csv",    "buckets.csv",   kWorkingFolderFile};
  return entries;
}

}  // namespace

void check_result_folder(const fs::path& folder) {
  if (!fs::exists(folder)) return;
  if (!fs::is_directory(folder)) throw InputError(fmt::format("{} is not a folder", folder.string()));
  const FileLock exclusive{folder, O_RDONLY};
  OwnFiles(folder).check(result_entries(), kFolderRemedy);
}

void make_result_folder(const fs::path& folder) {
  try {
    check_result_folder(folder);
    fs::create_directories(folder);
    check_call(::access(folder.c_str(), W_OK), "access");
  } catch (const std::system_error& error) {
    throw InputError(fmt::format("cannot write to {}: {}; choose another folder", folder.string(),
                                 error.code().message()));
  }
}

void write_result_folder(const fs::path& folder, const std::function<void(const fs::path&)>& write) {
  make_result_folder(folder);
  const TemporaryFolder draft(folder);
  write(draft.path());
  const FileLock exclusive{folder, O_RDONLY};
  OwnFiles(folder).replace(result_entries(), draft.path(), kFolderRemedy);
}

void write_report_file(const fs::path& file, std::string_view page) {
  // Such as /dev/stdout, or a file from mktemp.
  if (fs::exists(file) && (!fs::is_regular_file(file) || fs::is_empty(file))) return write_file(file, page);
  const fs::path target = fs::weakly_canonical(fs::absolute(file));
  if (fs::exists(target) && !is_unchanged_report(read_file(target))) {
    OwnFiles(target.parent_path())
        .check(std::vector<std::string>{target.filename()}, "remove it, or name another file with --out");
    // Any other file that skein lists is part of a result.
    if (target.filename() != "report.html")
      throw InputError(fmt::format("{} is part of a result; name another file with --out", file.string()));
  }
  replace_file(target, page);
}

}  // namespace skein
