#include "base/core_times.hh"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <numeric>
#include <sstream>

namespace skein {
namespace {

// A core's line is "cpuN" and then these, in clock ticks: see proc(5).
enum Field : uint8_t { kUser, kNice, kSystem, kIdle, kIoWait, kIrq, kSoftIrq, kSteal, kFields };

std::vector<Nanos> times_in(std::initializer_list<Field> wanted, const Cores& cores,
                            const std::filesystem::path& stat_file) {
  const Nanos tick = Nanos{std::chrono::seconds{1}} / ::sysconf(_SC_CLK_TCK);
  std::vector<Nanos> times(cores.size());
  std::ifstream file(stat_file);
  for (std::string line; std::getline(file, line) && line.starts_with("cpu");) {
    if (line.starts_with("cpu ")) continue;
    std::istringstream fields(line.substr(3));
    unsigned core = 0;
    std::array<int64_t, kFields> ticks{};
    fields >> core;
    for (int64_t& count : ticks) fields >> count;
    const auto place = std::ranges::find(cores, core);
    if (!fields || place == cores.end()) continue;
    for (const Field field : wanted)
      times[static_cast<size_t>(place - cores.begin())] += tick * ticks.at(field);
  }
  return times;
}

Nanos sum_over_cores(const std::vector<Nanos>& times) { return std::reduce(times.begin(), times.end()); }

}  // namespace

Nanos stolen_time(const Cores& cores, const std::filesystem::path& stat_file) {
  return sum_over_cores(stolen_times(cores, stat_file));
}

std::vector<Nanos> stolen_times(const Cores& cores, const std::filesystem::path& stat_file) {
  return times_in({kSteal}, cores, stat_file);
}

Nanos working_time(const Cores& cores, const std::filesystem::path& stat_file) {
  return sum_over_cores(times_in({kUser, kNice, kSystem, kIrq, kSoftIrq}, cores, stat_file));
}

}  // namespace skein
