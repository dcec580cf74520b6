#pragma once

#include <map>
#include <span>
#include <vector>

#include "model/topology/link_load.hh"
#include "model/topology/network.hh"
#include "model/users/tally.hh"
#include "record/records.hh"

namespace skein {

// A packet on a link between a satellite and the ground.
struct Passage {
  NodeId satellite{};
  RunTime enters{}, leaves{}, lands{};
};

// By the start of a period, and the ends of a bucket.
using PeriodTallies = std::map<std::tuple<RunTime, NodeId, NodeId>, LinkTally>;

struct FlowEnd {
  uint32_t flow = 0;
  Fate fate{};
  Nanos delay{0};
};

struct ReferenceRun {
  Totals totals;                // Of synthetic packets.
  std::vector<Ending> endings;  // Of real ones: fate, detail, node, due, hops, jitter and bucket_to.
  // Over synthetic downlinks, and over antennas either way, in the order in which they came to the link.
  std::vector<Passage> by_downlinks, by_antennas;
  std::vector<UserTally> users;  // For each traffic entry.
  PeriodTallies tallies;
  std::vector<FlowEnd> flow_ends;  // Of each synthetic packet, with record.demands.
};

// What stands for a router's ICMP message about a packet whose TTL has ended.
inline Entry stand_in_answer(const Entry& expired, NodeId router, RunTime time) {
  return {.id = PacketId{index_of(expired.id) + (uint64_t{1} << 40)},
          .from = router,
          .to = expired.from,
          .bytes = 56,
          .sent = time,
          .ttl = 255};
}

// Runs a scenario's synthetic traffic and some real packets on one thread with one priority queue, as
// docs/model.md words it. It shares the epochs, the birth times, the ends of connections and the random draws
// with the engine, and nothing of how packets are queued or moved.
ReferenceRun run_reference_model(const Network& network, std::span<const Entry> entries = {});

}  // namespace skein
