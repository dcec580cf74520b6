#include "base/random.hh"
#include "dataplane/cell/beam.hh"
#include "model/topology/link_rates.hh"

namespace skein {
namespace {

Nanos span_of(double bytes, const Limiter& limiter) {
  return std::chrono::duration_cast<Nanos>(
      limiter.time_for(std::min(bytes, limiter.bytes_in(kLongestQueueWait))));
}

}  // namespace

void Beam::arrive(Arrival arrival) {
  Member& member = meet(arrival.member);
  CellPacket packet{arrival.real ? std::move(*arrival.real) : Waiting{},
                    std::move(arrival.synthetic),
                    now_,
                    now_,
                    arrival.bytes,
                    arrival.member,
                    arrival.label};
  if (packet.route.satellite == kNoNode) {
    packet.epoch = epoch_->id;
    packet.route = member.route;
    if (packet.route.loss && member.terminal < context_.network.endpoints())
      packet.route.loss = event_loss(context_.network, *epoch_->slot, member.terminal, now_).share;
    packet.added_delay = member.added_delay;
    if (packet.route.satellite == kNoNode)
      return turn_away(member, std::move(packet), Fate::kNoLink, Detail::kNoRoute);
  }
  if (packet.packet && packet.packet->time > now_) {
    arrival.time = packet.packet->time;
    *arrival.real = std::move(packet);
    return add(std::move(arrival));
  }
  packet.key =
      packet.packet ? member.hop->key_for(packet.packet->entry) : key_of(arrival.number, to_ns(arrival.born));
  if (AccessLink link = link_of(member, packet.route);
      link.is_out(now_, packet.key) || why_cut(member, packet) != Detail::kNone) {
    const Detail why = link.why_lost(packet.route.slot_end, now_);
    return turn_away(member, std::move(packet), Fate::kNoLink, why);
  }
  count_in(member, packet);
  if (is_hopeless(member, now_)) return time_out(member, std::move(packet), Detail::kNone);
  shared_&& now_ >= member.route.outage_end ? share(std::move(packet)) : admit(std::move(packet));
}

// As in a member's queue, the newcomer displaces no more than its own size.
void Beam::share(CellPacket packet) {
  const Ticket ticket = packet.ticket();
  const int64_t bytes_before = shared_->bytes();
  shared_->push(std::move(packet), ticket);
  while (shared_->bytes() > bytes_before &&
         static_cast<double>(shared_->bytes() - ticket.bytes) > limiter_.bytes_in(limiter_.queue))
    drop_shared(shared_->evict().item);
}

void Beam::drop_shared(CellPacket packet) {
  const Member& member = members_[packet.member];
  if (watch_) watch_->note_wait(packet.joined, now_ - packet.queued);
  lose(member, std::move(packet), Fate::kQueueFull, Detail::kCell);
}

void Beam::deal_next() {
  auto [packet, ticket, treatment] = take_next(*shared_, now_);
  if (shared_->empty()) shared_->backlog().rest(now_);
  treatment == Treatment::kDrop ? drop_shared(std::move(packet)) : deal(std::move(packet));
}

// From the shared queue to its member's.
void Beam::deal(CellPacket packet) {
  if (watch_) watch_->note_wait(packet.joined, now_ - packet.queued);
  packet.queued = now_;
  meet(packet.member);
  admit(std::move(packet));
}

// What an outage has held has found room once, and needs none again.
void Beam::share_backlog(Member& member) {
  CellPackets held{&context_.memory};
  member.queue.take_all(held);
  for (CellPacket& packet : held) {
    packet.queued = now_;
    const Ticket ticket = packet.ticket();
    shared_->push(std::move(packet), ticket);
  }
}

// Under a discipline the newcomer displaces others, but no more than its own size.
void Beam::admit(CellPacket packet) {
  const uint32_t number = packet.member;
  Member& member = members_[number];
  const std::optional<Detail> why = refusal(member, packet);
  if (why && (member.queue.is_tail_drop() || member.queue.empty())) {
    if (watch_) watch_->note_wait(now_, member.last_wait);
    if (member.watch) member.watch->note_wait(now_, member.last_stay);
    return lose(member, std::move(packet), Fate::kQueueFull, *why);
  }
  if (now_ < member.route.outage_end || member.excused > 0) member.spared_before = now_ + Nanos{1};
  packet.waited_before = member.waited_by(now_);
  packet.longest_wait = longest_wait(member, packet.bytes);
  const int64_t bytes_before = member.queue.bytes();
  if (!why && now_ < member.route.outage_end) member.excused += packet.bytes;
  member.queue.push(std::move(packet));
  const bool is_counted = member.limit.unit == QueueLimit::Unit::kPackets;
  while (why && member.queue.bytes() > bytes_before && member.queue.packets() > 1) {
    member.queue.evict(dropped_);
    if (is_counted && why != Detail::kCell) break;
  }
  overflow_all(member, why.value_or(Detail::kNone));
  member.wakes == kNever ? send(number) : enrol(number);
}

// A round may outlast the `queue`, so a member may always keep as many bytes as one turn of another can send.
bool Beam::is_within_a_turn(const Member& member, uint32_t bytes) const {
  return member.queue.bytes() + bytes <= largest_;
}

// Which queue has no room for it: kCell, or kNone for its member's own.
std::optional<Detail> Beam::refusal(const Member& member, const CellPacket& packet) const {
  const QueueLimit limit = member.limit;
  const bool is_over_own =
      limit.unit == QueueLimit::Unit::kPackets
          ? member.queue.packets() + member.early_packets() >= limit.amount
          : link_of(member, packet.route)
                .overflows(now_, now_, static_cast<double>(member.queue.bytes() + member.early_bytes()));
  if (is_over_own) return Detail::kNone;
  if (shared_ || has_priorities() || (is_fair_ && is_within_a_turn(member, packet.bytes)))
    return std::nullopt;
  const bool is_up = direction_ == Direction::kUp, is_out = now_ < member.route.outage_end;
  const bool has_own_room = (is_up && is_out) || limit.unit != QueueLimit::Unit::kNanoseconds ||
                            span_of(most_before_turn(member, is_out), limiter_) <= Nanos{limit.amount};
  if ((is_up || is_out) && has_own_room) return std::nullopt;
  if (bytes_before_turn(member, is_out) <= limiter_.bytes_in(limiter_.queue)) return std::nullopt;
  return Detail::kCell;
}

// Members that the cell cannot serve hold up none that it can.
const Beam::Load& Beam::rivals_of(const Member& member) const {
  const bool is_held_up = !member.is_ready && (member.load.members > 0 || now_ < member.route.outage_end);
  return is_held_up ? all_load_ : ready_load_;
}

// What the cell would send before a new packet's turn, if no member's own link slowed it.
double Beam::most_before_turn(const Member& member, bool with_excused) const {
  const Load& rivals = rivals_of(member);
  const Load& ahead = is_fair_ ? member.load : rivals;
  const int64_t bytes = ahead.bytes - (with_excused ? 0 : ahead.excused);
  return static_cast<double>(is_fair_ ? bytes * rivals.members : bytes);
}

// The same, with no more from another member than is within its reach. The rivals' sums include the member.
double Beam::bytes_before_turn(const Member& member, bool with_excused) const {
  const Load &own = member.load, &rivals = rivals_of(member);
  const auto counted = is_fair_       ? &Load::reach
                       : with_excused ? &Load::within_reach
                                      : &Load::unexcused_within_reach;
  const int64_t bytes = own.bytes - (with_excused ? 0 : own.excused) + rivals.*counted - own.*counted;
  return std::min(static_cast<double>(bytes), most_before_turn(member, with_excused));
}

// Under fair sharing a wait depends on what others are yet to be sent, so refusal() can only guess at it.
// Under `priority` it does not try.
Nanos Beam::longest_wait(const Member& member, uint32_t bytes) const {
  if ((!is_fair_ && !has_priorities()) || member.queue.empty() || is_within_a_turn(member, bytes))
    return Nanos::max();
  const auto by_cell = std::chrono::duration_cast<Nanos>(limiter_.queue);
  if (direction_ == Direction::kDown) return by_cell;
  return member.limit.unit == QueueLimit::Unit::kNanoseconds ? std::max(by_cell, Nanos{member.limit.amount})
                                                             : Nanos::max();
}

}  // namespace skein
