#pragma once

#include <array>
#include <atomic>
#include <span>

#include "dataplane/packet/real_packet.hh"
#include "record/recorder.hh"

namespace skein {

// The arguments are those of Accounts::deliver().
Ending delivery_of(const RealPacket& packet, RunTime released, uint8_t joined) noexcept;

// Writes each real packet's Entry and its Ending, and counts their fates. Any thread may call it, and none
// waits for another.
class Accounts {
 public:
  Accounts(HostId host, Recorder& recorder) : host_(host), recorder_(recorder) {}

  // Numbers the packet, unless a replay has brought it with its number, and writes its Entry.
  void enter(Entry& entry) noexcept;
  // The same in two steps, of which the first costs no more for many packets than for one.
  void number(std::span<RealHandle> packets) noexcept;
  void write_entry(const Entry& entry) noexcept;
  // The Entry of a packet for a fleet is written only by this, which must follow at once. `member` is the
  // fleet if there is none, or it is not yet known.
  void enter_for_fleet(Entry entry, NodeId member) noexcept;
  // Enters it and gives it a buffer. Null if there is none, and it has been turned away.
  RealHandle admit(RealPool& pool, Entry entry) noexcept;
  // Enters a packet that skein itself has no room for, and drops it.
  void turn_away(Entry entry) noexcept;
  // At packet.node, at packet.time.
  void drop(const RealPacket& packet, Fate fate, Detail detail = Detail::kNone) noexcept;
  // Drops a packet that has reached its hop limit.
  void expire(const RealPacket& packet) noexcept;
  // It was due at packet.time. `joined` is as in Ending.
  void deliver(const RealPacket& packet, RunTime released, uint8_t joined = 0) noexcept;
  // For one that is delivered. It was handed to the kernel at `written`, by a transmitter that had last stood
  // still until `stalled_until`.
  void note_why_late(const RealPacket& packet, RunTime stalled_until, RunTime written,
                     RunTime released) noexcept;
  // For a packet whose buffer has gone before its fate was known.
  void close(const Ending& ending) noexcept;

  // Delivers packets as deliver() does, and frees them. It counts and frees many at a time, and the last as
  // it ends.
  class Deliveries {
   public:
    Deliveries(Accounts& accounts, RealPool& pool) : accounts_(accounts), pool_(pool) {}
    Deliveries(const Deliveries&) = delete;
    ~Deliveries() { settle(); }

    void add(RealHandle packet, RunTime released, uint8_t joined) noexcept;

   private:
    void settle() noexcept;

    Accounts& accounts_;
    RealPool& pool_;
    std::array<RealHandle, 32> packets_;
    size_t count_ = 0;
  };

  Totals totals() const;

 private:
  void count_release(Nanos lateness) noexcept;
  std::atomic<uint64_t>& count_of(Fate fate) noexcept;

  const HostId host_;
  Recorder& recorder_;
  alignas(64) std::atomic<uint64_t> offered_{0};
  alignas(64) std::atomic<uint64_t> delivered_{0};
  std::atomic<uint64_t> queue_full_{0}, no_link_{0}, host_lost_{0}, emulator_drops_{0};
  std::atomic<uint64_t> late_releases_{0}, late_{0}, late_drops_{0};
  std::atomic<uint64_t> late_at_endpoints_{0}, late_in_bursts_{0};
  alignas(64) std::atomic<Nanos> max_late_{Nanos{0}};
};

}  // namespace skein
