#include "dataplane/cell/beam.hh"

#include <functional>

#include "base/errors.hh"
#include "model/topology/cells.hh"
#include "model/topology/link_rates.hh"

namespace skein {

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
      sends_what_it_begins_(context.network.scenario().waivers.follows(Rule::kBegunIsSent)),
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

// At one instant an epoch starts, then packets leave, then turns are given, then waits run out, and then
// packets arrive.
void Beam::run_events(RunTime end) {
  if (epoch_ != nullptr) context_.cursor.stand_at(*epoch_);
  while (true) {
    const RunTime alarm = alarms_.empty() ? kNever : alarms_.top().first;
    const RunTime turn = has_turn_to_give() ? std::max(now_, from_ticks(free_at_)) : kNever;
    const RunTime expiry = expiries_.empty() ? kNever : expiries_.top().first;
    const RunTime next =
        std::min({epoch_end_, alarm, turn, expiry, arrivals_.empty() ? kNever : arrivals_.front().time});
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
    } else if (next == expiry) {
      expire();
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

void Beam::finish() {
  if (watch_) watch_->finish(epoch_end_);
  for (const Member& member : members_) {
    if (member.watch) member.watch->finish(epoch_end_);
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
    // An outage that ends now does so by its alarm, under this epoch's discipline, as it would within a slot.
    const bool ends_outage = member.was_out && now_ >= member.route.outage_end;
    ends_outage ? enrol(number) : send(number);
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

void Beam::expire() {
  const uint32_t number = expiries_.top().second;
  expiries_.pop();
  Member& member = meet(number);
  member.is_timed = false;
  member.queue.drop_joined_by(now_ - kLongestQueueWait, dropped_);
  for (; !dropped_.empty(); dropped_.pop_front())
    time_out(member, std::move(dropped_.front()), Detail::kNone);
  if (member.is_ready && member.queue.empty()) {
    member.stand_down(now_);
    ready_load_.add(member.load, -1);
  }
  enrol(number);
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

// Whether a packet that joined then is in a run of outages that will make it wait too long.
bool Beam::is_hopeless(const Member& member, RunTime joined) const {
  const RunTime too_late = joined + kLongestQueueWait + Nanos{1};
  if (const RunTime outage_end = member.route.outage_end; outage_end < epoch_->slot->end)
    return sends_what_it_begins_ ? outage_end > now_ && outage_end >= too_late : now_ >= too_late;
  return context_.cursor.outages_end(member.terminal, now_, now_ + kLongestQueueWait + Nanos{1}) >= too_late;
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
