#include "dataplane/exchange/real_exits.hh"

#include "base/errors.hh"
#include "model/topology/cells.hh"

namespace skein {

static_assert(kMtu <= Packet::kMaxPlainBytes);

Packet RealExits::wrap(RealHandle packet) {
  Course course{packet->node, RouteTable::kUnreachable, packet->hops};
  course.mark_real();
  const Entry& entry = packet->entry;
  const uint32_t number = pool_.to_number(std::move(packet));
  pool_.audit.issue(number);
  return {number, entry.to, entry.bytes, course};
}

RealHandle RealExits::unwrap(Packet packet, RunTime time) {
  pool_.audit.retire(packet.buffer());
  RealHandle real = pool_.from_number(packet.buffer());
  real->node = packet.course.node();
  real->hops = static_cast<uint8_t>(packet.course.hops());
  real->time = time;
  return real;
}

void RealExits::drop(RealHandle packet, Fate fate, Detail detail) {
  free_payload(*packet);
  edge_->drop(std::move(packet), fate, detail);
}

void RealExits::drop_without_room(const RealPacket& packet) {
  free_payload(packet);
  setup_.recorder.write(ending_of(packet, Fate::kQueueFull, Detail::kEmulator));
}

void RealExits::free_payload(const RealPacket& packet) {
  if (packet.detached_by) exchange_.note_dropped(setup_.home_of(packet), {packet.entry, *packet.detached_by});
}

void RealExits::send_to_host(RealHandle packet, HostId host, Bound bound) {
  if (RealHandle refused = exchange_.real_to(host, bound).post(std::move(packet)))
    drop(std::move(refused), Fate::kHostLost, Detail::kNone);
}

void RealExits::hand_to_edge(Packet packet, RunTime reached, RunTime enters) {
  RealHandle real = unwrap(std::move(packet), enters);
  real->reached = reached;
  // A lost host's endpoint takes no turns in its cell.
  if (!cell_of(setup_.network, real->entry.to) || exchange_.is_lost(setup_.home_of(*real)))
    return send_home(std::move(real));
  real->for_cell = ForCell::kDown;
  real->joins_cell = std::exchange(real->time, reached + exchange_.cells.lag(Direction::kDown));
  send_to_keeper(std::move(real));
}

void RealExits::send_home(RealHandle packet) {
  const HostId host = setup_.home_of(*packet);
  if (host == setup_.host) return edge_->arrive(std::move(packet));
  send_to_host(std::move(packet), host, Bound::kForEndpoint);
}

void RealExits::send_to_keeper(RealHandle packet) {
  const HostId host = exchange_.keeper_of(cell_for(*packet), packet->time);
  host == setup_.host ? post_to_keeper(std::move(packet))
                      : send_to_host(std::move(packet), host, Bound::kForRouter);
}

void RealExits::post_to_keeper(RealHandle packet) {
  const unsigned worker = exchange_.cells.worker_of(cell_for(*packet));
  const RealHandle refused = exchange_.queues_of(worker).mailbox.post(std::move(packet));
  ensure(!refused, "a worker's mailbox is open");
}

uint32_t RealExits::cell_for(const RealPacket& packet) const {
  return cell_of(setup_.network, packet.for_cell == ForCell::kUp ? packet.entry.from : packet.entry.to)
      .value();
}

std::optional<Packet> RealExits::expire(Packet packet, RunTime time, RunTime answered) {
  RealHandle answer = edge_->expire(unwrap(std::move(packet), time), answered);
  return answer ? std::optional{wrap(std::move(answer))} : std::nullopt;
}

}  // namespace skein
