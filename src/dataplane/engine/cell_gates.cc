#include "dataplane/engine/cell_gates.hh"

namespace skein {

CellGates::CellGates(const EngineSetup& setup, Pools& pools, CellQueues& queues, RealExits& real_exits,
                     Fates& fates, Dispatcher& dispatcher, EpochCursor& cursor)
    : host_(setup.host),
      network_(setup.network),
      demand_(setup.demand),
      pools_(pools),
      queues_(queues),
      real_exits_(real_exits),
      fates_(fates),
      dispatcher_(dispatcher),
      cursor_(cursor),
      has_served_(network_.scenario().cells.empty() ? 0 : network_.routers()) {}

void CellGates::adopt(const Slot& slot) {
  for (uint32_t cell = 0; cell < network_.scenario().cells.size(); ++cell) {
    for (const uint32_t member : members_of(network_, cell)) {
      if (slot.satellite_of[member] != kNoNode) has_served_[index_of(slot.satellite_of[member])] = 1;
    }
  }
}

// The packet's sender, if it has yet to pass that one's cell; or else kNoNode. A packet with no route may be
// at any worker, and so uses no queue.
NodeId CellGates::member_waited_for(const Packet& packet, const Slot& slot) const {
  const Course course = packet.course;
  if (has_served_[index_of(course.node())] == 0 || course.hops() != 1 ||
      slot.routes.port(course.node(), course.column()) == RouteTable::kNoRoute)
    return kNoNode;
  if (packet.is_real() && pools_.real[packet.buffer()].has_passed_cell != 0) return kNoNode;
  const NodeId sender = packet.is_real() ? pools_.real[packet.buffer()].entry.from
                                         : demand_.flows()[pools_.buffers[packet.buffer()].flow].from;
  return cell_of(network_, sender) ? sender : kNoNode;
}

// Ends the packet if the queue has no room.
std::optional<RunTime> CellGates::pass(Packet& packet, NodeId member, Direction direction, RunTime reached) {
  const std::optional<RunTime> leaves =
      queues_.pass(packet.course.node(), member, direction, reached, fates_.bytes_of(packet));
  if (leaves) return leaves;
  if (packet.is_real()) {
    RealHandle real = real_exits_.unwrap(std::move(packet), reached);
    real->bucket_to = member;
    real_exits_.drop(std::move(real), Fate::kQueueFull, Detail::kCell);
  } else {
    fates_.drop(std::move(packet), reached, Fate::kQueueFull, Detail::kCell);
  }
  return std::nullopt;
}

void CellGates::charge_if_left(const Packet& packet, NodeId member, const Slot& slot, RunTime reached) {
  const NodeId here = packet.course.node();
  if (slot.satellite_of[network_.terminal_of(member)] == here) return;
  const uint32_t cell = cell_of(network_, member).value();
  if (satellite_of_cell(network_, slot, cell) == here) return;
  const RunTime due = reached + kCellChargeDelay;
  const Slot& then = *cursor_.at(due).slot;
  const CellCharge charge{due, satellite_of_cell(network_, then, cell), member,
                          static_cast<uint16_t>(fates_.bytes_of(packet))};
  if (charge.satellite == kNoNode) return;
  const HostId host = then.host_of[index_of(charge.satellite)];
  host == host_ ? queues_.charge(charge) : dispatcher_.send_handoff(charge.to_crossing(), host);
}

std::span<Packet> CellGates::pass_up(std::span<Packet> due, const Slot& slot, RunTime window_start) {
  size_t others = 0;
  for (Packet& one : due) {
    const NodeId member = member_waited_for(one, slot);
    if (member == kNoNode) [[likely]] {
      // A swap, since the lateness meter still reads all of `due`.
      std::swap(one, due[others++]);
      continue;
    }
    Packet packet = std::move(one);
    const RunTime reached = window_start + Nanos{packet.course.offset_ns()};
    const std::optional<RunTime> leaves = pass(packet, member, Direction::kUp, reached);
    if (!leaves) continue;
    charge_if_left(packet, member, slot, reached);
    // Only its count of hops follows a synthetic packet to another host. A real one's is part of its TTL.
    if (packet.is_real()) {
      pools_.real[packet.buffer()].has_passed_cell = 1;
      --fates_.totals.releases.total;
    } else {
      packet.course.count_hop();
    }
    dispatcher_.send(std::move(packet), std::max(*leaves, reached + kMinLinkDelay), slot);
  }
  return due.first(others);
}

std::span<TimedPacket> CellGates::pass_down(std::span<TimedPacket> going_down, RunTime window_start) {
  size_t kept = 0;
  for (TimedPacket& one : going_down) {
    if (has_served_[index_of(one.packet.course.node())] != 0 && cell_of(network_, one.packet.to())) {
      const RunTime reached = window_start + Nanos{one.packet.course.offset_ns()};
      const std::optional<RunTime> leaves = pass(one.packet, one.packet.to(), Direction::kDown, reached);
      if (!leaves) continue;
      one.time = std::max(one.time, *leaves);
      if (one.packet.is_real()) {
        real_exits_.hand_to_edge(std::move(one.packet), reached, one.time);
        continue;
      }
    }
    going_down[kept++] = std::move(one);
  }
  return going_down.first(kept);
}

}  // namespace skein
