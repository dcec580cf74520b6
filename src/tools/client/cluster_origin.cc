#include "tools/client/cluster_origin.hh"

#include <fmt/format.h>
#include <sys/utsname.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <fstream>

#include "base/files.hh"

namespace skein {

namespace fs = std::filesystem;

std::string name_for_keys(const fs::path& credentials) {
  const std::string authority = read_file(credentials / "authority.pem");
  return fmt::format("{:016x}", XXH3_64bits(authority.data(), authority.size()));
}

ClusterOrigin origin_here(const Cluster& cluster) {
  utsname machine{};
  ::uname(&machine);
  const fs::path folder = cluster.file.parent_path();
  ClusterOrigin origin{fs::canonical(folder), fmt::format("on {}", machine.nodename)};
  for (const fs::path& entry : fs::directory_iterator(folder)) {
    if (::access((entry / "authority.pem").c_str(), R_OK) == 0) origin.push_back(name_for_keys(entry));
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
  if (later.size() < 2 || earlier.size() < 2) return false;
  return later[0] == earlier[0] && (later[1] == earlier[1] || !earlier[1].starts_with("on ")) &&
         std::ranges::count(later, earlier_keys) == 0;
}

}  // namespace skein
