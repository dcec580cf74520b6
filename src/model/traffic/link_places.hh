#pragma once

#include <array>
#include <span>
#include <vector>

#include "base/brief_mutex.hh"
#include "base/huge_array.hh"

namespace skein {

// Where in an array each terminal's link has its state. One host has a place for every terminal. One of many
// serves few of them at a time, and other ones in each slot, so it lends places out. Threads may use
// different terminals at once.
class LinkPlaces {
 public:
  // That of every terminal that has been lent none. Nothing may be written there.
  static constexpr uint32_t kShared = 0;
  using Batch = std::array<uint32_t, 128>;

  LinkPlaces(uint32_t terminals, bool lends);

  bool lends() const { return place_of_.size() != 0; }
  [[gnu::always_inline]] uint32_t of(uint32_t terminal) const {
    return lends() ? place_of_[terminal] : terminal;
  }
  [[gnu::always_inline]] void prefetch(uint32_t terminal) const {
    if (lends()) __builtin_prefetch(&place_of_[terminal]);
  }
  bool lacks(uint32_t terminal) const { return lends() && place_of_[terminal] == kShared; }

  // To those that lack one. They may repeat.
  void lend(std::span<const uint32_t> terminals);
  // Some of the terminals that have places. Successive calls go round them all once for each new `round`. If
  // it gives any, call finish_review(): until then no other thread is given those.
  std::span<uint32_t> start_review(uint32_t round, Batch& space);
  void finish_review(std::span<const uint32_t> to_take_back);
  // The most that have been lent at a time.
  uint32_t most_lent() const { return end_ - 1; }

 private:
  HugeArray<uint32_t> place_of_;
  alignas(64) BriefMutex mutex_;  // For the rest.
  HugeArray<uint32_t> borrower_;  // For each place: a terminal, or kFree and the next free place.
  uint32_t first_free_ = kShared, end_ = 1;
  uint32_t round_ = 0, unreviewed_end_ = 1, reviews_ = 0;
};

}  // namespace skein
