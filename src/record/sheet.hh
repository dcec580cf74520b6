#pragma once

#include <array>
#include <chrono>
#include <memory>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "base/tally_map.hh"
#include "record/block.hh"
#include "record/columns.hh"

namespace skein {

// Sums the packets on one Sheet, on the thread that wrote them. Never called from two threads at once.
class SheetTally {
 public:
  virtual ~SheetTally() = default;

  // Neither may wait.
  virtual void add(std::span<const Entry> packets) = 0;
  virtual void add(std::span<const Ending> packets) = 0;
  // The memory that its sums take.
  virtual size_t bytes() const = 0;
  // Passes its sums on, and forgets them.
  virtual void hand_in() = 0;
};

// One thread's entries, endings and hops of a few milliseconds: packed, and summed for the live counts.
class Sheet {
 public:
  // For each second and pair of nodes, when a packet was first sent.
  using FirstSent = TallyMap<std::tuple<int64_t, NodeId, NodeId>, RunTime>;

  // `tally` may be null.
  explicit Sheet(std::unique_ptr<SheetTally> tally) : tally_(std::move(tally)) {}

  // True if it is then time for pack<Kind>().
  template <typename Kind>
  bool add(const Kind& record) noexcept {
    auto& pile = std::get<Pile<Kind>>(piles_);
    pile.loose[pile.loose_count++] = record;
    return pile.loose_count == kBatchRecords;
  }
  // Packs the loose records of a kind. Returns how much bytes() has grown. If it throws, they are lost.
  template <typename Kind>
  size_t pack();

  size_t bytes() const { return bytes_; }
  uint64_t lost() const { return lost_; }
  const FirstSent& first_sent() const { return first_sent_; }
  // Each as BlockEncoder::add_batch takes it.
  template <typename Kind>
  std::span<const std::string> batches() const {
    const auto& pile = std::get<Pile<Kind>>(piles_);
    return {pile.batches.data(), pile.batch_count};
  }

  // Hands in the tally, and forgets all that is packed.
  void clear();

 private:
  template <typename Kind>
  struct Pile {
    size_t loose_count = 0, batch_count = 0;
    std::vector<std::string> batches;  // Those past batch_count are kept for their memory.
    std::array<Kind, kBatchRecords> loose;
  };

  void count(std::span<const Entry> entries);
  void count(std::span<const Ending> packets);
  void count(std::span<const Hop> /*hops*/) {}
  size_t bytes_of_sums() const;

  std::tuple<Pile<Entry>, Pile<Ending>, Pile<Hop>> piles_;
  FirstSent first_sent_;
  std::unique_ptr<SheetTally> tally_;
  size_t bytes_ = 0;
  uint64_t lost_ = 0;
};

}  // namespace skein
