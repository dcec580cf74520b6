#include "model/placement/pair_paths.hh"

#include <algorithm>
#include <limits>

#include "model/placement/bucket_forecast.hh"
#include "model/routing/ground_routes.hh"
#include "model/routing/route_walk.hh"

namespace skein {
namespace {

// Where routes fork, a pair's way is that of so many flows.
constexpr uint64_t kFlowsOfPair = 32;
// A receiver's link does not slow its packets in the sky, but senders keep to its rate on average. At this
// rate, the 64 kB that TCP sends at once leave no noticeable backlog.
constexpr float kBurstBps = 2.1e9;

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

void PairPaths::add(TalkingPair pair) {
  if (ways_.try_emplace(pair).second) added_.push_back(pair);
}

void PairPaths::update(const Epoch& epoch) {
  const Slot& slot = *epoch.slot;
  if (std::exchange(slot_number_, slot.number) != slot.number) {
    for (auto& [pair, way] : ways_) way = find_way(slot, pair, way.routers);
  } else {
    for (const TalkingPair pair : added_) ways_[pair] = find_way(slot, pair, {});
  }
  added_.clear();
  if (epoch.start < slot.start + kLongestFlight) return;
  for (auto& [pair, way] : ways_) way.buckets.resize(way.without_detours);
}

PairPaths::Way PairPaths::find_way(const Slot& slot, TalkingPair pair,
                                   const std::vector<NodeId>& routers_before) const {
  Way way;
  if (network_.meet_on_ground(pair.from, pair.to)) return way;
  const auto walk_from = [&](NodeId first, std::vector<NodeId>& passed) {
    for (uint64_t flow = 0; flow < (slot.routes.forks == nullptr ? 1 : kFlowsOfPair); ++flow) {
      const RouteWalk walk = walk_route(network_, slot, first, pair.to, SplitKey{flow});
      for (const NodeId router : walk.routers) {
        add_once(passed, router);
        if (network_.is_satellite(router)) add_once(way.buckets, index_of(router));
      }
      for (const uint32_t link : walk.links) add_once(way.buckets, bucket_of_link(network_, link));
    }
  };
  if (const NodeId first = first_router(network_, slot, pair.from, pair.to); first != kNoNode)
    walk_from(first, way.routers);
  way.without_detours = way.buckets.size();
  std::vector<NodeId> passed = way.routers;
  for (const NodeId router : routers_before) {
    if (std::ranges::find(passed, router) == passed.end()) walk_from(router, passed);
  }
  return way;
}

std::vector<float> PairPaths::most_bps(const Epoch& epoch) const {
  const size_t buckets = bucket_of_link(network_, static_cast<uint32_t>(epoch.slot->links.size()));
  // An endpoint's link counts once at a bucket, however many of its pairs pass there.
  const auto sum_links = [&](NodeId TalkingPair::*end, Direction direction) {
    std::vector<std::pair<NodeId, const Way*>> by_end;
    by_end.reserve(ways_.size());
    for (const auto& [pair, way] : ways_) by_end.emplace_back(pair.*end, &way);
    std::ranges::stable_sort(by_end, {}, [](const auto& each) { return each.first; });
    std::vector<float> sums(buckets);
    std::vector<NodeId> last_counted(buckets, kNoNode);
    for (const auto& [endpoint, way] : by_end) {
      const auto bps = static_cast<float>(most_bps_of_link(network_, epoch, endpoint, direction));
      for (const uint32_t bucket : way->buckets) {
        if (std::exchange(last_counted[bucket], endpoint) != endpoint) sums[bucket] += bps;
      }
    }
    return sums;
  };
  std::vector<float> sent = sum_links(&TalkingPair::from, Direction::kUp);
  const std::vector<float> taken = sum_links(&TalkingPair::to, Direction::kDown);
  std::ranges::transform(sent, taken, sent.begin(),
                         [](float a, float b) { return std::min(a, std::max(b, kBurstBps)); });
  return sent;
}

}  // namespace skein
