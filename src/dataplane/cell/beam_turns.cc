#include "dataplane/cell/beam.hh"
#include "model/topology/cells.hh"
#include "model/topology/link_rates.hh"

namespace skein {
namespace {

// After an outage, a member keeps up with its shrinking excuse if one byte in so many goes to catching up.
constexpr uint32_t kCatchingUp = 4;

}  // namespace

// Returns whether it may have its turn.
bool Beam::ends_wait(Member& member, const CellPacket& packet) {
  member.last_wait = member.waited - packet.waited_before;
  member.last_stay = now_ - packet.joined;
  if (watch_) watch_->note_wait(packet.joined, member.last_wait);
  if (member.watch) member.watch->note_wait(packet.joined, member.last_stay);
  return member.last_wait <= packet.longest_wait ||
         packet.joined < std::max(member.spared_before, slowed_at_);
}

bool Beam::has_turn_to_give() {
  for (; !ready_.empty(); ready_.pop()) {
    const Member& first = members_[ready_.top().second];
    if (first.is_ready && first.rank == ready_.top().first) return true;
  }
  return shared_ && !shared_->empty();
}

void Beam::give_turn() {
  const uint32_t number = ready_.top().second;
  ready_.pop();
  Member& member = meet(number);
  member.stand_down(now_);
  ready_load_.add(member.load, -1);
  bool is_sent = false;
  while (!is_sent && !member.queue.empty()) is_sent = member.queue.pop(now_, member.sending, dropped_);
  overflow_all(member, management_.is_tail_drop() ? Detail::kNone : Detail::kCell);
  if (!is_sent) return send(number);

  CellPacket& packet = member.sending.back();
  if (const bool is_in_time = ends_wait(member, packet);
      !is_in_time || now_ - packet.joined > kLongestQueueWait) {
    is_in_time ? time_out(member, std::move(packet), Detail::kCell)
               : lose(member, std::move(packet), Fate::kQueueFull, Detail::kCell);
    member.sending.pop_back();
    return send(number);
  }
  packet.turn = from_ticks(free_at_) == now_ ? free_at_ : TickTime{now_};
  packet.turn_ends = free_at_ =
      cell_sends_by(context_.network, cell_, direction_, limiter_, packet.turn, packet.bytes);
  packet.bytes_left = packet.bytes;
  member.sending_bytes += packet.bytes;
  member.lead_bytes = note_turn(number, packet.bytes);
  member.reach = static_cast<int64_t>(
      std::min<double>(reach_of(member) + static_cast<double>(kUsualSending * packet.bytes), INT32_MAX));
  count_turn(number, packet);
  member.excused -= packet.bytes / kCatchingUp;
  send(number);
}

void Beam::count_turn(uint32_t number, const CellPacket& packet) {
  const uint8_t dscp = has_priorities() ? packet.label.dscp : 0;
  int64_t& round = dscp == 0 ? round_ : round_by_dscp_[dscp];
  int64_t& served = served_of(number, dscp);
  round = std::max(round, served);
  served = round + packet.bytes;
}

int64_t& Beam::served_of(uint32_t number, uint8_t dscp) {
  return dscp == 0 ? members_[number].served : served_by_dscp_[{dscp, number}];
}

// The least goes first. No run's nanoseconds, and no cell's bytes, come near a DSCP's weight.
int64_t Beam::rank_of(uint32_t number) {
  const Member& member = members_[number];
  if (!has_priorities()) return is_fair_ ? member.served : to_ns(member.queue.oldest());
  const CellPacket& next = member.queue.foremost();
  return (is_fair_ ? served_of(number, next.label.dscp) : to_ns(next.joined)) -
         (int64_t{next.label.dscp} << 56);
}

// What its link can send within the cell's `queue`.
double Beam::reach_of(Member& member) const {
  if (!member.pace) return member.limiter.bytes_in(limiter_.queue);
  const auto span = std::chrono::duration_cast<Nanos>(limiter_.queue);
  return member.pace->mean_bps(now_, span) / 8 * to_seconds(span);
}

// Returns what the member's link sends while each other member has a turn with the largest of their packets.
// Its share of a round is never more than one such packet.
double Beam::note_turn(uint32_t number, uint32_t bytes) {
  if (number != sent_largest_) {
    next_largest_ = std::max(next_largest_, std::min(bytes, largest_));
    if (bytes > largest_) sent_largest_ = number;
  }
  largest_ = std::max(largest_, bytes);
  const double turns = static_cast<double>(members_.size() - 1) * limiter_.ticks_per_byte;
  const Member& member = members_[number];
  const double share = member.pace ? turns * member.pace->sending_bps(now_) / Limiter::kTicksPerByteAtOneBps
                                   : turns / member.limiter.ticks_per_byte;
  return (number == sent_largest_ ? next_largest_ : largest_) * std::min(share, 1.0);
}

// Lets go of the member's packets that are done, and sets its alarm for the next.
void Beam::send(uint32_t number) {
  Member& member = meet(number);
  RunTime wakes = kNever;
  if (now_ < member.route.outage_end && !(member.queue.empty() && member.sending.empty())) {
    wakes = std::min(member.route.outage_end, epoch_end_);
    member.link.busy_until = wakes;
    member.was_out = true;
  } else if (std::exchange(member.was_out, false) && shared_) {
    share_backlog(member);
  }
  while (wakes == kNever && !member.sending.empty()) {
    CellPacket& first = member.sending.front();
    put_on_link(member, first);
    if (member.hop && first.bytes_left <= 0) wait_out_gap(member, first);
    const RunTime leaves = from_ticks(std::max(member.link.busy_until, first.turn_ends));
    if (first.bytes_left > 0 || leaves > now_) {
      wakes = first.bytes_left > 0 ? epoch_end_ : leaves;
    } else {
      member.sending_bytes -= first.bytes;
      leave(member, std::move(first));
      member.sending.pop_front();
    }
  }
  if (std::exchange(member.wakes, wakes) != wakes && wakes != kNever) alarms_.emplace(wakes, number);
  enrol(number);
}

// Sends as much of it as this epoch has room for.
void Beam::put_on_link(Member& member, CellPacket& packet) const {
  if (packet.bytes_left <= 0) return;
  AccessLink link = link_of(member, packet.route);
  const TickTime from = link.start_for(member.link.busy_until, packet.turn);
  member.link.busy_until = link.sent_by(from, packet.bytes_left, epoch_end_);
  packet.bytes_left =
      member.link.busy_until < epoch_end_ ? 0 : packet.bytes_left - link.capacity(from, epoch_end_);
}

// Its link may have done its part before a trace's gap, which then holds it while its turn ends. One that is
// done just as the gap begins has left.
void Beam::wait_out_gap(Member& member, const CellPacket& packet) const {
  if (from_ticks(std::max(member.link.busy_until, packet.turn_ends)) > now_) return;
  AccessLink link = link_of(member, packet.route);
  const TickTime held_until = link.held_until(now_);
  if (held_until > now_ && link.held_until(now_ - Nanos{1}) >= now_)
    member.link.busy_until = std::min<TickTime>(held_until, epoch_end_);
}

void Beam::leave(Member& member, CellPacket packet) {
  AccessLink link = link_of(member, packet.route);
  const Booking booking = link.cross(member.link, now_, packet.key);
  if (booking.fate != Fate::kDelivered) return lose(member, std::move(packet), booking.fate, booking.detail);
  count_out(member, packet.joined, std::nullopt);
  if (packet.packet) member.hop->leave(packet, now_, link.jitter(), booking.arrival);
  context_.observer.land(direction_, std::move(packet), booking.arrival);
}

// Brings the sums up to date, and puts the member in line if it can have a turn.
void Beam::enrol(uint32_t number) {
  Member& member = members_[number];
  const MemberQueue& queue = member.queue;
  if (sends_what_it_begins_ && !queue.empty() && queue.is_tail_drop() &&
      !std::exchange(member.is_timed, true))
    expiries_.emplace(std::max(now_, queue.oldest() + kLongestQueueWait), number);
  member.excused = std::clamp<int64_t>(member.excused, 0, queue.bytes());
  const Load load{queue.empty() ? 0 : 1,
                  queue.bytes(),
                  member.excused,
                  queue.empty() ? 0 : member.reach,
                  std::min(queue.bytes(), member.reach),
                  std::min(queue.bytes() - member.excused, member.reach)};
  all_load_.add(member.load, -1);
  all_load_.add(load, 1);
  if (member.is_ready) {
    ready_load_.add(member.load, -1);
    if (const int64_t rank = rank_of(number); std::exchange(member.rank, rank) != rank)
      ready_.emplace(rank, number);
  } else if (!queue.empty() && member.needs_turn() && now_ >= member.route.outage_end && !member.was_out) {
    member.is_ready = true;
    member.ready_since = now_;
    member.rank = rank_of(number);
    ready_.emplace(member.rank, number);
  }
  member.load = load;
  if (member.is_ready) ready_load_.add(load, 1);
}

}  // namespace skein
