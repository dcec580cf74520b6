#include "model/topology/sight_line.hh"

#include "model/scenario/endpoint_track.hh"
#include "model/scenario/obstructions.hh"

namespace skein {

double azimuth_deg_of(const Network& network, const Epoch& epoch, uint32_t endpoint) {
  const NodeId satellite = epoch.endpoints[endpoint].satellite;
  if (!network.is_satellite(satellite)) return 0;
  return bearing_of(network.terminal_site(endpoint, index_of(epoch.id)), epoch.positions[index_of(satellite)])
      .azimuth_deg;
}

SightLine::Glance SightLine::glance(RunTime time) const {
  using std::chrono::milliseconds;
  // Nothing in orbit is as fast, with the Earth's turning too.
  constexpr double kMostMetresPerMs = 12, kLongestMs = 1e9;
  if (obstructions_ == nullptr) return {};
  const Scenario& scenario = network_.scenario();
  const RunTime whole = std::chrono::floor<milliseconds>(time);
  const OrbitTime now = scenario.time.orbit_time(whole);
  const bool moves = network_.moves(terminal_);
  const Site site = moves ? site_on_track(scenario.earth, scenario.endpoints[terminal_].track,
                                          now - scenario.time.orbit_time(RunTime{}))
                          : network_.terminal_site(terminal_);
  const Vec3 position = network_.constellation().position(index_of(satellite_), now);
  const auto [is_blocked, margin_deg] = obstructions_->at(bearing_of(site, position));
  if (scenario.time.dilation == 0) return {is_blocked};
  // A track may jump.
  const double leeway_m =
      moves ? 0 : Look{site, position}.range_m() * trig::sin(trig::radians(std::min(margin_deg, 90.0)));
  const double sure_ms = std::clamp(leeway_m / kMostMetresPerMs / scenario.time.dilation, 1.0, kLongestMs);
  return {is_blocked, whole + milliseconds{static_cast<int64_t>(sure_ms)}};
}

RunTime SightLine::next_change(RunTime from, RunTime limit) const {
  const Glance first = glance(from);
  for (RunTime time = first.sure_until; time < limit;) {
    const Glance later = glance(time);
    if (later.is_blocked != first.is_blocked) return time;
    time = later.sure_until;
  }
  return limit;
}

bool SightLine::is_surely_clear(RunTime from, RunTime to) const {
  const Glance first = glance(from);
  return !first.is_blocked && first.sure_until > to;
}

StepSeries SightLine::losses(RunTime from, RunTime to) const {
  StepSeries series;
  if (!is_blocked(from) && next_change(from, to) == to) return series;
  for (RunTime time = from; time < to; time = next_change(time, to))
    series.add(time.time_since_epoch(), is_blocked(time) ? 1 : 0);
  return series;
}

}  // namespace skein
