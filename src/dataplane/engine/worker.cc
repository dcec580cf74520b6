#include "dataplane/engine/worker.hh"

#include <algorithm>
#include <thread>

#include "dataplane/peers/peer_lookahead.hh"
#include "model/routing/next_hop.hh"

namespace skein {

Worker::Worker(const Shared& shared, unsigned number)
    : Task(RunTime{kWindow}),
      setup_(shared.setup),
      births_(shared.births),
      ledger_(shared.ledger),
      watermarks_(shared.watermarks),
      mover_(shared.mover),
      uplink_mover_(shared.uplink_mover),
      lull_(shared.lull),
      downlinks_(shared.downlinks),
      number_(number),
      cursor_(shared.timeline),
      arrivals_{NodeId{setup_.network.satellites()},
                {2 * shared.pools.expected_per_worker, shared.pools.capacity()},
                {shared.pools.expected_per_worker / 8, shared.pools.capacity()}},
      buckets_(setup_, number, shared.buckets, cursor_),
      fates_(setup_.demand, shared.pools.buffers, shared.exchange, shared.buckets.counts[number].data()),
      deliveries_(shared.pools, fates_, setup_.network.scenario().background.slack),
      post_(setup_, shared.exchange, watermarks_, number),
      dispatcher_(setup_, shared.pools, post_, shared.real_exits, number, cursor_, arrivals_, fates_),
      users_(shared.users != nullptr ? make_user_keeper(shared) : nullptr),
      cells_(shared.exchange.cells.has_cells()
                 ? std::make_unique<CellKeeper>(CellKeeper::Parts{
                       setup_, shared.timeline, shared.pools.buffers, shared.exchange, shared.real_exits,
                       post_, fates_, dispatcher_, deliveries_, users_.get()})
                 : nullptr),
      cell_lookahead_(std::min(shared.exchange.cells.lookahead(), setup_.network.scenario().time.epoch)),
      intake_(setup_, shared.births, shared.exchange, shared.real_exits, number, arrivals_, fates_,
              dispatcher_, post_, cells_.get()),
      due_(shared.pools),
      lateness_(fates_.totals.releases, setup_.is_front),
      tap_(shared.lead != nullptr && !setup_.is_front ? make_tap(shared) : nullptr),
      desk_(setup_.is_front ? make_desk(shared) : nullptr),
      forwarder_({setup_, shared.pools, shared.downlinks, shared.transit, shared.handoffs, shared.real_exits,
                  cursor_, buckets_, shared.queues, arrivals_.satellites, deliveries_, fates_, dispatcher_,
                  lateness_, cells_.get(), tap_.get(), desk_.get()}),
      long_waits_({setup_, shared.births, shared.downlinks,
                   shared.users != nullptr ? &shared.users->uplinks : nullptr, cursor_, fates_, dispatcher_,
                   deliveries_}) {}

std::unique_ptr<UserKeeper> Worker::make_user_keeper(const Shared& shared) {
  return std::make_unique<UserKeeper>(UserKeeper::Parts{
      setup_, shared.pools, *shared.users, shared.exchange, post_, fates_, dispatcher_, deliveries_, cursor_,
      [this](Packet packet) { cells_->take_birth(std::move(packet)); }});
}

std::unique_ptr<Tap> Worker::make_tap(const Shared& shared) {
  const SplitKeys keys{shared.pools.buffers, shared.pools.real, setup_.demand.connections(),
                       setup_.network.satellites()};
  return std::make_unique<Tap>(*shared.lead, shared.timeline, buckets_, fates_, keys);
}

std::unique_ptr<FrontDesk> Worker::make_desk(const Shared& shared) {
  return std::make_unique<FrontDesk>(FrontDesk::Parts{setup_.network, *shared.lead, *shared.pairs,
                                                      number_ == 0 ? shared.outlook : nullptr, buckets_,
                                                      arrivals_, fates_, shared.real_counts[number_].data(),
                                                      shared.buckets.most_links, setup_.threads.slabs()});
}

void Worker::run_window() {
  const RunTime start = arrivals_.now();
  if (start == epoch_end_) adopt_epoch(start);
  dispatcher_.look_ahead(*epoch_->slot);
  if (desk_) {
    desk_->open_window();
  } else if (intake_.is_birth_due()) {
    intake_.take_births(cursor_);
  }
  const RunTime at_gateways = watermarks_.at_gateways();
  receive();
  if (!run_uplinks(std::min(at_gateways, start))) return;

  const bool gateways_trail = at_gateways < start + kWindow;
  if (gateways_trail) {
    due_.fill({&arrivals_.satellites});
  } else {
    due_.fill({&arrivals_.satellites, &arrivals_.gateways});
  }
  forwarder_.forward(due_.packets(), start,
                     gateways_trail ? Forwarder::Routers::kSatellites : Forwarder::Routers::kAll);
  if (!desk_) long_waits_.run(*epoch_, start);
  if (cells_) run_cells(start + kWindow);
  deliveries_.run(lateness_);
  // Into the buffers that were just freed.
  if (!desk_ && !intake_.is_birth_due()) intake_.take_births(cursor_);
  dispatcher_.dispatch(*epoch_->slot);

  if (!read_clock()) return;
  lateness_.stop(due_, start, now_);

  if (!host_has_satellites_) note_holdings();
  if (tap_) tap_->close_window(start + kWindow);
  if (desk_) desk_->close_window(start + kWindow);
  flush();
  report(start + kWindow);
  if (tap_) tap_->publish();  // Last, so that the front has no second whose totals the background lacks.
}

// Runs the gateways' windows that were put off, and end by `until`: see uplink_trail.hh. False once the host
// has been paused.
bool Worker::run_uplinks(RunTime until) {
  while (arrivals_.gateways.now() + kWindow <= until) {
    const RunTime start = arrivals_.gateways.now();
    due_.fill({&arrivals_.gateways});
    if (due_.packets().empty() && !forwarder_.is_busy_at_gateways()) continue;
    forwarder_.forward(due_.packets(), start, Forwarder::Routers::kGateways);
    dispatcher_.dispatch(*epoch_->slot);
    if (!read_clock()) return false;
    lateness_.stop(due_, start, now_);
  }
  return true;
}

RunTime Worker::turn(RunTime horizon) {
  const RunTime due = arrivals_.now() + kWindow;
  if (horizon < due || !is_ready()) return due;
  run_window();
  return due + kWindow;
}

// False once the host has been paused.
bool Worker::read_clock() {
  if (setup_.is_offline()) return true;
  const RunTime now = setup_.clock->now();
  now_ = setup_.clock->is_skipping() ? std::nullopt : std::optional{now};
  return setup_.fence.is_open(now);
}

bool Worker::is_ready() {
  const RunTime start = arrivals_.now();
  if (!read_clock()) return false;
  if (desk_) return true;
  if (start == epoch_end_ && !has_moved_in(start)) return false;
  if (users_ && !births_.gaps().settle(start + kWindow)) return false;
  if (!intake_.is_birth_due() || births_.is_ready(number_)) return true;
  cursor_.at(start);  // Births cannot be drawn without their epoch, and a wait for one must be counted.
  return false;
}

bool Worker::has_moved_in(RunTime start) {
  const Slot& slot = *cursor_.at(start).slot;
  if (slot.start != start || epoch_ == nullptr) return true;
  return slot.moves.gainers == 0 || mover_.move(*epoch_->slot, slot, fates_);
}

void Worker::finish() {
  buckets_.count_all();
  forwarder_.finish();
  if (cells_) cells_->finish();
  if (users_) users_->finish();
  fates_.awaits_births = !desk_ && long_waits_.has_births();
  if (!setup_.fence.is_closed()) ledger_.publish(number_, fates_.count_in_flight());
}

void Worker::add_to(Census& census) {
  for (TimingWheel* wheel : {&arrivals_.satellites, &arrivals_.gateways})
    wheel->show_all([&](const Packet& packet) { census.add(packet); });
  deliveries_.add_to(census);
  dispatcher_.add_to(census);
  forwarder_.add_to(census);
  if (cells_) cells_->add_to(census);
  if (users_) users_->add_to(census);
}

void Worker::adopt_epoch(RunTime start) {
  epoch_ = &cursor_.at(start);
  cursor_.move_to(start);
  epoch_end_ = epoch_->end;
  cursor_.stand_at(*epoch_);
  if (start == epoch_->slot->start && start >= births_.stop_time() && !desk_) uplink_mover_.finish();
  if (start == epoch_->slot->start && setup_.placement.hosts > 1 && !desk_) {
    const std::vector<HostId>& host_of = epoch_->slot->host_of;
    if (std::exchange(host_has_satellites_, std::ranges::find(host_of, setup_.host) != host_of.end())) {
      idle_downlinks_ = 0;
      watermarks_.holding[number_].raise_to(epoch_end_);
    }
  }
  buckets_.adopt(*epoch_);
  forwarder_.adopt(*epoch_);
  note_draining_links();
  if (desk_) desk_->adopt(*epoch_);
  // The front records the epochs, as real packets meet them.
  if (tap_) return tap_->adopt(*epoch_);

  // Threads that draw births may have waited for it in this worker's place.
  const uint64_t waits = cursor_.waits() + ledger_.births_waits();
  const bool waited = std::exchange(epoch_waits_, waits) != waits;
  const bool is_after_end = start >= RunTime{setup_.network.scenario().duration};
  if (is_after_end && !setup_.network.scenario().record_hops) return;
  const bool keeps_time = !setup_.is_offline() && !setup_.clock->is_skipping();
  ledger_.apply(number_, *epoch_, keeps_time ? setup_.clock->now() : start, waited && keeps_time,
                is_after_end);
}

void Worker::note_draining_links() {
  draining_.note(*epoch_);
  draining_lookahead_ = PeerLookahead::kLongest;
  draining_.for_each(*epoch_, [this](NodeId from, NodeId to, Nanos delay) {
    if (buckets_.runs(*epoch_->slot, from) && !buckets_.runs(*epoch_->slot, to))
      draining_lookahead_ = std::min(draining_lookahead_, delay);
  });
}

void Worker::receive() {
  intake_.receive(*epoch_->slot);
  dispatcher_.dispatch(*epoch_->slot);
}

void Worker::run_cells(RunTime end) {
  if (users_) users_->run(*epoch_, births_);
  cells_->run(end);
  if (users_) users_->send_landings(*epoch_->slot);
  fates_.has_more_to_record = end >= births_.stop_time() && cells_->is_short_of(births_.stop_time());
}

// No packet of the next epoch gets to another worker sooner than this after its start. Its first window is
// the longest, and with a window for an answer every worker would wait for the slowest to finish that.
Nanos Worker::lookahead_in_next_epoch(RunTime now) {
  const Epoch* const next = now + kMostIntoNextEpoch >= epoch_end_ ? cursor_.try_at(epoch_end_) : nullptr;
  // Between hosts, a slot starts with handoffs.
  if (next == nullptr || (next->slot != epoch_->slot && setup_.placement.hosts > 1)) return kWindow;
  if (draining_.may_be_in(*next)) return kWindow;
  return std::min(buckets_.lookahead_in(*next).value_or(kWindow), kMostIntoNextEpoch);
}

// A host that has given its satellites away keeps the packets that reach their routers far ahead, those that
// wait in long queues, and the queues of terminals that have no satellite. No worker hands a queue off in an
// epoch's last window.
void Worker::note_holdings() {
  if (arrivals_.now() != epoch_end_) return;
  const uint32_t terminals = number_ == 0 && !setup_.demand.empty() ? setup_.network.terminals() : 0;
  while (idle_downlinks_ < terminals && !downlinks_.has_remains(idle_downlinks_, epoch_end_))
    ++idle_downlinks_;
  if (idle_downlinks_ < terminals || dispatcher_.holds_any() || forwarder_.holds_any() ||
      long_waits_.holds_any())
    watermarks_.holding[number_].raise_to(epoch_end_ + setup_.network.scenario().time.epoch);
}

// The watermark stops short of the next slot until this one is finished, so that buckets can change hands.
// However long the worker's links are, or if it has none, it may soon let go of a packet that the Dispatcher
// holds for a satellite that is now another's.
void Worker::flush() {
  const RunTime now = arrivals_.now();
  const Nanos lookahead = std::min({buckets_.lookahead(), cell_lookahead_, draining_lookahead_});
  const RunTime watermark =
      std::min({post_.flush(now), now + lookahead, epoch_end_ + lookahead_in_next_epoch(now)});
  const RunTime slot_end = dispatcher_.present_until();
  watermarks_.workers[number_].raise_to(now < slot_end ? std::min(watermark, slot_end) : watermark);
  watermarks_.progress[number_].raise_to(now);
}

void Worker::report(RunTime now) {
  if (now.time_since_epoch() % std::chrono::milliseconds{1} != Nanos{0}) return;
  // Once traffic has stopped, is_drained() relies on the totals being as new as the progress.
  const bool must_publish = now >= births_.stop_time();
  fates_.awaits_births = must_publish && !desk_ && long_waits_.has_births();
  must_publish ? ledger_.publish(number_, fates_.count_in_flight())
               : ledger_.offer(number_, fates_.count_in_flight());
  if (now.time_since_epoch() % std::chrono::seconds{1} == Nanos{0}) {
    buckets_.count_lately_used();
    ledger_.checkpoint(number_, now, fates_.totals);
  }
  ledger_.report(number_, now);
  if (setup_.is_offline()) pace_drain(now);
}

// One worker that rests holds all the others back.
void Worker::pace_drain(RunTime now) {
  constexpr uint64_t kFewReleases = 32;  // In a millisecond.
  const uint64_t releases = fates_.totals.releases.total;
  if (releases - std::exchange(releases_, releases) > kFewReleases || now <= births_.stop_time())
    lull_.put_off(now);
  if (number_ == 0 && lull_.is_time_to_rest(now)) std::this_thread::sleep_for(std::chrono::milliseconds{1});
}

}  // namespace skein
