#include "dataplane/engine/queue_freight.hh"

#include "base/bytes.hh"
#include "dataplane/frame/frame.hh"

namespace skein {
namespace {

// A queue is its ends and settings, each of its packets and arrivals after one of the first three, kEnd, and
// what its discipline remembers.
enum class Stand : uint8_t { kWaiting, kComing, kIfCut, kEnd };

}  // namespace

std::string QueueFreight::pack(RouterQueueStore::Queues& queues) {
  std::string bytes;
  for (const std::unique_ptr<RouterQueue>& queue : std::exchange(queues, {})) {
    const Management& management = queue->waiting.management();
    append_values(bytes, queue->from, queue->to, queue->last_joined, management.discipline, management.target,
                  management.interval);
    const RouterQueue::EndedLink ended = queue->ended.value_or(RouterQueue::EndedLink{});
    append_values(bytes, queue->ended.has_value(), ended.queue, ended.is_spared);
    std::string memory;
    queue->waiting.backlog().save(memory);
    for (auto& [held, ticket, treatment] : queue->waiting.take_all()) {
      append_values(bytes, Stand::kWaiting, ticket.flow, ticket.dscp, ticket.ecn, ticket.joined,
                    ticket.bytes);
      pack_packet(std::move(held), bytes);
    }
    for (HeldPacket& held : queue->coming) {
      append_values(bytes, Stand::kComing);
      pack_packet(std::move(held), bytes);
    }
    for (const RouterQueue::ArrivalIfCut& one : queue->if_cut) append_values(bytes, Stand::kIfCut, one);
    append_values(bytes, Stand::kEnd);
    bytes += memory;
  }
  return bytes;
}

void QueueFreight::pack_packet(HeldPacket held, std::string& bytes) {
  Packet& packet = held.packet;
  append_values(bytes, held.reached, held.enters, held.bound_for, static_cast<uint8_t>(packet.is_real()));
  if (packet.is_real()) {
    ++fates_.totals.real_sent[peer_];
    return append_real(*real_exits_.unwrap(std::move(packet), held.reached), Bound::kForRouter, bytes);
  }
  ++fates_.totals.synthetic_sent[peer_];
  append_values(bytes, pools_.buffers[packet.buffer()], packet.to(), fates_.bytes_of(packet), packet.course);
  fates_.buffers().give_back(std::move(packet));
}

void QueueFreight::unpack(std::string_view bytes, NodeId satellite, RouterQueueStore& store,
                          std::vector<RealPacket*>& detached) {
  NodeId from{}, to{};
  while (take_values(bytes, from, to) && unpack_queue(bytes, store.add(satellite, from, to), detached)) {
  }
}

bool QueueFreight::unpack_queue(std::string_view& bytes, RouterQueue& queue,
                                std::vector<RealPacket*>& detached) {
  Management management;
  bool has_ended = false;
  RouterQueue::EndedLink ended;
  if (!take_values(bytes, queue.last_joined, management.discipline, management.target, management.interval,
                   has_ended, ended.queue, ended.is_spared))
    return false;
  if (has_ended) queue.ended = ended;
  queue.waiting.manage(management);
  for (Stand stand{}; take_values(bytes, stand);) {
    if (stand == Stand::kEnd) return queue.waiting.backlog().restore(bytes);
    if (stand == Stand::kIfCut) {
      if (!take_values(bytes, queue.if_cut.emplace_back())) return false;
      continue;
    }
    Ticket ticket;
    HeldPacket held;
    uint8_t is_real = 0;
    std::optional<Packet> packet;
    if ((stand == Stand::kWaiting &&
         !take_values(bytes, ticket.flow, ticket.dscp, ticket.ecn, ticket.joined, ticket.bytes)) ||
        !take_values(bytes, held.reached, held.enters, held.bound_for, is_real) ||
        !(is_real != 0 ? unpack_real(bytes, packet, detached) : unpack_synthetic(bytes, packet)))
      return false;
    if (!packet) continue;
    held.packet = std::move(*packet);
    stand == Stand::kWaiting ? queue.waiting.push(std::move(held), ticket)
                             : queue.coming.push_back(std::move(held));
  }
  return false;
}

bool QueueFreight::unpack_synthetic(std::string_view& bytes, std::optional<Packet>& packet) {
  Identity identity;
  NodeId to{};
  uint32_t size = 0;
  Course course;
  if (!take_values(bytes, identity, to, size, course)) return false;
  ++fates_.totals.synthetic_received[peer_];
  packet = fates_.admit(identity, to, size, course);
  return true;
}

bool QueueFreight::unpack_real(std::string_view& bytes, std::optional<Packet>& packet,
                               std::vector<RealPacket*>& detached) {
  RealHandle real = pools_.real.take();
  RealPacket spare;
  if (!take_real(bytes, setup_.network, real ? *real : spare)) return false;
  ++fates_.totals.real_received[peer_];
  if (real) {
    if (real->detached_by) detached.push_back(real.get());
    packet = real_exits_.wrap(std::move(real));
  } else {
    real_exits_.drop_without_room(spare);
    ++fates_.totals.real.queue_full;
    ++fates_.totals.emulator_drops;
  }
  return true;
}

}  // namespace skein
