#include "dataplane/cell/member_queue.hh"

namespace skein {

ManagedQueue<CellPacket>::Taken take_next(ManagedQueue<CellPacket>& queue, RunTime now) {
  ManagedQueue<CellPacket>::Taken taken = queue.pop(now);
  RealPacket* const real = taken.item.packet.get();
  if (taken.treatment == Treatment::kMark) taken.item.label.ecn = Ecn::kCe;
  if (real != nullptr && taken.treatment == Treatment::kMark) set_mark(*real);
  if (real != nullptr && taken.treatment == Treatment::kDrop) real->drop_rule = queue.drop_rule();
  return taken;
}

bool MemberQueue::manage(const Management& management) {
  if (managed_ ? management == managed_->management() : management.is_tail_drop()) return false;
  CellPackets waiting{in_order_.get_allocator()};
  take_all(waiting);
  managed_ = management.is_tail_drop() ? nullptr : std::make_unique<ManagedQueue<CellPacket>>(management);
  for (CellPacket& packet : waiting) push(std::move(packet));
  return true;
}

void MemberQueue::push(CellPacket packet) {
  bytes_ += packet.bytes;
  CellPacket& last = in_order_.emplace_back(std::move(packet));
  if (!managed_) return;
  const Ticket ticket = last.ticket();
  managed_->push(std::move(last), ticket);
}

bool MemberQueue::pop(RunTime now, CellPackets& sending, CellPackets& dropped) {
  if (!managed_) {
    bytes_ -= in_order_.front().bytes;
    sending.splice(sending.end(), in_order_, in_order_.begin());
    return true;
  }
  auto [packet, ticket, treatment] = take_next(*managed_, now);
  const bool is_sent = treatment != Treatment::kDrop;
  bytes_ -= ticket.bytes;
  is_sent ? in_order_.pop_front() : in_order_.pop_back();
  (is_sent ? sending : dropped).push_back(std::move(packet));
  return is_sent;
}

void MemberQueue::drop_joined_by(RunTime time, CellPackets& dropped) {
  while (!managed_ && !empty() && oldest() <= time) pop(time, dropped, dropped);
}

void MemberQueue::evict(CellPackets& dropped) {
  bytes_ -= dropped.emplace_back(managed_->evict().item).bytes;
  in_order_.pop_back();
}

void MemberQueue::sift(const std::function<bool(Waiting&, RunTime)>& is_lost, CellPackets& lost) {
  if (managed_) {
    for (auto& one : managed_->take_if(
             [&](CellPacket&packet, const Ticket&) { return is_lost(packet, packet.joined); })) {
      bytes_ -= lost.emplace_back(std::move(one.item)).bytes;
      in_order_.pop_front();
    }
    return;
  }
  for (auto next = in_order_.begin(); next != in_order_.end();) {
    const auto one = next++;
    if (!is_lost(*one, one->joined)) continue;
    bytes_ -= one->bytes;
    lost.splice(lost.end(), in_order_, one);
  }
}

void MemberQueue::show_all(const std::function<void(const Packet&)>& look) const {
  const auto show = [&](const CellPacket& packet) {
    if (!packet.packet) look(packet.synthetic);
  };
  if (managed_) return managed_->show_all(show);
  std::ranges::for_each(in_order_, show);
}

}  // namespace skein
