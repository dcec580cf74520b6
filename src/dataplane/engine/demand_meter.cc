#include "dataplane/engine/demand_meter.hh"

#include <algorithm>
#include <cmath>

#include "base/huge_array.hh"
#include "model/scenario/fibre.hh"

namespace skein {
namespace {

constexpr size_t kEndsInBatch = 1024;

uint32_t copies_of_tallies(uint32_t rows, unsigned workers) {
  constexpr uint32_t kMostCopied = 1 << 14;
  return std::clamp(kMostCopied / std::max(rows, 1U), 1U, workers);
}

// 0 from a satellite.
uint32_t great_circle_of(const Network& network, const Flow& flow) {
  if (network.is_satellite(flow.from)) return 0;
  const auto up_at = [&](NodeId node) {
    return network.is_router(node) ? network.gateway_site(index_of(node) - network.satellites()).up
                                   : network.terminal_up(network.terminal_of(node));
  };
  return static_cast<uint32_t>(std::lround(great_circle_m(up_at(flow.from), up_at(flow.to))));
}

}  // namespace

DemandStore::DemandStore(const Network& network, const Demand& demand, unsigned workers)
    : demand_(demand),
      rows_(network.scenario().demands),
      copies_(copies_of_tallies(rows_, workers)),
      tallies_(size_t{rows_} * copies_) {
  const std::vector<uint32_t>& rows = demand.rows_of_flows();
  reserve_huge(of_flow_, rows.size());
  for (uint32_t number = 0; number < demand.flow_count() && !demand.connections().has_flow(number);
       ++number) {
    const Flow flow = demand.flow(number);
    of_flow_.push_back(
        {number < rows.size() ? rows[number] : network.scenario().traffic[flow.entry].first_demand,
         great_circle_of(network, flow), demand.sizing_of(number)});
  }
}

std::vector<DemandTally> DemandStore::take() {
  for (size_t at = rows_; at < tallies_.size(); ++at) tallies_[at % rows_] += tallies_[at];
  tallies_.resize(rows_);
  return std::move(tallies_);
}

// Nothing here waits for an identity, so the cache's misses overlap.
void DemandMeter::deliver(std::span<const Packet> packets, RunTime window_start, BufferPool& buffers) {
  auto next = ended_.insert(ended_.end(), packets.size(), {});
  for (const Packet& packet : packets) {
    next->packet = buffers[packet.buffer()];
    next++->arrival = window_start + Nanos{packet.course.offset_ns()};
  }
  if (ended_.size() >= kEndsInBatch) hand_in();
}

void DemandMeter::drop(const Identity& packet, Fate fate) {
  ended_.push_back({packet, packet.born, fate});
  if (ended_.size() >= kEndsInBatch) hand_in();
}

void DemandMeter::finish() {
  do {
    hand_in();
  } while (!std::ranges::all_of(by_lock_, [](const auto& batch) { return batch.empty(); }));
}

void DemandMeter::hand_in() {
  constexpr size_t kAhead = 24;
  const Demand& demand = store_.demand_;
  const std::span<const DemandStore::OfFlow> flows = store_.of_flow_;
  for (size_t at = 0; at < ended_.size(); ++at) {
    if (at + kAhead < ended_.size() && ended_[at + kAhead].packet.flow < flows.size())
      __builtin_prefetch(&flows[ended_[at + kAhead].packet.flow]);
    const auto& [packet, arrival, fate] = ended_[at];
    if (packet.flow >= flows.size()) continue;  // Users have a table of their own.
    const DemandStore::OfFlow& flow = flows[packet.flow];
    const uint32_t tally = first_tally_ + flow.row;
    Counted& counted = by_lock_[tally % by_lock_.size()].emplace_back();
    counted.delay = arrival - packet.born;
    counted.tally = tally;
    counted.bytes = demand.packet_bytes(packet, flow.sizing);
    counted.great_circle_m = flow.great_circle_m;
    counted.fate = fate;
  }
  ended_.clear();
  for (size_t at = 0; at < by_lock_.size(); ++at) {
    if (by_lock_[at].empty()) continue;
    if (const std::unique_lock lock{store_.locks_[at].mutex, std::try_to_lock}) {
      count(by_lock_[at]);
      by_lock_[at].clear();
    }
  }
}

void DemandMeter::count(std::span<const Counted> batch) {
  DemandTally* const tallies = store_.tallies_.data();
  for (const Counted& one : batch) {
    __builtin_prefetch(&tallies[one.tally], 1);
    __builtin_prefetch(&tallies[one.tally].bins, 1);
  }
  for (const Counted& one : batch) __builtin_prefetch(tallies[one.tally].bins.data(), 1);
  for (const Counted& one : batch) {
    DemandTally& tally = tallies[one.tally];
    if (one.fate == Fate::kDelivered) {
      tally.deliver(one.delay, one.bytes, one.great_circle_m);
    } else {
      // A run that loses a host has no table, so its packets need no count of their own.
      ++(one.fate == Fate::kQueueFull ? tally.queue_full : tally.no_link);
      tally.dropped_bytes += one.bytes;
    }
  }
}

}  // namespace skein
