#pragma once

#include <hwy/contrib/sort/vqsort.h>

#include <span>
#include <vector>

#include "model/traffic/access_links.hh"
#include "model/traffic/birth_bins.hh"
#include "model/traffic/demand.hh"

namespace skein {

// What a flow's packets in one block have in common.
struct alignas(32) Sender {
  Birth pattern;  // Its size is 0 if theirs differ. It has its kind if they have no uplink to be booked on.
  uint32_t terminal = 0;
  uint32_t entry = 0;
};

// The tag that Rounds gives back with each of a flow's births, having added its tranche to the first bin.
// Tags are in the order of their senders.
struct BirthTag {
  static constexpr uint32_t kSharesUplink = BirthBins::kMostBins, kNextSender = 2 * kSharesUplink;
  static constexpr uint32_t kMostSenders = UINT32_MAX / kNextSender;

  static uint32_t of(uint32_t sender, bool shares_uplink, uint32_t first_bin) {
    return sender * kNextSender + (shares_uplink ? kSharesUplink : 0) + first_bin;
  }
  static size_t sender(uint64_t birth) { return static_cast<uint32_t>(birth) / kNextSender; }
  static size_t bin(uint64_t birth) { return birth % kSharesUplink; }
};

// Turns one task's drawn births into Births: books them on their uplinks, and files them in their bins. Each
// thread has its own.
class BirthFiler {
 public:
  struct Task {
    std::span<const uint64_t> drawn;  // As Rounds gives them.
    const Sender* senders = nullptr;
    RunTime block_start{};
  };

  // It will not have to grow for so many births.
  BirthFiler(const Demand& demand, size_t births)
      : demand_(demand), in_order_(births), apart_(births), sizes_(births) {}

  void file_from_gateways(const Task& task, BirthBins& bins);
  // Requires that the links are fresh. A flow with no uplink must be tagged as one that shares it.
  void file_from_terminals(const Task& task, BirthBins& bins, AccessLinks& uplinks, EpochCursor& cursor,
                           const Epoch& epoch);

 private:
  // Calls `use` with a function that gives the size of the birth at a position of `births`.
  template <typename Word, typename Use>
  void with_sizes(const Task& task, std::span<const Word> births, Use&& use);
  void file_unbooked(const Task& task, std::span<const uint64_t> births, BirthBins::Filer filer);

  const Demand& demand_;
  // A birth as Rounds gives it. With a type of its own it need not be read again after a link's times are
  // written.
  enum class Drawn : uint64_t {};
  std::vector<Drawn> in_order_;  // For booking.
  std::vector<uint64_t> apart_;  // The births that cannot be booked in the order in which they were drawn.
  std::vector<uint64_t> sizes_;  // On the way they are what draw_size_bits() takes and gives.
  hwy::Sorter sorter_;
};

}  // namespace skein
