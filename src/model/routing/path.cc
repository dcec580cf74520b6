#include "model/routing/path.hh"

#include <fmt/format.h>

#include "model/routing/ground_routes.hh"
#include "model/routing/no_path.hh"
#include "model/routing/route_walk.hh"
#include "model/topology/cells.hh"
#include "model/topology/link_rates.hh"
#include "model/topology/rate_within_cell.hh"
#include "model/topology/sight_line.hh"

namespace skein {
namespace {

constexpr size_t kMostHops = 255;

void pass(Path& path, const Limiter& limiter, const std::optional<TracedRates>& traced = {}) {
  const double rate = std::round(limiter.rate_bps());
  if (path.rate_bps == 0 || rate < path.rate_bps) path.rate_bps = rate;
  if (traced) return path.traced_rates.push_back({*traced});
  if (path.untraced_bps == 0 || rate < path.untraced_bps) path.untraced_bps = rate;
}

void add_timed_loss(const Epoch& epoch, const StepSeries& loss, Path& path) {
  if (loss.empty()) return;
  path.timed_losses.push_back(loss);
  path.is_silent |= loses_all(loss, epoch.start, epoch.end);
}

// An event's loss wins over a trace's, and that over the usual one.
void add_loss(const Network& network, const Epoch& epoch, uint32_t terminal, Direction direction,
              std::optional<double> by_event, Path& path) {
  for (RunTime time = epoch.start; by_event >= 1.0;) {
    time = event_loss(network, *epoch.slot, terminal, time).until;
    if (time >= epoch.end) break;
    path.opens = std::max(path.opens, time);
    by_event = event_loss(network, *epoch.slot, terminal, time).share;
  }
  const LinkTrace* const trace = network.trace(terminal, direction);
  if (!by_event && trace != nullptr && trace->loss.is_measured(epoch.end - Nanos{1})) {
    add_timed_loss(epoch, trace->loss, path);
  } else {
    path.is_silent |= by_event.value_or(network.terminal_settings(terminal).noise(direction).loss) >= 1;
  }
}

// Adds the link between a terminal or server and its router. Returns what its events and its trace add to
// a traced path's delay.
Nanos add_access(const Network& network, const Epoch& epoch, NodeId node, Direction direction, Path& path) {
  const uint32_t terminal = network.terminal_of(node);
  path.opens = std::max(path.opens, epoch.slot->version.calendar->tail_end(node, index_of(epoch.id)));
  if (network.is_server(node)) {
    const EndpointLink& link = epoch.endpoints[terminal];
    path.delay += link.propagation + link.added_delay;
    if (link.loss) add_loss(network, epoch, terminal, direction, link.loss, path);
    return link.added_delay;
  }
  const KnownNetwork known{network, *epoch.slot->version.calendar};
  const BucketChanges::Settings changed =
      terminal_changes(known, index_of(epoch.id), terminal, epoch.slot->satellite_of[terminal], direction);
  const std::optional<TracedRates> traced = traced_rates(network, terminal, direction, changed);
  const double mean_bps = !traced ? 0 : rate_within_cell(network, epoch, terminal, direction);
  path.is_silent |= traced && mean_bps == 0;
  add_loss(network, epoch, terminal, direction, changed.loss, path);
  const SightLine sight{network, terminal, epoch.slot->satellite_of[terminal]};
  add_timed_loss(epoch, sight.losses(epoch.start, epoch.end), path);
  const bool is_measured = traced && traced->is_measured(epoch.start);
  pass(path,
       traced ? Limiter::of({std::max(mean_bps, 1.0)})
              : terminal_limiter(known, index_of(epoch.id), &epoch, terminal, direction),
       is_measured ? traced : std::nullopt);
  if (const std::optional<uint32_t> cell = cell_of(network, node)) {
    const Limiter shared = cell_limiter(network, *cell, direction, epoch.start);
    pass(path, shared);
    if (is_measured) path.traced_rates.back() = {*traced, shared.rate_bps(), changed.bucket.burst_bytes};
  }
  const Nanos propagation = terminal < network.endpoints()
                                ? epoch.endpoints[terminal].propagation
                                : terminal_link(network, epoch, terminal, direction).propagation;
  path.delay += propagation + changed.added_delay + network.terminal_settings(terminal).access_delay;
  path.opens = std::max(path.opens, epoch.slot->outage_end(terminal));
  const LinkTrace* const trace = network.trace(terminal, direction);
  const Nanos by_event = changed.added_delay - drawn_delay(network, index_of(epoch.id), terminal);
  if (trace == nullptr || trace->delay_ns.empty()) return by_event;
  if (trace->keeps_own_delay(epoch.start)) {
    path.delay += own_delay_of(network, index_of(epoch.id), terminal, *trace);
    return by_event;
  }
  return Nanos{std::llround(trace->delay_ns.mean(epoch.start, epoch.end))} + by_event;
}

// Returns what events add to its delay.
Nanos add_route(const Network& network, const Epoch& epoch, NodeId first, NodeId to, Path& path) {
  const RouteWalk walk = walk_route(network, *epoch.slot, first, to);
  Nanos by_events{0};
  for (size_t hop = 0; hop < walk.routers.size(); ++hop) {
    const NodeId router = path.nodes.emplace_back(walk.routers[hop]);
    if (network.is_satellite(router)) pass(path, epoch.satellite_limiter(router));
    if (hop == walk.links.size()) break;
    if (!network.is_satellite(router) && hop > 0) path.delay += network.scenario().gateway.delay;
    pass(path, epoch.link_limiter(walk.links[hop]));
    path.is_silent |= epoch.link_loss(walk.links[hop]) >= 1;
    path.delay += Nanos{epoch.delay_ns[walk.links[hop]]};
    by_events += epoch.added_delay(walk.links[hop]);
  }
  return by_events;
}

}  // namespace

bool loses_all(const StepSeries& loss, RunTime from, RunTime to) {
  for (RunTime time = from; time < to; time = loss.at(time).end) {
    if (!loss.is_measured(time) || loss.at(time).value < 1) return false;
  }
  return true;
}

Path trace_path(const Network& network, const Epoch& epoch, NodeId from, NodeId to) {
  Path path{.why_not = explain_no_path(network, epoch, from, to)};
  if (!path.why_not.empty()) return path;
  Nanos traced{0};
  if (!network.is_router(from)) {
    path.nodes.push_back(from);
    traced += add_access(network, epoch, from, Direction::kUp, path);
  }
  const Slot& slot = *epoch.slot;
  if (network.meet_on_ground(from, to)) {
    path.delay += fibre_between(network, from, to);
  } else {
    const NodeId first = first_router(network, slot, from, to);
    traced += add_route(network, epoch, first, to, path);
    if (network.pop_of(from) != nullptr) path.delay += fibre_delay(network, slot, from, first).value();
    if (network.pop_of(to) != nullptr)
      path.delay += fibre_delay(network, slot, to, path.nodes.back()).value();
  }
  if (!network.is_router(to)) {
    path.nodes.push_back(to);
    traced += add_access(network, epoch, to, Direction::kDown, path);
  }
  path.delay = std::max(path.delay, traced);
  if (path.nodes.size() - 1 <= kMostHops) return path;
  return {.why_not = fmt::format("the shortest route has {} hops and the limit is {}", path.nodes.size() - 1,
                                 kMostHops)};
}

}  // namespace skein
