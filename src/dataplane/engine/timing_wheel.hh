#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <utility>
#include <vector>

#include "base/huge_array.hh"
#include "dataplane/packet/packet.hh"
#include "dataplane/scheduler/window.hh"

namespace skein {

// One worker's part of the release area: a timing wheel with a list of packets for each coming window, and a
// heap for times beyond its rim. Adding a packet, and finding those that are due, take constant time for
// each.
class TimingWheel {
 public:
  // 2 s, so that a host that was paused still has room for its peers' packets.
  static constexpr uint32_t kWindows = 16384;
  static constexpr auto kWindowNs = static_cast<uint32_t>(kWindow.count());

  // Memory for `expected` packets is made ready now. There must never be more than `capacity`.
  TimingWheel(size_t expected, size_t capacity);

  // The start of the window that turn() gives next.
  RunTime now() const { return now_; }

  // Times in [now(), rim()) can skip add()'s test.
  RunTime rim() const { return now_ + Nanos{kRim}; }

  [[gnu::always_inline]] void add(Packet packet, RunTime time) {
    if (static_cast<uint64_t>((time - now_).count()) >= kRim) [[unlikely]]
      return add_outside(std::move(packet), time);
    add_inside(std::move(packet), time);
  }

  [[gnu::always_inline]] void add_inside(Packet packet, RunTime time) {
    const auto into_lap = static_cast<uint32_t>((time - lap_start_).count());
    const uint32_t window = into_lap / kWindowNs;
    packet.course.set_offset_ns(into_lap - window * kWindowNs);
    append_to(window % kWindows) = std::move(packet);
  }

  // For a caller that does add_inside()'s arithmetic itself.
  RunTime lap_start() const { return lap_start_; }
  [[gnu::always_inline]] Packet& append_to(size_t list) {
    Packet* tail = tails_[list];
    if (is_chunk_end(tail)) [[unlikely]]
      tail = extend(list);
    tails_[list] = tail + 1;
    __builtin_prefetch(tail + kWrittenAhead, 1);
    return *tail;
  }

  // Hands `take` the present window's packets, in spans and in no useful order, and moves on to the next
  // window.
  // The spans hold until the next add(), and `take` may not call it.
  template <typename Take>
  void turn(Take&& take) {
    if (!far_.empty()) [[unlikely]]
      pull_near();
    peek(0, take);
    if (const uint32_t head = std::exchange(heads_[position_], 0); head != 0)
      next_chunk_[chunk_before(std::exchange(tails_[position_], nullptr))] =
          std::exchange(free_chunks_, head);
    position_ = (position_ + 1) % kWindows;
    now_ += kWindow;
    if (position_ == 0) lap_start_ = now_;
  }

  // Shows what the window `ahead` of the present one holds so far.
  template <typename Look>
  void peek(uint32_t ahead, Look&& look) {
    const uint32_t list = (position_ + ahead) % kWindows;
    for (uint32_t chunk = heads_[list]; chunk != 0; chunk = next_chunk_[chunk]) {
      Packet* const first = &packets_[size_t{chunk} * kChunk];
      look(std::span{first, next_chunk_[chunk] == 0 ? tails_[list] : first + kChunk});
    }
  }

  template <typename Look>
  void show_all(Look&& look) {
    for (uint32_t ahead = 0; ahead < kWindows; ++ahead)
      peek(ahead, [&](std::span<Packet> packets) { std::ranges::for_each(packets, look); });
    for (const TimedPacket& far : far_) look(far.packet);
  }

 private:
  static constexpr uint32_t kChunk = 256;
  // A chunk has usually left the cache before it is full, and stores that miss would soon stall.
  static constexpr uint32_t kWrittenAhead = 8;
  static constexpr uint64_t kRim = uint64_t{kWindows} * kWindowNs;

  static_assert(2 * kRim <= UINT32_MAX && kWindowNs <= Course::kMaxOffset);

  // A chunk is a page, so its ends show in an address. An empty list's null counts as one.
  static_assert(kChunk * sizeof(Packet) == 4096);
  static bool is_chunk_end(const Packet* tail) { return reinterpret_cast<uintptr_t>(tail) % 4096 == 0; }
  size_t chunk_before(const Packet* tail) const {
    return static_cast<size_t>(tail - 1 - packets_.data()) / kChunk;
  }

  // Returns the start of the list's new chunk.
  Packet* extend(size_t list);
  void add_outside(Packet packet, RunTime time);
  void pull_near();

  RunTime now_{}, lap_start_{};
  uint32_t position_ = 0;
  uint32_t free_chunks_ = 0;  // A stack, so that the chunk just read is the next written.
  uint32_t first_unused_chunk_ = 1;
  HugeArray<uint32_t> next_chunk_;
  HugeArray<Packet> packets_;
  // For each window: its first chunk, and where its next packet goes. Chunk 0 is never used, and means none.
  std::array<uint32_t, kWindows> heads_{};
  std::array<Packet*, kWindows> tails_{};
  std::vector<TimedPacket> far_;
};

// A worker's packets at routers. Gateways have a wheel of their own, since they may run behind the
// satellites: see dataplane/scheduler/uplink_trail.hh.
struct RouterWheels {
  RunTime now() const { return satellites.now(); }
  [[gnu::always_inline]] void add(Packet packet, RunTime time) {
    (packet.course.node() < first_gateway ? satellites : gateways).add(std::move(packet), time);
  }

  NodeId first_gateway;
  TimingWheel satellites, gateways;
};

}  // namespace skein
