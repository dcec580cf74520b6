#include "base/stolen_time.hh"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>

namespace skein {

// A core's line is "cpuN user nice system idle iowait irq softirq steal ...", in clock ticks: see proc(5).
Nanos stolen_time(const Cores& cores, const std::filesystem::path& stat_file) {
  constexpr int kStealField = 8;
  int64_t total = 0;
  std::ifstream file(stat_file);
  for (std::string line; std::getline(file, line) && line.starts_with("cpu");) {
    if (line.starts_with("cpu ")) continue;
    std::istringstream fields(line.substr(3));
    unsigned core = 0;
    int64_t ticks = 0;
    fields >> core;
    for (int field = 0; field < kStealField; ++field) fields >> ticks;
    if (fields && std::ranges::find(cores, core) != cores.end()) total += ticks;
  }
  return Nanos{std::chrono::seconds{1}} / ::sysconf(_SC_CLK_TCK) * total;
}

}  // namespace skein
