#pragma once

#include <span>
#include <vector>

#include "base/batch.hh"
#include "dataplane/engine/pools.hh"
#include "dataplane/engine/timing_wheel.hh"

namespace skein {

// The packets that reach a worker's routers in one window, in the order to run them. What is sent in a window
// arrives after it, so only the order at each router matters: by time, then synthetic packets by flow and
// birth, then real ones by number. It never depends on which buffer or worker a packet had.
//
// One counting sort puts about a packet in each bin of time. Two packets of one router seldom share a bin,
// and only such a bin is sorted further.
class DueList {
 public:
  explicit DueList(Pools& pools);

  // Takes the present window of these wheels, which must be the same.
  void fill(std::initializer_list<TimingWheel*> wheels);

  // Courses and times may still be read here after the packets have been moved on.
  std::span<Packet> packets() { return {packets_.data(), size_}; }
  // How many of them have crossed no link yet.
  size_t newborn() const { return newborn_; }

 private:
  // `key` has as much of its place in the order as fits.
  struct Keyed {
    uint64_t key = 0;
    Packet packet;
  };

  // The order between two packets that reach one router at the same time.
  bool goes_first(const Packet& a, const Packet& b) const;
  void sort_bin(uint32_t bin);
  void sort_few(std::span<Packet> packets) const;
  void sort_many(std::span<Packet> packets);

  Pools& pools_;
  std::vector<std::span<Packet>> spans_;
  std::vector<Packet> packets_;
  std::vector<uint32_t> bin_ends_;
  Batch<uint32_t> unsettled_{1024};
  std::vector<Keyed> keyed_, rekeyed_;
  size_t size_ = 0, newborn_ = 0;
};

}  // namespace skein
