#pragma once

#include <functional>
#include <list>
#include <memory_resource>

#include "dataplane/packet/packet.hh"
#include "dataplane/queue/managed_queue.hh"
#include "dataplane/queue/waiting.hh"

namespace skein {

// A real or a synthetic packet in a cell. It is real if it has Waiting::packet.
struct CellPacket : Waiting {
  Packet synthetic;
  RunTime joined{}, queued{};  // The cell, and the one of its queues that it is in.
  uint32_t bytes = 0;
  uint32_t member = 0;  // Its position in the cell.
  Label label;

  // Once it has had its turn.
  TickTime turn{}, turn_ends{};
  double bytes_left = 0;  // For its member's own link.

  Ticket ticket() const { return {label, queued, bytes}; }
};

// Takes the packet whose turn it is, with its mark or its drop rule set.
ManagedQueue<CellPacket>::Taken take_next(ManagedQueue<CellPacket>& queue, RunTime now);

using CellPackets = std::pmr::list<CellPacket>;

// The packets that one member of a cell has waiting, one way.
class MemberQueue {
 public:
  explicit MemberQueue(std::pmr::memory_resource& memory) : in_order_(&memory) {}

  // False if that changes nothing.
  bool manage(const Management& management);

  bool empty() const { return in_order_.empty(); }
  int64_t packets() const { return std::ssize(in_order_); }
  int64_t bytes() const { return bytes_; }
  // Its place in a queue that all members share. A discipline chooses only which packet takes the place.
  RunTime oldest() const { return in_order_.front().joined; }
  // Under `priority`, the packet that goes next.
  const CellPacket& foremost() const { return managed_->foremost(); }
  bool is_tail_drop() const { return managed_ == nullptr; }

  void push(CellPacket packet);
  // These two move a packet to the end of a list. False if the discipline has dropped it.
  bool pop(RunTime now, CellPackets& sending, CellPackets& dropped);
  // Under tail drop.
  void drop_joined_by(RunTime time, CellPackets& dropped);
  void evict(CellPackets& dropped);
  // Oldest first.
  void take_all(CellPackets& into) {
    sift([](Waiting&, RunTime) { return true; }, into);
  }

  // Shows every packet, and takes out those for which `is_lost` is true.
  void sift(const std::function<bool(Waiting&, RunTime joined)>& is_lost, CellPackets& lost);
  // Shows each synthetic packet.
  void show_all(const std::function<void(const Packet&)>& look) const;

 private:
  // Under a discipline, these stand in for its packets, and have only their times.
  CellPackets in_order_;
  std::unique_ptr<ManagedQueue<CellPacket>> managed_;  // Null under tail drop.
  int64_t bytes_ = 0;
};

}  // namespace skein
