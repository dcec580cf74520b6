#include "model/scenario/event_rounding.hh"

#include <fmt/format.h>

#include <sstream>

namespace skein {

std::string rounding_text(std::span<const Event> events) {
  std::string text;
  for (size_t position = 0; position < events.size(); ++position) {
    const Event& event = events[position];
    if (event.at_rounding != Nanos{0} || event.until_rounding != Nanos{0})
      text += fmt::format("{} {} {}\n", position, event.at_rounding.count(), event.until_rounding.count());
  }
  return text;
}

void restore_rounding(const std::string& text, Scenario& scenario) {
  const auto is_rounding = [most = 2 * scenario.time.epoch.count()](int64_t ns) {
    return -most < ns && ns < most;
  };
  std::istringstream lines{text};
  size_t position = 0;
  for (int64_t at_ns = 0, until_ns = 0; lines >> position >> at_ns >> until_ns;) {
    if (position >= scenario.events.size() || !is_rounding(at_ns) || !is_rounding(until_ns)) continue;
    Event& event = scenario.events[position];
    event.at_rounding = Nanos{at_ns};
    if (event.until != kNever) event.until_rounding = Nanos{until_ns};
  }
}

}  // namespace skein
