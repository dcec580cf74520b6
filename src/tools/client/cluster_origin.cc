#include "tools/client/cluster_origin.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <fstream>

#include "base/errors.hh"
#include "base/files.hh"

namespace skein {

namespace {

namespace fs = std::filesystem;

// The name for some keys follows. The file has the identity of its folder, and then their path from there.
constexpr std::string_view kKeysNote = ".keys-";

constexpr const char* kTriesNote = "tried-in";
constexpr std::string_view kWasIn = "was in ";

bool has_keys(const fs::path& folder) { return ::access((folder / "authority.pem").c_str(), R_OK) == 0; }

// It stays the same if the folder is renamed, and no copy has it.
std::string identity_of_folder(const fs::path& folder) {
  struct statx facts {};
  check_call(::statx(AT_FDCWD, folder.c_str(), 0, STATX_BTIME | STATX_INO, &facts),
             "examine " + folder.string());
  if ((facts.stx_mask & STATX_BTIME) == 0) facts.stx_btime = {};
  return fmt::format("{} {}.{}", facts.stx_ino, facts.stx_btime.tv_sec, facts.stx_btime.tv_nsec);
}

// The folder itself, or the one that a cluster file names.
fs::path keys_meant_by(const fs::path& entry) try {
  std::error_code hidden;
  return entry.extension() == ".toml" && fs::is_regular_file(entry, hidden) ? load_cluster(entry).credentials
                                                                            : entry;
} catch (const std::runtime_error&) {  // Such as a scenario.
  return entry;
}

}  // namespace

std::string name_for_keys(const fs::path& credentials) {
  const std::string authority = read_file(credentials / "authority.pem");
  return fmt::format("{:016x}", XXH3_64bits(authority.data(), authority.size()));
}

void note_keys(const Cluster& cluster) try {
  const fs::path folder = cluster.file.parent_path();
  replace_file(folder / (std::string(kKeysNote) + name_for_keys(cluster.credentials)),
               identity_of_folder(folder) + '\n' + cluster.credentials.lexically_relative(folder).string());
} catch (const std::system_error& error) {
  spdlog::debug("the cluster's keys are not noted: {}", error.what());
}

void note_try(const Cluster& cluster) {
  const std::string folder = fs::canonical(cluster.file.parent_path());
  if (std::ranges::count(read_origin(cluster.credentials / kTriesNote), folder) == 0)
    std::ofstream(cluster.credentials / kTriesNote, std::ios::app) << folder + '\n';
}

void forget_tries(const Cluster& cluster) {
  std::error_code read_only;
  fs::remove(cluster.credentials / kTriesNote, read_only);
}

ClusterOrigin origin_here(const Cluster& cluster) {
  utsname machine{};
  ::uname(&machine);
  const fs::path folder = cluster.file.parent_path();
  ClusterOrigin origin{fs::canonical(folder), fmt::format("on {}", machine.nodename)};
  for (const fs::path& entry : fs::directory_iterator(folder)) {
    if (const fs::path meant = keys_meant_by(entry); has_keys(meant)) origin.push_back(name_for_keys(meant));
    const std::string name = entry.filename();
    const std::vector<std::string> note = name.starts_with(kKeysNote) ? read_origin(entry) : ClusterOrigin{};
    if (note.size() != 2) continue;
    const std::string keys = name.substr(kKeysNote.size());
    if (has_keys(folder / note[1]) && name_for_keys(folder / note[1]) == keys) {
      origin.push_back(keys);
    } else if (note[0] == identity_of_folder(folder)) {
      origin.push_back("replaces " + keys);
    }
  }
  for (const std::string& former : read_origin(cluster.credentials / kTriesNote)) {
    std::error_code hidden;
    if (!fs::exists(former, hidden) && !hidden) origin.push_back(std::string(kWasIn) + former);
  }
  return origin;
}

ClusterOrigin read_origin(const fs::path& file) {
  ClusterOrigin origin;
  std::ifstream lines(file);
  for (std::string line; std::getline(lines, line);) origin.push_back(line);
  return origin;
}

bool takes_place_of(const ClusterOrigin& later, const ClusterOrigin& earlier,
                    const std::string& earlier_keys) {
  if (std::ranges::count(later, earlier_keys) > 0) return false;
  if (std::ranges::count(later, "replaces " + earlier_keys) > 0) return true;
  return later.size() >= 2 && earlier.size() >= 2 &&
         (later[0] == earlier[0] || std::ranges::count(later, std::string(kWasIn) + earlier[0]) > 0) &&
         (later[1] == earlier[1] || !earlier[1].starts_with("on "));
}

}  // namespace skein
