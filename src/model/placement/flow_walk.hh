#pragma once

#include <span>
#include <vector>

#include "model/routing/course.hh"
#include "model/routing/next_hop.hh"
#include "model/traffic/demand.hh"

namespace skein {

// A flow that stands for others too.
struct SampledFlow {
  Flow flow;
  double packets_per_s = 0;  // Of all that it stands for.
  // What routers split it by. A flow that is split by packet may be sampled in several parts.
  uint32_t number = 0;
  uint16_t part = 0;
  bool keeps_to_path = false;

  // Only from a gateway does it start whole.
  SplitKey key(bool is_whole) const { return {number, is_whole ? 0U : part, keeps_to_path}; }
};

// At most `count` flows, drawn systematically, so that they stand for equal shares of the packets. Only the
// traffic entries that are `chosen` count, or all if that is empty.
std::vector<SampledFlow> sample_flows(const Demand& demand, uint32_t count,
                                      const std::vector<bool>& chosen = {});

// A sampled flow at one router of its route.
struct FlowStep {
  uint32_t sample = 0;
  uint32_t hop = 0;  // 0 at its first router.
  NodeId at{};
  uint32_t link = kNoSuchLink;  // That it leaves on, unless it has arrived or has no route.
};

// Calls `visit` with each step of each flow whose sender has a link. A flow's steps come in order, but all
// flows step together, so that their reads of the route table overlap. It leaves out flows that are bound for
// other `columns`.
template <typename Visitor>
void walk_flows(const Network& network, const Slot& slot, std::span<const SampledFlow> samples,
                Visitor&& visit, ColumnRange columns = {}) {
  struct Walker {
    uint32_t sample = 0;
    NodeId at{};
    uint32_t column = 0;
  };
  std::vector<Walker> walkers;
  walkers.reserve(samples.size());
  for (uint32_t sample = 0; sample < samples.size(); ++sample) {
    const Flow& flow = samples[sample].flow;
    const NodeId first =
        network.is_router(flow.from) ? flow.from : slot.satellite_of[network.terminal_of(flow.from)];
    const uint32_t column = slot.column_of[index_of(destination_in(network, slot, flow))];
    if (first != kNoNode && columns.contains(column)) walkers.push_back({sample, first, column});
  }
  for (uint32_t hop = 0; hop < kMaxHops && !walkers.empty(); ++hop) {
    size_t kept = 0;
    for (Walker walker : walkers) {
      const uint8_t port =
          slot.routes.forks == nullptr
              ? slot.routes.port_anywhere(walker.at, walker.column)
              : slot.routes.port(walker.at, walker.column, [&] {
                  return samples[walker.sample].key(hop == 0 && !network.is_satellite(walker.at));
                });
      const uint32_t link =
          port >= RouteTable::kHere ? kNoSuchLink : slot.first_link[index_of(walker.at)] + port;
      visit(FlowStep{walker.sample, hop, walker.at, link});
      if (link == kNoSuchLink) continue;
      walker.at = slot.links[link].to;
      prefetch_port(slot, walker.at, walker.column);
      walkers[kept++] = walker;
    }
    walkers.resize(kept);
  }
}

}  // namespace skein
