#include "model/routing/load_balancer.hh"

#include <gtest/gtest.h>

#include "support/worlds.hh"

namespace skein {
namespace {

// Whether every way that the rows give from `router` is over links, and ends at the destination.
bool always_arrives(const Network& network, const Slot& slot, const RouteRules& rules, NodeId router,
                    NodeId destination, std::map<uint64_t, bool>& known) {
  if (router == destination) return true;
  const uint64_t key = NextHop{router, destination}.key();
  if (const auto [entry, is_new] = known.emplace(key, false); !is_new) return entry->second;
  const std::span<const NextHop> rows = rows_with_key(rules.next_hops(), key);
  return known[key] = !rows.empty() && std::ranges::all_of(rows, [&](const NextHop& row) {
           return (!network.is_router(row.next) || slot.find_link(router, row.next) != kNoSuchLink) &&
                  always_arrives(network, slot, rules, row.next, destination, known);
         });
}

TEST(LoadBalancer, ItsRowsFormNoLoopAndNoDeadEndOnAnySky) {
  size_t splits = 0;
  for (uint64_t seed = 0; seed < 24; ++seed) {
    const Network network{random_scenario(seed)};
    NetworkView view{.span = std::chrono::seconds{1},
                     .loads = {{.tally = {.bytes = 1}, .rate_bps = 1}},
                     .ahead = first_epochs(network, 1).front()};
    view.epoch = view.ahead;
    Random random{seed};
    for (int flow = 0; flow < 40; ++flow) {
      const NodeId from = network.terminal_node(random.below(network.terminals()));
      const NodeId to = network.terminal_node(random.below(8));
      view.flows.push_back({from, to, uint64_t{random.below(10'000)} << 20});
    }
    RouteRules rules;
    rules.add(LoadBalancer{network}.answer(view).value().routes, network.routers());
    std::map<uint64_t, bool> known;
    for (const NextHop& row : rules.next_hops()) {
      ASSERT_TRUE(always_arrives(network, *view.ahead.slot, rules, row.node, row.destination, known)) << seed;
      splits += row.share < 1 ? 1 : 0;
    }
  }
  EXPECT_GT(splits, 100U);
}

}  // namespace
}  // namespace skein
