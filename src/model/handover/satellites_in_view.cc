#include "model/handover/satellites_in_view.hh"

#include <algorithm>

#include "model/orbit/bearing.hh"
#include "model/topology/link_rates.hh"
#include "model/topology/rate_within_cell.hh"
#include "model/topology/sight_line.hh"

namespace skein {
namespace {

// Steps until the satellite is out of reach, and then halves the last step down to one epoch.
std::optional<Nanos> time_left(const Network& network, uint64_t epoch, uint32_t terminal, NodeId satellite) {
  constexpr double kStepS = 30, kDayS = 86'400;
  const TimeSettings& time = network.scenario().time;
  const double epoch_s = to_seconds(time.epoch), orbit_s = epoch_s * time.dilation;
  if (orbit_s == 0) return std::nullopt;
  const double most = kDayS / std::max(epoch_s, orbit_s);
  const auto step = static_cast<uint64_t>(std::max(1.0, std::min(kStepS / orbit_s, most)));
  const auto is_in_reach = [&](uint64_t later) {
    const Vec3 position = network.position(epoch + later, satellite);
    return is_flying(position) && network.terminal_horizon(terminal).admits(
                                      {network.terminal_site(terminal, epoch + later), position});
  };
  uint64_t in = 0, out = step;
  for (; is_in_reach(out); in = out, out += step) {
    if (static_cast<double>(out) >= most) return std::nullopt;
  }
  while (out - in > 1) {
    const uint64_t middle = in + (out - in) / 2;
    (is_in_reach(middle) ? in : out) = middle;
  }
  return time.epoch * static_cast<int64_t>(in);
}

}  // namespace

std::vector<SatelliteInView> satellites_in_view(const Network& network, const Epoch& epoch,
                                                EndpointId endpoint) {
  const uint32_t terminal = index_of(endpoint);
  const NodeId node = network.terminal_node(terminal);
  const uint64_t number = index_of(epoch.id);
  const Calendar& calendar = *epoch.slot->version.calendar;
  const Horizon& horizon = network.terminal_horizon(terminal);
  const TerminalSettings& settings = network.terminal_settings(terminal);
  const Site site = network.terminal_site(terminal, number);
  std::vector<SatelliteInView> seen;
  if (network.is_server(node)) return seen;
  for (uint32_t index = 0; index < network.satellites(); ++index) {
    const NodeId satellite{index};
    const Look look{site, epoch.positions[index]};
    if (epoch.slot->has_failed[index] || !horizon.admits(look) || !network.is_tuned_to(terminal, satellite) ||
        calendar.is_severed(satellite, node, number, number))
      continue;
    const auto settings_of = [&](Direction direction) {
      return terminal_changes({network, calendar}, number, terminal, satellite, direction);
    };
    const BucketChanges::Settings up = settings_of(Direction::kUp), down = settings_of(Direction::kDown);
    const auto rate_of = [&](Direction direction, const BucketChanges::Settings& changed) {
      return rate_within_cell(network, terminal, direction, epoch.start,
                              terminal_rate_bps(network, epoch, terminal, direction, changed, look), changed);
    };
    seen.push_back({.satellite = satellite,
                    .elevation_deg = trig::degrees(look.elevation()),
                    .azimuth_deg = bearing_of(site, epoch.positions[index]).azimuth_deg,
                    .delay = link_delay(look.range_m()) + settings.access_delay + up.added_delay,
                    .up_bps = rate_of(Direction::kUp, up),
                    .down_bps = rate_of(Direction::kDown, down),
                    .time_left = time_left(network, number, terminal, satellite),
                    .is_serving = epoch.slot->satellite_of[terminal] == satellite,
                    .can_be_chosen = stays_in_reach(
                        network, calendar, {.end_epoch = UINT64_MAX, .node = node}, satellite, number),
                    .is_obstructed = SightLine{network, terminal, satellite}.is_blocked(epoch.start)});
  }
  std::ranges::stable_sort(seen, std::greater{}, &SatelliteInView::elevation_deg);
  return seen;
}

}  // namespace skein
