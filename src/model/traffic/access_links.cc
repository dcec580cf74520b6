#include "model/traffic/access_links.hh"

#include <mutex>

#include "model/link/geometry_lanes.hh"
#include "model/link/link_end.hh"
#include "model/topology/cells.hh"
#include "model/topology/link_rates.hh"
#include "model/topology/sight_line.hh"

namespace skein {

namespace {

// To find a lent place takes another read. Unless that is from the cache it costs a packet about 10 ns, so it
// must save half a gigabyte: journal/a-hosts-share.md.
bool is_worth_lending(const Network& network, unsigned hosts) {
  constexpr uint32_t kFewestHosts = 4, kMostInCache = 32'768, kFewestThatSave = 5'000'000;
  return hosts >= kFewestHosts && !network.scenario().traffic.empty() &&
         (network.terminals() <= kMostInCache || network.terminals() >= kFewestThatSave);
}

}  // namespace

bool keeps_its_queue(const Network& network, NodeId sender) {
  if (network.is_router(sender) || cell_of(network, sender)) return false;
  return !handovers_lose_queue(network, network.terminal_settings(network.terminal_of(sender)).outages);
}

AccessLinks::AccessLinks(const Network& network, Direction direction, unsigned hosts)
    : network_(network),
      direction_(direction),
      noise_(network.scenario(), direction),
      links_(network.terminals() + 1),
      cut_from_(links_.size()),
      keeps_queue_(direction == Direction::kUp ? network.terminals() : 0),
      places_(network.terminals(), is_worth_lending(network, hosts)) {
  if (network.scenario().traffic.empty()) return;
  const size_t expected = links_.size() / (places_.lends() ? hosts : 1);
  links_.touch(expected);
  cut_from_.touch(expected);
  if (!places_.lends() || direction != Direction::kUp) return;
  idle_since_ = HugeArray<TickTime>{network.terminals()};
  idle_since_.touch(network.terminals());
}

double AccessLinks::bytes_for(const Network& network, unsigned hosts) {
  // As a slot starts, a host has some links of the last one too.
  constexpr double kOverlap = 1.5, kBoth = 2 * (sizeof(State) + sizeof(RunTime));
  constexpr double kForAny = 2 * sizeof(uint32_t) + sizeof(TickTime);
  if (network.scenario().traffic.empty()) return 0;
  return network.terminals() *
         (is_worth_lending(network, hosts) ? kForAny + kOverlap * kBoth / hosts : kBoth);
}

void AccessLinks::give_places(std::span<const uint32_t> terminals) {
  std::array<uint32_t, GeometryLanes::kCount> space;
  size_t count = 0;
  for (const uint32_t terminal : terminals) {
    space[count] = terminal;
    count += places_.lacks(terminal) ? 1 : 0;
  }
  if (count == 0) return;
  places_.lend({space.data(), count});
  if (direction_ != Direction::kUp) return;
  for (const uint32_t terminal : std::span{space}.first(count)) {
    if (idle_since_[terminal] != TickTime{})
      links_[places_.of(terminal)] = {.queue = {std::exchange(idle_since_[terminal], {})}, .epoch_after = 1};
  }
}

AccessLinks::State& AccessLinks::own(uint32_t terminal) {
  if (places_.lacks(terminal)) [[unlikely]]
    give_places({&terminal, 1});
  return links_[places_.of(terminal)];
}

// A host that has never had a link must do as well as one that has, but for an uplink's tokens.
bool AccessLinks::may_forget(const Slot& slot, uint32_t terminal, RunTime now) const {
  const State& link = state(terminal);
  if (has_remains(terminal, now)) return false;
  if (direction_ == Direction::kDown || link.epoch_after == 0) return true;
  if ((link.cares & kCut) != 0) return false;
  return keeps_queue_[terminal] != 0 ? link.queue.busy_until != TickTime{}
                                     : link.epoch_after <= slot.linked_since[terminal];
}

void AccessLinks::forget_some(const Slot& slot, HostId host, RunTime now) {
  if (!places_.lends()) return;
  LinkPlaces::Batch space;
  const std::span<uint32_t> terminals = places_.start_review(slot.number, space);
  if (terminals.empty()) return;
  for (const uint32_t terminal : terminals) {
    __builtin_prefetch(&slot.satellite_of[terminal]);
    places_.prefetch(terminal);
  }
  size_t forgotten = 0;
  for (const uint32_t terminal : terminals) {
    const NodeId satellite = slot.satellite_of[terminal];
    if ((satellite != kNoNode && slot.host_of[index_of(satellite)] == host) ||
        !may_forget(slot, terminal, now))
      continue;
    take_cut(terminal);
    State& link = own(terminal);
    if (direction_ == Direction::kUp && keeps_queue_[terminal] != 0 && link.epoch_after != 0)
      idle_since_[terminal] = link.queue.busy_until;
    link = links_[LinkPlaces::kShared];
    terminals[forgotten++] = terminal;
  }
  places_.finish_review(terminals.first(forgotten));
}

void AccessLinks::refresh_all(const Epoch& epoch, std::span<const uint32_t> terminals) {
  std::array<uint32_t, GeometryLanes::kCount> stale;
  uint32_t last = UINT32_MAX;
  for (auto next = terminals.begin(); next != terminals.end();) {
    size_t count = 0;
    for (; next != terminals.end() && count < stale.size(); last = *next++) {
      stale[count] = *next;
      count += size_t{!is_fresh(epoch, *next)} & size_t{*next != last};
    }
    std::span<uint32_t> left{stale.data(), count};
    for (const uint32_t terminal : left) prefetch_geometry(epoch, terminal);
    if (places_.lends()) give_places(left);
    const std::vector<TerminalGroup>& groups = network_.scenario().terminal_groups;
    if (groups.size() > 1) std::ranges::sort(left);
    while (!left.empty()) {
      const uint32_t group = network_.group_of(left.front());
      const uint32_t end = network_.first_terminal_of_group(group) + groups[group].count;
      const std::span<uint32_t> some{left.begin(),
                                     left.back() < end ? left.end() : std::ranges::lower_bound(left, end)};
      refresh_group(epoch, group, some);
      left = left.subspan(some.size());
    }
  }
}

void AccessLinks::refresh_group(const Epoch& epoch, uint32_t group, std::span<const uint32_t> terminals) {
  const GeometryLanes lanes{network_, epoch, direction_, terminals};
  const Slot& slot = *epoch.slot;
  State* const links = links_.data();
  const uint32_t* const linked_since = slot.linked_since.data();
  const Nanos access_delay = lanes.settings.access_delay;
  const uint32_t epoch_after = index_of(epoch.id) + 1;
  for (size_t lane = 0; lane < terminals.size(); ++lane) {
    const uint32_t terminal = terminals[lane];
    State& link = links[places_.of(terminal)];
    if (linked_since[terminal] >= link.epoch_after) start_link(terminal, linked_since[terminal]);
    // Built in place: copying it in would stall the processor's store buffer.
    new (&link.limiter) Limiter{lanes.limiter(lane)};
    link.epoch_after = epoch_after;
    link.group = static_cast<uint16_t>(group);
    link.cares &= kCut | kBatches | kLongQueue;
    set_delay(link, lanes.propagation(lane) + access_delay + Nanos{lanes.drawn_delay_ns[lane]});
  }
  const OutageSettings& outages = lanes.settings.outages;
  if (outages.has_outages() && epoch.start < slot.start + std::max(outages.outage, outages.outage_max)) {
    for (const uint32_t terminal : terminals) {
      const Nanos left = slot.outage_ends[terminal] - epoch.start;
      State& link = links[places_.of(terminal)];
      link.outage_ns = short_ns(left);
      link.cares |= left > Nanos{0} ? kOutage : 0;
    }
  }

  if (lanes.settings.obstructions) note_obstructions(epoch, terminals);
  const bool has_areas = !slot.version.calendar->areas().empty();
  if (has_areas) apply_events(epoch, lanes, terminals);
  if (has_areas || (lanes.settings.bucket(direction_).burst_bytes != 0 && lanes.settings.varies_by_slot()))
    note_older_tokens(epoch, terminals);
}

void AccessLinks::note_obstructions(const Epoch& epoch, std::span<const uint32_t> terminals) {
  for (const uint32_t terminal : terminals) {
    const SightLine sight{network_, terminal, epoch.slot->satellite_of[terminal]};
    if (!sight.is_surely_clear(epoch.start, from_ticks(quick_until(epoch)))) own(terminal).cares |= kUnusual;
  }
}

void AccessLinks::apply_events(const Epoch& epoch, const GeometryLanes& lanes,
                               std::span<const uint32_t> terminals) {
  const KnownNetwork known{network_, *epoch.slot->version.calendar};
  for (size_t lane = 0; lane < terminals.size(); ++lane) {
    const uint32_t terminal = terminals[lane];
    if (known.calendar.areas().around(network_.terminal_node(terminal)).empty()) continue;
    State& link = own(terminal);
    const BucketChanges::Settings changed =
        terminal_changes(known, index_of(epoch.id), terminal, kNoNode, direction_);
    link.limiter = terminal_limiter(known, index_of(epoch.id), &epoch, terminal, direction_);
    set_delay(link, lanes.propagation(lane) + lanes.settings.access_delay + changed.added_delay);
    if (changed.loss) link.cares |= kUnusual;
  }
}

// As RateSchedule::has_older_tokens(), for which there is no cursor here.
void AccessLinks::note_older_tokens(const Epoch& epoch, std::span<const uint32_t> terminals) {
  const KnownNetwork known{network_, *epoch.slot->version.calendar};
  for (const uint32_t terminal : terminals) {
    State& link = own(terminal);
    if (link.limiter.burst == Ticks{0}) continue;
    const RunTime since = std::max(std::chrono::floor<Nanos>(epoch.start - link.limiter.burst), RunTime{});
    if (terminal_changes(known, network_.epoch_at(since), terminal, kNoNode, direction_).end_epoch <=
        index_of(epoch.id))
      link.cares |= kUnusual;
  }
}

// For a link that is newer than the terminal's state.
inline void AccessLinks::start_link(uint32_t terminal, uint32_t linked_since) {
  State& link = own(terminal);
  if (linked_since == 0 || (link.epoch_after == 0 && keeps_queue(terminal))) {
    link.queue = {};
    take_cut(terminal);
  } else if (!keeps_queue(terminal)) {
    QueueMemory memory = take_memory(terminal);
    memory.start_link(network_.epoch_start(linked_since), direction_, false);
    set_memory(terminal, std::move(memory));
  }
}

void AccessLinks::set_memory(uint32_t terminal, QueueMemory memory) {
  own(terminal).queue = memory.queue;
  set_cut(terminal, std::move(memory.cut));
}

CutPackets AccessLinks::take_cut(uint32_t terminal) {
  State& link = own(terminal);
  if ((link.cares & kCut) == 0) return {};
  CutPackets cut{cut_from_[places_.of(terminal)]};
  if ((link.cares & kBatches) != 0) {
    const std::lock_guard lock{batches_mutex_};
    cut.batches = std::move(batches_.extract(terminal).mapped());
  }
  link.cares &= ~(kCut | kBatches);
  return cut;
}

void AccessLinks::set_cut(uint32_t terminal, CutPackets cut) {
  if (cut.empty()) return;
  own(terminal).cares |= kCut | (cut.batches.empty() ? 0 : kBatches);
  cut_from_[places_.of(terminal)] = cut.from;
  if (cut.batches.empty()) return;
  const std::lock_guard lock{batches_mutex_};
  batches_[terminal] = std::move(cut.batches);
}

void AccessLinks::add_cut(uint32_t terminal, const CutPackets& more) {
  if (more.empty()) return;
  CutPackets cut = take_cut(terminal);
  cut.from = std::max(cut.from, more.from);
  cut.batches.insert(cut.batches.end(), more.batches.begin(), more.batches.end());
  set_cut(terminal, std::move(cut));
}

// As pass(), for a link with cares. A packet that an outage holds is sent as if it came at the outage's end,
// with no tokens. Where the queue is nearly full, RateSchedule must decide.
TickTime AccessLinks::pass_by_outage(EpochCursor& cursor, const Epoch& epoch, Entrant packet) {
  State& link = own(packet.terminal);
  if ((link.cares & ~kLooksPast) != kOutage) return kNeedsCare;
  const TickTime until = quick_until(epoch);
  const TickTime outage_end =
      link.outage_ns == kLong ? epoch.slot->outage_end(packet.terminal) : epoch.start + Nanos{link.outage_ns};
  Limiter& limiter = link.limiter;
  if (packet.enters >= outage_end) {
    if (std::exchange(link.cares, 0) != kOutage) limiter.until = Limiter::kIdle;
    return pass(cursor, epoch, link, packet, until);
  }
  if (outage_end >= until || network_.scenario().terminal_groups[link.group].settings.outages.held_share < 1)
    return kNeedsCare;
  if (outage_end >= limiter.until || link.cares != kOutage) {
    // The queue's size is that of this epoch.
    if (packet.enters >= epoch.end) return kNeedsCare;
    if (link.cares == kOutage) {
      const double room = limiter.bytes_in(limiter.queue);
      limiter = AccessLink{cursor, packet.terminal, direction_, packet.enters}.at(outage_end);
      limiter.queue = limiter.time_for(std::min(room, limiter.bytes_in(kLongestQueueWait)));
      link.cares |= kLooksPast;
    }
  }
  const TickTime turn = std::max(link.queue.busy_until, outage_end);
  const TickTime passed = turn + limiter.time_for(packet.bytes);
  if (turn - outage_end >= limiter.queue - limiter.queue / 64 || passed >= std::min(limiter.until, until))
    return kNeedsCare;
  cursor.note_departure(passed);
  return link.queue.busy_until = passed;
}

std::optional<Booking> AccessLinks::book_with_care(EpochCursor& cursor, const Epoch& epoch, Entrant packet,
                                                   const Passenger& passenger) {
  const auto [terminal, bytes, enters] = packet;
  const Slot& slot = *epoch.slot;
  State& state = own(terminal);
  const bool looks_past = (state.cares & kLooksPast) != 0;
  // A satellite's own bucket can keep packets into a later epoch. Those that follow are then quick again.
  if (enters >= state.limiter.until && !looks_past) {
    state.limiter = AccessLink{cursor, terminal, direction_, enters}.at(enters);
    if (state.limiter.burst != Ticks{0}) state.cares |= kUnusual;
  }
  const AccessRoute route = route_of(epoch, terminal);
  const uint64_t key = key_for(passenger);
  AccessLink link{cursor, terminal, direction_,
                  route,  enters,   looks_past ? Limiter{.until = Limiter::kIdle} : state.limiter};
  if (link.is_out(enters, key)) return Booking{Fate::kNoLink};

  LongQueues::Shelf& shelf = long_queues_.shelf_of(terminal);
  std::unique_lock lock{shelf.mutex, std::defer_lock};
  if ((state.cares & kLongQueue) != 0) lock.lock();
  LongQueue* long_queue = lock ? meet_long_queue(cursor, epoch, terminal) : nullptr;
  QueueMemory memory = take_memory(terminal);
  LongQueue::Entry entry{.passenger = passenger, .bytes = bytes, .enters = enters, .route = route};
  TickTime& busy_until = memory.queue.busy_until;
  bool has_room = false;
  bool is_taken = entry.time(link, memory, bytes, [&]() -> std::optional<TickTime> {
    has_room = !link.overflows(busy_until, entry.enters, memory.cut.room_at(entry.enters).bytes);
    if (!has_room || link.times_out(busy_until, entry.enters)) return std::nullopt;
    const std::optional<TickTime> leaves = link.charge(busy_until, entry.enters, entry.bytes);
    if (leaves) cursor.note_departure(*leaves);
    return leaves;
  });
  if (!is_taken && has_room && entry.wait_in_vain(link)) {
    memory.cut.add_waiting(network_, entry.takes_link_until, bytes);
    is_taken = true;
  }
  if (long_queue != nullptr && entry.cut_before == kNoCut) long_queue->note_passing(shelf.let_go);
  const bool is_set_aside = is_taken && ((long_queue != nullptr && !long_queue->empty()) ||
                                         entry.leaves >= LongQueue::sure_until(epoch));
  if (is_set_aside) {
    if (!lock) lock.lock();
    if (long_queue == nullptr) long_queue = &shelf.add({terminal, direction_, keeps_queue(terminal), epoch});
    entry.linked_since = slot.linked_since[terminal];
    entry.worker = slot.worker_of.empty() ? 0 : slot.worker_of[index_of(route.satellite)];
    entry.bound_for = bound_satellite(network_, slot, passenger.to);
    state.cares |= kLongQueue;
    long_queue->add(cursor, entry, memory);
  }
  set_memory(terminal, std::move(memory));
  return is_set_aside ? std::nullopt : std::optional{entry.booking};
}

AccessRoute AccessLinks::route_of(const Epoch& epoch, uint32_t terminal) const {
  const State& link = state(terminal);
  const auto changes = [&] {
    return terminal_changes({network_, *epoch.slot->version.calendar}, index_of(epoch.id), terminal, kNoNode,
                            direction_);
  };
  const std::optional<double> loss = (link.cares & kUnusual) != 0 ? changes().loss : std::nullopt;
  const Nanos delay = link.delay_ns != kLong
                          ? Nanos{link.delay_ns}
                          : terminal_link(network_, epoch, terminal, direction_).propagation +
                                network_.terminal_settings(terminal).access_delay + changes().added_delay;
  AccessRoute route = AccessRoute::in(*epoch.slot, terminal, delay, loss);
  const RunTime latest = epoch.start + 3 * kLongestQueueWait;
  if (const std::optional<RunTime> lost =
          logged_losses_.cut_of(route.satellite, route.satellite, epoch.start, latest);
      lost && network_.scenario().waivers.follows(Rule::kLossTakesTerminalsQueues))
    route.lost_with_host = *lost;
  return route;
}

LongQueue* AccessLinks::meet_long_queue(EpochCursor& cursor, const Epoch& epoch, uint32_t terminal) {
  LongQueues::Shelf& shelf = long_queues_.shelf_of(terminal);
  if (const auto found = shelf.by_terminal.find(terminal); found != shelf.by_terminal.end()) {
    LongQueue& queue = found->second;
    queue.advance(cursor, epoch, shelf.let_go);
    if (std::optional<QueueMemory> altered =
            queue.take_altered(network_, epoch.slot->linked_since[terminal])) {
      take_cut(terminal);
      set_memory(terminal, std::move(*altered));
    }
    if (!queue.empty()) return &queue;
    shelf.by_terminal.erase(found);
  }
  own(terminal).cares &= ~kLongQueue;
  return nullptr;
}

}  // namespace skein
