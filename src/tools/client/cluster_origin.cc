#include "tools/client/cluster_origin.hh"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/utsname.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <fstream>

#include "base/files.hh"

namespace skein {

namespace {

namespace fs = std::filesystem;

// The name for some keys follows. The file has their path.
constexpr std::string_view kKeysNote = ".keys-";

bool has_keys(const fs::path& folder) { return ::access((folder / "authority.pem").c_str(), R_OK) == 0; }

}  // namespace

std::string name_for_keys(const fs::path& credentials) {
  const std::string authority = read_file(credentials / "authority.pem");
  return fmt::format("{:016x}", XXH3_64bits(authority.data(), authority.size()));
}

void note_keys(const Cluster& cluster) try {
  replace_file(cluster.file.parent_path() / (std::string(kKeysNote) + name_for_keys(cluster.credentials)),
               cluster.credentials.string());
} catch (const std::system_error& error) {
  spdlog::debug("the cluster's keys are not noted: {}", error.what());
}

ClusterOrigin origin_here(const Cluster& cluster) {
  utsname machine{};
  ::uname(&machine);
  const fs::path folder = cluster.file.parent_path();
  ClusterOrigin origin{fs::canonical(folder), fmt::format("on {}", machine.nodename)};
  for (const fs::path& entry : fs::directory_iterator(folder)) {
    if (has_keys(entry)) origin.push_back(name_for_keys(entry));
    const std::string name = entry.filename();
    if (!name.starts_with(kKeysNote) || ::access(entry.c_str(), R_OK) != 0) continue;
    const std::string keys = name.substr(kKeysNote.size()), place = read_file(entry);
    if (!has_keys(place) || name_for_keys(place) != keys) origin.push_back("replaces " + keys);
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
  return later.size() >= 2 && earlier.size() >= 2 && later[0] == earlier[0] &&
         (later[1] == earlier[1] || !earlier[1].starts_with("on "));
}

}  // namespace skein
