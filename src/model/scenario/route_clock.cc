#include "model/scenario/route_clock.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "model/scenario/date_time.hh"
#include "model/scenario/route_file.hh"

namespace skein {
namespace {

// Hypatia counts from the one epoch that all its elements have.
OrbitTime origin_of_steps(const Scenario& scenario) {
  std::set<OrbitTime> epochs;
  for (const ShellSpec& shell : scenario.shells) {
    if (const auto* elements = std::get_if<ElementOrbits>(&shell.orbits))
      for (const ElementSet& object : elements->objects) epochs.insert(object.epoch);
  }
  return epochs.size() == 1 ? *epochs.begin() : scenario.time.start;
}

// Each file has only what has changed, so none may be missing. Returns when the last step ends. A lone file
// does not show that.
Nanos check_steps(const std::vector<Nanos>& steps, InputFile& file) {
  Nanos step = Nanos::max(), due{0};
  for (size_t at = 1; at < steps.size(); ++at) step = std::min(step, steps[at] - steps[at - 1]);
  for (const Nanos time : steps) {
    if (time != due) {
      file.reject(Flaw::kMissingStep,
                  fmt::format("{} is missing, and each file has only what changed; give a folder with a file "
                              "for every step, even an empty one",
                              state_file_name(due)));
      return Nanos::max();
    }
    due += step;
  }
  return due;
}

void set_clock_by_steps(RouteFile& routes, InputFile& file, const Scenario& scenario) {
  const OrbitTime origin = origin_of_steps(scenario);
  const Nanos first = scenario.time.orbit_time({}) - origin,
              last = scenario.time.orbit_time(RunTime{scenario.duration}) - origin,
              end = check_steps(routes.steps, file);
  routes.clock_start = first;
  routes.clock_pace = scenario.time.dilation;
  if (first < Nanos{0}) {
    file.reject(Flaw::kRoutesOfAnotherTime,
                fmt::format("its steps count from {}, and the run starts before that; change time.start or "
                            "time.offset",
                            format_date_time(origin)));
  } else if (last > end) {
    file.reject(
        Flaw::kRoutesOfAnotherTime,
        fmt::format("its steps cover {:g} s of the orbits from {}, and the run needs {:g} s; make more "
                    "steps, or lower duration, time.dilation or time.offset",
                    to_seconds(end), format_date_time(origin), to_seconds(last)));
  }
}

void set_clock_by_dates(RouteFile& routes, OrbitTime first_date, InputFile& file, const Scenario& scenario) {
  const TimeSettings& time = scenario.time;
  const OrbitTime last_date = first_date + routes.rows.back().time;
  if (last_date < std::min(time.start, time.orbit_time({})) ||
      first_date > std::max(time.start, time.orbit_time(RunTime{scenario.duration}))) {
    return file.reject(
        Flaw::kRoutesOfAnotherTime,
        fmt::format("its dates, from {} to {}, lie outside the run, which starts at {}; set time.start, or "
                    "count its times from the run's start",
                    format_date_time(first_date), format_date_time(last_date),
                    format_date_time(time.orbit_time({}))));
  }
  routes.clock_start = time.orbit_time({}) - first_date;
  routes.clock_pace = time.dilation;
}

}  // namespace

RunTime RouteFile::start_of(const Row& row) const {
  if (row.time <= clock_start) return {};
  const double ns = std::ceil(static_cast<double>((row.time - clock_start).count()) / clock_pace);
  constexpr Nanos kBeyondAnyRun = std::chrono::days{365};
  return ns <= static_cast<double>(kBeyondAnyRun.count()) ? run_time(static_cast<int64_t>(ns)) : kNever;
}

void set_route_clock(RouteFile& routes, InputFile& file, const Scenario& scenario) {
  if (routes.is_hypatias) set_clock_by_steps(routes, file, scenario);
  if (routes.first_date) set_clock_by_dates(routes, *routes.first_date, file, scenario);
  if (file.waivers.flaws.contains(Flaw::kRoutesOfAnotherTime) &&
      (routes.clock_start != Nanos{0} || routes.clock_pace != 1))
    file.warn("its times follow the orbits, but a run of release 0.5.0 counted them from its own start");
}

}  // namespace skein
