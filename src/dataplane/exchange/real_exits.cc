#include "dataplane/exchange/real_exits.hh"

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
  if (RealHandle notice = packet->detached_by ? pool_.take() : nullptr) {
    notice->entry = packet->entry;
    notice->node = packet->node;
    notice->detached_by = packet->detached_by;
    const HostId home = setup_.home_of(*packet);
    exchange_.real_to(home, Bound::kDropped).post(std::move(notice)).reset();
  }
  edge_->drop(std::move(packet), fate, detail);
}

void RealExits::send_to_host(RealHandle packet, HostId host, Bound bound) {
  if (RealHandle refused = exchange_.real_to(host, bound).post(std::move(packet)))
    drop(std::move(refused), Fate::kHostLost, Detail::kNone);
}

void RealExits::hand_to_edge(Packet packet, RunTime reached, RunTime enters) {
  RealHandle real = unwrap(std::move(packet), enters);
  real->reached = reached;
  const HostId host = setup_.home_of(*real);
  if (host == setup_.host) return edge_->arrive(std::move(real));
  send_to_host(std::move(real), host, Bound::kForEndpoint);
}

std::optional<Packet> RealExits::expire(Packet packet, RunTime time, RunTime answered) {
  RealHandle answer = edge_->expire(unwrap(std::move(packet), time), answered);
  return answer ? std::optional{wrap(std::move(answer))} : std::nullopt;
}

}  // namespace skein
