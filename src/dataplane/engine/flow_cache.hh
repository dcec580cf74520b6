#pragma once

#include <algorithm>
#include <bit>

#include "base/huge_array.hh"
#include "dataplane/exchange/engine_setup.hh"
#include "dataplane/packet/packet.hh"
#include "model/scenario/limits.hh"

namespace skein {

// What one worker knows of the flows whose packets have lately come to it from other hosts. The tables of all
// flows and of all columns are so large that each read of them is a walk of the page tables too.
class FlowCache {
 public:
  // All that a packet's handle needs of its flow.
  class Facts {
   public:
    Facts() = default;
    Facts(NodeId to, uint32_t column, uint32_t sizing)
        : word_(uint64_t{index_of(to)} << kToAt | uint64_t{sizing} << Course::kIndexBits | column) {}

    NodeId to() const { return NodeId{static_cast<uint32_t>(word_ >> kToAt)}; }
    uint32_t column() const { return word_ & Course::kMaxIndex; }
    uint32_t sizing() const { return (word_ >> Course::kIndexBits) % (1U << Demand::kSizingBits); }

   private:
    static constexpr int kToAt = Course::kIndexBits + Demand::kSizingBits;
    static_assert(Packet::kMaxNode >> (64 - kToAt) == 0 && kMaxTrafficEntries < Demand::kSizesDiffer);

    uint64_t word_ = 0;
  };

  struct Known {
    uint64_t key = 0;
    Facts facts;
  };

  explicit FlowCache(const EngineSetup& setup)
      : places_(size_for(setup)), shift_(32 - std::countr_zero(places_.size())) {
    places_.touch(places_.size());
  }

  // Never 0. A column holds only in one slot.
  static uint64_t key_of(const Slot& slot, uint32_t flow) { return (uint64_t{slot.number} + 1) << 32 | flow; }
  // It may hold another flow.
  Known& place_of(uint32_t flow) { return places_[flow * 0x9e3779b1U >> shift_]; }

 private:
  // A few times as many as are sending at once.
  static size_t size_for(const EngineSetup& setup) {
    constexpr double kRecentS = 0.06, kFewest = 64, kMost = 1 << 18;
    const double recent =
        setup.placement.hosts == 1
            ? 0
            : std::min<double>(setup.demand.flow_count(), kRecentS * setup.demand.packets_per_s());
    return std::bit_floor(static_cast<size_t>(
        std::clamp(recent / (setup.placement.hosts * setup.threads.slabs()), kFewest, kMost)));
  }

  HugeArray<Known> places_;
  int shift_;
};

}  // namespace skein
