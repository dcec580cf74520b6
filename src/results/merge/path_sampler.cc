#include "results/merge/path_sampler.hh"

#include <algorithm>

#include "model/routing/path.hh"

namespace skein {
namespace {

constexpr int64_t kMaxPathSamples = 600;

bool is_endpoint_pair(const Network& network, NodeId from, NodeId to) {
  return from != to && std::max(network.terminal_of(from), network.terminal_of(to)) < network.endpoints();
}

Vec3 position_of(const Network& network, const Epoch& epoch, NodeId node, RunTime time) {
  if (network.carrier_of(node) != kNoNode) node = network.carrier_of(node);
  if (network.is_satellite(node)) {
    if (time == epoch.start) return epoch.positions[index_of(node)];
    const Vec3 flown_on =
        network.constellation().position(index_of(node), network.scenario().time.orbit_time(time));
    return is_flying(flown_on) ? flown_on : epoch.positions[index_of(node)];
  }
  if (network.is_router(node)) return network.gateway_site(index_of(node) - network.satellites()).position;
  return network.terminal_site(network.terminal_of(node), index_of(epoch.id)).position;
}

// The first moment from `from` on at which neither end is in an outage, or loses everything. It looks no
// further than `until`.
RunTime first_open(const Path& path, RunTime from, RunTime until) {
  RunTime time = std::max(from, path.opens);
  const auto is_closed = [&](const StepSeries& loss) { return loses_all(loss, time, time + Nanos{1}); };
  while (time < until) {
    const auto closed = std::ranges::find_if(path.timed_losses, is_closed);
    if (closed == path.timed_losses.end()) break;
    time = closed->at(time).end;
  }
  return time;
}

}  // namespace

void PathSampler::lose(HostId peer) {
  lost_ |= only(peer);
  std::erase_if(unwritten_, [&](const Unwritten& each) { return (each.hosts & lost_) != 0; });
}

PathSampler::Route PathSampler::find_route(const Epoch& epoch, Pair pair, RunTime from) const {
  if (!is_endpoint_pair(network_, pair.first, pair.second)) return {};
  Path path = trace_path(network_, epoch, pair.first, pair.second);
  HostSet hosts = 0;
  for (const NodeId node : path.nodes) {
    if (network_.is_satellite(node)) hosts |= only(epoch.slot->host_of[index_of(node)]);
    if (!network_.is_router(node)) hosts |= only(host_of_endpoint_[network_.terminal_of(node)]);
  }
  if (path.is_silent || (hosts & lost_) != 0) return {};
  const RunTime opens = first_open(path, from, std::max(epoch.end, from + Nanos{1}));
  return {std::move(path.nodes), hosts, opens};
}

std::vector<NodeId> PathSampler::open_route(const Epoch& epoch, NodeId from, NodeId to) const {
  Route route = find_route(epoch, {from, to}, epoch.start);
  return route.opens < epoch.end ? std::move(route.nodes) : std::vector<NodeId>{};
}

void PathSampler::add(const Epoch& epoch, Route route) {
  if (route.nodes.empty()) return;
  PathSample sample{route.opens, std::move(route.nodes)};
  for (const NodeId node : sample.nodes) {
    const LatLon place =
        place_below(network_.scenario().earth, position_of(network_, epoch, node, sample.time));
    sample.places.push_back({place.lat_deg, place.lon_deg});
  }
  unwritten_.push_back({std::move(sample), route.hosts});
}

void PathSampler::sample(const Epoch& epoch, PartWriter& writer) {
  using std::chrono::seconds;
  const int64_t spacing = 1 + (network_.scenario().duration - Nanos{1}) / seconds{kMaxPathSamples};
  const Nanos start = epoch.start.time_since_epoch();
  if (start > Nanos{0} && start % seconds{spacing} < network_.scenario().time.epoch) {
    for (const Pair& pair : writer.take_active_pairs(std::chrono::floor<seconds>(epoch.start)))
      due_.try_emplace(pair, epoch.start);
  }
  for (auto& [pair, due] : std::exchange(due_, {})) {
    Route route = due < epoch.end ? find_route(epoch, pair, epoch.start) : Route{.opens = due};
    if (route.opens < epoch.end) {
      add(epoch, std::move(route));
    } else {
      due_.emplace(pair, route.opens);
    }
  }
}

void PathSampler::sample_last(const Epoch& epoch, RunTime end, PartWriter& writer) {
  for (const Pair& pair : writer.take_active_pairs(end)) due_.try_emplace(pair, end);
  for (const auto& [pair, due] : std::exchange(due_, {})) {
    Route route = find_route(epoch, pair, end);
    if (route.opens == end) add(epoch, std::move(route));
  }
}

void PathSampler::write(const std::function<bool(RunTime)>& have_all_passed, PartWriter& writer) {
  std::vector<Record> samples;
  for (Unwritten& each : std::exchange(unwritten_, {})) {
    if (have_all_passed(each.sample.time)) {
      samples.emplace_back(std::move(each.sample));
    } else {
      unwritten_.push_back(std::move(each));
    }
  }
  if (!samples.empty()) writer.append_all(samples);
}

}  // namespace skein
