#include "model/placement/pair_paths.hh"

#include <algorithm>
#include <functional>
#include <limits>
#include <set>
#include <utility>

#include "model/placement/bucket_forecast.hh"
#include "model/routing/ground_routes.hh"
#include "model/routing/route_walk.hh"

namespace skein {
namespace {

// Where routes fork, a pair's way is that of so many flows.
constexpr uint64_t kFlowsOfPair = 32;
// A transfer has left slow start by then, in which it sends up to so many times what its receiver takes.
constexpr Nanos kTimeToPeak = std::chrono::seconds{3};
constexpr float kOvershoot = 3;

double most_bps_of_link(const Network& network, const Epoch& epoch, NodeId endpoint, Direction direction) {
  if (network.is_server(endpoint)) return std::numeric_limits<float>::max();
  const uint32_t terminal = network.terminal_of(endpoint);
  const EndpointLink& link = epoch.endpoints[terminal];
  return std::max(network.terminal_settings(terminal).top_rate_bps(direction),
                  (direction == Direction::kUp ? link.up : link.down_link).rate_bps);
}

template <typename Item>
void add_once(std::vector<Item>& items, Item item) {
  if (std::ranges::find(items, item) == items.end()) items.push_back(item);
}

}  // namespace

PairPaths::Way& PairPaths::add(TalkingPair pair) {
  const auto [place, is_new] = ways_.try_emplace(pair);
  if (is_new) added_.push_back(pair);
  return place->second;
}

void PairPaths::see(PairRate seen, RunTime now) {
  Way& way = add(seen.pair);
  way.seen_bps = std::max(way.seen_bps, seen.bps);
  way.guessed_until = std::min(way.guessed_until, now + kTimeToPeak);
}

void PairPaths::update(const Epoch& epoch) {
  const Slot& slot = *epoch.slot;
  const bool is_new_slot =
      std::exchange(slot_number_, slot.number_without_moves) != slot.number_without_moves;
  bool has_changed = is_new_slot || !added_.empty();
  if (is_new_slot) {
    for (auto& [pair, way] : ways_) find_way(slot, pair, way);
  } else {
    for (const TalkingPair pair : added_) find_way(slot, pair, ways_[pair]);
  }
  added_.clear();
  if (epoch.start >= slot.start_without_moves + kLongestFlight) {
    for (auto& [pair, way] : ways_) {
      has_changed = has_changed || way.buckets.size() != way.without_detours;
      way.buckets.resize(way.without_detours);
      way.walks.resize(way.walks_without_detours);
    }
  }
  if (has_changed) list_buckets(slot);
}

void PairPaths::list_buckets(const Slot& slot) {
  std::vector<uint8_t> is_listed(bucket_of_link(network_, static_cast<uint32_t>(slot.links.size())));
  buckets_.clear();
  for (const auto& [pair, way] : ways_) {
    for (const uint32_t bucket : way.buckets) {
      if (std::exchange(is_listed[bucket], 1) == 0) buckets_.push_back(bucket);
    }
  }
}

void PairPaths::find_way(const Slot& slot, TalkingPair pair, Way& way) const {
  if (network_.meet_on_ground(pair.from, pair.to)) return;
  const std::vector<NodeId> routers_before = std::exchange(way.routers, {});
  way.buckets.clear();
  way.walks.clear();
  const auto walk_from = [&](NodeId first, std::vector<NodeId>& passed) {
    for (uint64_t flow = 0; flow < (slot.routes.forks == nullptr ? 1 : kFlowsOfPair); ++flow) {
      const RouteWalk walk = walk_route(network_, slot, first, pair.to, SplitKey{flow});
      for (const NodeId router : walk.routers) {
        add_once(passed, router);
        if (network_.is_satellite(router)) add_once(way.buckets, index_of(router));
      }
      for (const uint32_t link : walk.links) add_once(way.buckets, bucket_of_link(network_, link));
      add_once(way.walks, walk.links);
    }
  };
  if (const NodeId first = first_router(network_, slot, pair.from, pair.to); first != kNoNode)
    walk_from(first, way.routers);
  way.without_detours = way.buckets.size();
  way.walks_without_detours = way.walks.size();
  std::vector<NodeId> passed = way.routers;
  for (const NodeId router : routers_before) {
    if (std::ranges::find(passed, router) == passed.end()) walk_from(router, passed);
  }
}

std::vector<float> PairPaths::most_bps(const Epoch& epoch) const {
  std::vector<float> sums(bucket_of_link(network_, static_cast<uint32_t>(epoch.slot->links.size())));
  std::vector<float> guesses(sums.size());
  // An endpoint's link counts once at a bucket, however many of its pairs pass there.
  // A sender's pairs come together.
  std::vector<NodeId> last_sender(sums.size(), kNoNode);
  std::set<std::pair<NodeId, uint32_t>> downlinks;
  const auto is_first = [&](NodeId end, Direction direction, uint32_t bucket) {
    return direction == Direction::kUp ? std::exchange(last_sender[bucket], end) != end
                                       : downlinks.insert({end, bucket}).second;
  };
  for (const auto& [pair, way] : ways_) {
    const auto [end, direction] = network_.is_server(pair.from) ? std::pair{pair.to, Direction::kDown}
                                                                : std::pair{pair.from, Direction::kUp};
    const auto link_bps = static_cast<float>(most_bps_of_link(network_, epoch, end, direction));
    const float listed_bps = way.is_listed ? link_bps : 0, own_bps = std::max(way.seen_bps, listed_bps);
    const float guessed_bps =
        epoch.start >= way.guessed_until ? 0 : link_bps * (direction == Direction::kDown ? kOvershoot : 1);
    for (const uint32_t bucket : way.buckets) {
      if (way.is_listed && is_first(end, direction, bucket)) sums[bucket] += link_bps;
      sums[bucket] += own_bps - listed_bps;
      guesses[bucket] = std::max(guesses[bucket], guessed_bps - own_bps);
    }
  }
  std::ranges::transform(sums, guesses, sums.begin(), std::plus{});
  return sums;
}

}  // namespace skein
