#include "cluster/store/mount_facts.hh"

#include <fstream>
#include <sstream>

namespace skein {

MountFacts find_mount(std::string MountFacts::*key, const std::string& value) {
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string line, skipped; std::getline(mounts, line);) {
    MountFacts mount;
    std::istringstream(line) >> mount.id >> skipped >> mount.device;
    std::istringstream(line.substr(line.find(" - ") + 1)) >> skipped >> mount.type >> mount.source >>
        mount.options;
    if (mount.*key == value) return mount;
  }
  return {};
}

}  // namespace skein
