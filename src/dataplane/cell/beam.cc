#include "dataplane/cell/beam.hh"

#include <functional>

#include "base/errors.hh"
#include "base/random.hh"
#include "model/topology/cells.hh"
#include "model/topology/link_rates.hh"

namespace skein {
namespace {

// With one more than is on its link, a slow member's link never waits for a turn among packets of its size.
constexpr int64_t kUsualSending = 2;
// After an outage, a member keeps up with its shrinking excuse if one byte in so many goes to catching up.
constexpr uint32_t kCatchingUp = 4;

Nanos span_of(double bytes, const Limiter& limiter) {
  return std::chrono::duration_cast<Nanos>(
      limiter.time_for(std::min(bytes, limiter.bytes_in(kLongestQueueWait))));
}

}  // namespace

void Beam::Load::add(const Load& other, int64_t sign) {
  members += sign * other.members;
  bytes += sign * other.bytes;
  excused += sign * other.excused;
  reach += sign * other.reach;
  within_reach += sign * other.within_reach;
  unexcused_within_reach += sign * other.unexcused_within_reach;
}

Beam::Member::Member(const Context& context, uint32_t number, Direction direction)
    : terminal(number), queue(context.memory), sending(&context.memory) {
  if (number >= context.network.endpoints()) return;
  hop = std::make_unique<EndpointHop>(context.network, context.recorder, number, direction);
  samples = std::make_unique<Cohorts<LinkSample>>();
  watch = QueueWatch::make(context.network, context.recorder, true);
}

void Beam::Member::stand_down(RunTime now) {
  waited = waited_by(now);
  is_ready = false;
}

bool Beam::Member::needs_turn() const {
  return std::ssize(sending) < kUsualSending ||
         static_cast<double>(sending_bytes - sending.front().bytes) < lead_bytes;
}

int64_t Beam::Member::early_packets() const {
  return std::max<int64_t>(std::ssize(sending) - kUsualSending, 0);
}

int64_t Beam::Member::early_bytes() const {
  return early_packets() == 0 ? 0 : sending_bytes - sending.front().bytes - std::next(sending.begin())->bytes;
}

Beam::Beam(const Context& context, uint32_t cell, Direction direction, RunTime start)
    : context_(context),
      cell_(cell),
      direction_(direction),
      is_fair_(context.network.scenario().cells[cell].is_fair),
      epoch_end_(context.network.epoch_start(context.network.epoch_at(start))),
      dropped_(&context.memory),
      watch_(QueueWatch::make(context.network, context.recorder, false)) {
  const std::vector<uint32_t> terminals = members_of(context.network, cell);
  members_.reserve(terminals.size());
  for (const uint32_t terminal : terminals) {
    if (members_.empty() || terminal != members_.back().terminal + 1)
      by_terminal_.emplace_back(terminal, members_.size());
    members_.emplace_back(context, terminal, direction);
  }
  std::ranges::sort(by_terminal_);
}

uint32_t Beam::member_of(uint32_t terminal) const {
  const auto [first, member] = *(std::ranges::upper_bound(by_terminal_, std::pair{terminal, UINT32_MAX}) - 1);
  return member + terminal - first;
}

void Beam::offer(RealHandle packet) {
  const Entry& entry = packet->entry;
  const uint32_t terminal =
      context_.network.terminal_of(direction_ == Direction::kUp ? entry.from : entry.to);
  add({.time = packet->reached,
       .number = uint64_t{1} << 63 | index_of(entry.id),
       .member = member_of(terminal),
       .bytes = entry.bytes,
       .label = label_of(*packet),
       .real = std::make_unique<Waiting>(Waiting{std::move(packet)})});
}

void Beam::offer(Packet packet, const Identity& identity, uint32_t terminal, uint32_t bytes, RunTime joins) {
  add({joins, identity.flow, identity.born, member_of(terminal), bytes, std::move(packet),
       label_of(context_.demand, identity)});
}

void Beam::add(Arrival arrival) {
  ensure(arrival.time >= now_, "no packet comes to a cell after its time");
  idle_until_ = std::min(idle_until_, arrival.time);
  arrivals_.push_back(std::move(arrival));
  std::push_heap(arrivals_.begin(), arrivals_.end());
}

// At one instant an epoch starts, then packets leave, then turns are given, and then packets arrive.
void Beam::run_events(RunTime end) {
  if (epoch_ != nullptr) context_.cursor.stand_at(*epoch_);
  while (true) {
    const RunTime alarm = alarms_.empty() ? kNever : alarms_.top().first;
    const RunTime turn = has_turn_to_give() ? std::max(now_, from_ticks(free_at_)) : kNever;
    const RunTime next =
        std::min({epoch_end_, alarm, turn, arrivals_.empty() ? kNever : arrivals_.front().time});
    idle_until_ = next;
    if (next >= end) return;
    now_ = next;
    if (next == epoch_end_) {
      begin_epoch();
    } else if (next == alarm) {
      const uint32_t number = alarms_.top().second;
      alarms_.pop();
      if (members_[number].wakes == next) send(number);
    } else if (next == turn) {
      ready_.empty() ? deal_next() : give_turn();
    } else {
      std::pop_heap(arrivals_.begin(), arrivals_.end());
      Arrival arrival = std::move(arrivals_.back());
      arrivals_.pop_back();
      arrive(std::move(arrival));
    }
  }
}

void Beam::begin_epoch() {
  const Network& network = context_.network;
  const RunTime run_end{network.scenario().duration};
  epoch_ = &context_.cursor.at(now_);
  epoch_end_ = epoch_->end;
  context_.cursor.stand_at(*epoch_);
  const Limiter before = std::exchange(limiter_, cell_limiter(network, cell_, direction_, now_));
  if (limiter_.ticks_per_byte > before.ticks_per_byte) slowed_at_ = now_;
  if (watch_) begin_rows();
  if (now_ == epoch_->slot->start) begin_slot();
  manage();
  if (now_ < run_end) sample_links();
}

// A cell's discipline takes the place of its members' own. Only endpoints have one, and they are listed
// first.
void Beam::manage() {
  const Network& network = context_.network;
  const Management before = std::exchange(management_, cell_management(network, *epoch_, cell_));
  for (uint32_t number = 0; number < members_.size() && (members_[number].hop || management_ != before);
       ++number) {
    Member& member = members_[number];
    const bool has_own = member.hop && management_.is_tail_drop();
    if (member.queue.manage(has_own ? epoch_->endpoints[member.terminal].up.management : management_) ||
        management_ != before)
      enrol(number);
  }
  if (!is_fair_ && !management_.is_tail_drop() && !has_priorities()) {
    if (!shared_) shared_ = std::make_unique<ManagedQueue<CellPacket>>();
    shared_->manage(management_);
  } else if (shared_) {
    for (auto& one : std::exchange(shared_, nullptr)->take_all()) deal(std::move(one.item));
  }
}

void Beam::begin_rows() {
  watch_->begin_epoch(now_, limiter_.rate_bps());
  for (const Member& member : members_) {
    if (!member.watch) return;
    member.watch->begin_epoch(now_, member.hop->rate_bps(*epoch_));
  }
}

void Beam::sample_links() {
  for (const Member& member : members_) {
    if (!member.samples) return;
    const LinkSample link = direction_ == Direction::kDown
                                ? sample_link(context_.network, *epoch_, member.terminal)
                                : LinkSample{epoch_->id, static_cast<EndpointId>(member.terminal)};
    member.samples->close(now_, link, std::bind_front(&Beam::write_sample, this));
  }
}

// Links end, and outages begin, only as a slot does. A change may have cut the last one short.
void Beam::begin_slot() {
  for (Arrival& arrival : arrivals_) {
    if (arrival.real) arrival.real->route.slot_end = std::min(arrival.real->route.slot_end, now_);
  }
  ready_ = {};
  ready_load_ = {};
  for (uint32_t number = 0; number < members_.size(); ++number) {
    if (members_[number].queue.empty() && members_[number].sending.empty()) continue;
    Member& member = meet(number);
    member.stand_down(now_);
    if (now_ < member.route.outage_end) member.spared_before = now_ + Nanos{1};
    const auto is_lost = [&](Waiting& waiting, RunTime joined) {
      return ends_with_slot(member, waiting, joined);
    };
    CellPackets lost{&context_.memory};
    for (auto next = member.sending.begin(); next != member.sending.end();) {
      const auto one = next++;
      if (is_lost(*one, one->joined)) lost.splice(lost.end(), member.sending, one);
    }
    for (const CellPacket& packet : lost) member.sending_bytes -= packet.bytes;
    member.queue.sift(is_lost, lost);
    for (CellPacket& packet : lost) end_with_slot(member, std::move(packet));
    send(number);
  }
  if (!shared_) return;
  const auto ends = [&](CellPacket& packet, const Ticket&) {
    return ends_with_slot(meet(packet.member), packet, packet.joined);
  };
  for (auto& one : shared_->take_if(ends)) {
    const Member& member = members_[one.item.member];
    end_with_slot(member, std::move(one.item));
  }
  const auto is_out = [&](const CellPacket& packet, const Ticket&) {
    return now_ < members_[packet.member].route.outage_end;
  };
  for (auto& one : shared_->take_if(is_out)) deal(std::move(one.item));
}

bool Beam::ends_with_slot(const Member& member, Waiting& waiting, RunTime joined) const {
  waiting.route.slot_end = std::min(waiting.route.slot_end, now_);
  return why_cut(member, waiting) != Detail::kNone || is_hopeless(member, joined);
}

void Beam::end_with_slot(const Member& member, CellPacket packet) {
  const Detail why = why_cut(member, packet);
  why == Detail::kNone ? time_out(member, std::move(packet), why)
                       : lose(member, std::move(packet), Fate::kNoLink, why);
}

Beam::Member& Beam::meet(uint32_t number) {
  Member& member = members_[number];
  if (std::exchange(member.known_until, epoch_end_) == epoch_end_) return member;
  const Network& network = context_.network;
  const Slot& slot = *epoch_->slot;
  const KnownNetwork known{network, *slot.version.calendar};
  const uint32_t terminal = member.terminal;
  const NodeId satellite = slot.satellite_of[terminal];
  const BucketChanges::Settings settings =
      terminal_changes(known, index_of(epoch_->id), terminal, satellite, direction_);
  member.limiter = terminal_limiter(known, index_of(epoch_->id), epoch_, terminal, direction_);
  const std::optional<TracedRates> traced = traced_rates(network, terminal, direction_, settings);
  if (!traced || !traced->is_measured(epoch_->start)) {
    member.pace.reset();
  } else if (!member.pace || member.pace->rates() != *traced) {
    member.pace = std::make_unique<TracedPace>(*traced, member.limiter.rate_bps());
  }
  member.limit = settings.bucket.queue;
  member.added_delay = settings.added_delay;
  const Nanos light = terminal < network.endpoints() ? epoch_->endpoints[terminal].propagation
                      : satellite == kNoNode
                          ? Nanos{0}
                          : terminal_link(network, *epoch_, terminal, direction_).propagation;
  const Nanos delay = light + network.terminal_settings(terminal).access_delay + settings.added_delay;
  member.route = AccessRoute::in(slot, terminal, std::max(delay, context_.least_delay), settings.loss);
  return member;
}

AccessLink Beam::link_of(const Member& member, const AccessRoute& route) const {
  return {context_.cursor, member.terminal, direction_, route, now_, member.limiter};
}

// kNone unless the packet has been lost with its link by now.
Detail Beam::why_cut(const Member& member, const Waiting& waiting) const {
  if (now_ < waiting.route.slot_end) return Detail::kNone;
  LinkQueue unused;
  const Detail why = link_of(member, waiting.route).cross(unused, now_, waiting.key).detail;
  return why == Detail::kLoss || why == Detail::kObstructed ? Detail::kNone : why;
}

// Whether a packet that joined then has waited too long, or is in a run of outages that will make it.
bool Beam::is_hopeless(const Member& member, RunTime joined) const {
  const RunTime too_late = joined + kLongestQueueWait + Nanos{1};
  if (member.route.outage_end < epoch_->slot->end) return now_ >= too_late;
  return context_.cursor.outages_end(member.terminal, now_, now_ + kLongestQueueWait + Nanos{1}) >= too_late;
}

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
  } else if (!queue.empty() && member.needs_turn() && now_ >= member.route.outage_end) {
    member.is_ready = true;
    member.ready_since = now_;
    member.rank = rank_of(number);
    ready_.emplace(member.rank, number);
  }
  member.load = load;
  if (member.is_ready) ready_load_.add(load, 1);
}

void Beam::lose(const Member& member, CellPacket packet, Fate fate, Detail detail) {
  count_out(member, packet.joined, fate == Fate::kQueueFull ? std::optional{detail} : std::nullopt);
  turn_away(member, std::move(packet), fate, detail);
}

// For a packet that has not been counted in.
void Beam::turn_away(const Member& member, CellPacket packet, Fate fate, Detail detail) {
  if (packet.packet && fate == Fate::kQueueFull) {
    packet.packet->bucket_to = detail == Detail::kCell ? context_.network.terminal_node(member.terminal)
                                                       : member.hop->far_end(packet.route.satellite);
  }
  context_.observer.lose(direction_, std::move(packet), now_, fate, detail);
}

void Beam::time_out(const Member& member, CellPacket packet, Detail detail) {
  if (packet.packet) packet.packet->drop_rule = DropRule::kWaitLimit;
  lose(member, std::move(packet), Fate::kQueueFull, detail);
}

void Beam::overflow_all(const Member& member, Detail detail) {
  for (; !dropped_.empty(); dropped_.pop_front())
    lose(member, std::move(dropped_.front()), Fate::kQueueFull, detail);
}

void Beam::count_in(const Member& member, const CellPacket& packet) {
  if (member.samples) member.samples->join();
  if (!watch_) return;
  const Entry* const entry = packet.packet ? &packet.packet->entry : nullptr;
  const NodeId node = context_.network.terminal_node(member.terminal), satellite = packet.route.satellite;
  const NodeId near_end = direction_ == Direction::kUp ? node : satellite;
  watch_->come(now_, packet.bytes, entry, near_end, node);
  if (member.watch) member.watch->come(now_, packet.bytes, entry, near_end, member.hop->far_end(satellite));
}

// `overflowed` is as from refusal().
void Beam::count_out(const Member& member, RunTime joined, std::optional<Detail> overflowed) {
  if (member.samples) member.samples->leave(joined, std::bind_front(&Beam::write_sample, this));
  if (watch_) watch_->go(joined, overflowed == Detail::kCell);
  if (member.watch) member.watch->go(joined, overflowed == Detail::kNone);
}

void Beam::write_sample(const LinkSample& link, RunTime start) const {
  context_.observer.sample(direction_, link, now_ - start);
}

void Beam::show_all(const std::function<void(const Packet&)>& look) const {
  for (const Arrival& arrival : arrivals_) {
    if (!arrival.real) look(arrival.synthetic);
  }
  if (shared_) {
    shared_->show_all([&](const CellPacket& packet) {
      if (!packet.packet) look(packet.synthetic);
    });
  }
  for (const Member& member : members_) {
    member.queue.show_all(look);
    for (const CellPacket& packet : member.sending) {
      if (!packet.packet) look(packet.synthetic);
    }
  }
}

}  // namespace skein
