#include "model/timeline/timeline.hh"

#include <malloc.h>

#include <bit>

#include "base/courtesy.hh"
#include "base/errors.hh"
#include "base/thread_failures.hh"
#include "model/timeline/timeline_state.hh"

namespace skein {
namespace {

using Clock = std::chrono::steady_clock;

constexpr const char* kBuilderName = "skein-linkstate";
// Cursors make no system call when they move, so the builder looks at them this often.
constexpr auto kPollInterval = std::chrono::milliseconds{5};
// Room for cursors to drift apart: more than a minute, at the shortest epoch.
constexpr uint64_t kSpareEpochs = 65'536;

// Times work as it will be during the run, when the builder has only its own threads.
Clock::time_point work_clock(EpochBuilder& builder) { return Clock::now() + builder.slots().time_saved(); }

}  // namespace

Timeline::State::State(const Network& of, const TimelineOptions& options)
    : network(of),
      ahead(epochs_ahead(of, options.ahead)),
      keeps_time(options.keeps_time),
      ring(std::bit_ceil(ahead.links + kSpareEpochs)),
      events(of, options.first_orders) {
  placements = options.moves;
  for (const auto& [epoch, host_of] : placements) events.add_empty_change(epoch);
  held_from = options.held_from.value_or(EpochGate::kOpen);
  move_gate();
}

void Timeline::State::run(TimelineOptions options) {
  std::optional<EpochBuilder> builder;
  try {
    constexpr double kWorthAThreadS = 0.005;
    const unsigned start_threads = setup_threads(std::min<size_t>(
        options.start_threads, static_cast<size_t>(slot_cpu_seconds(network) / kWorthAThreadS)));
    name_and_pin_thread(kBuilderName, start_threads > options.threads ? Cores{} : options.cores);
    ::malloc_trim(0);  // What the set-up has freed on other threads would stay unused.
    builder.emplace(network, BuildOptions{.threads = options.threads,
                                          .start_threads = start_threads,
                                          .host_of_satellite = std::move(options.host_of_satellite),
                                          .assign_workers = std::move(options.assign_workers),
                                          .choose_whole_flows = std::move(options.choose_whole_flows),
                                          .route_share = std::move(options.route_share),
                                          .routes_on_request = true});
    builder->resume(first_version, 0, nullptr);
    builder->steer(std::move(options.first_rows));
    build_next(*builder);
    // Before it allocates a route table, since that may be what does not fit in memory.
    check_timeline_fits(network, ahead, size_of(network, *epochs.front()->slot));
    {
      const std::lock_guard lock{mutex};
      built = 1;
    }
    published.notify_all();
    keep_ahead(*builder, options);
  } catch (const std::exception&) {
    note_failure(std::current_exception());
    std::unique_lock lock{mutex};
    failure = std::current_exception();
    published.notify_all();
    needed.wait(lock, [&] { return stopping || built == 0; });  // What it has built stays in use.
  }
}

void Timeline::State::keep_ahead(EpochBuilder& builder, const TimelineOptions& options) {
  std::unique_lock lock{mutex};
  Clock::time_point last_idle = Clock::time_point::min();
  while (!stopping) {
    retire(builder);
    if (is_change_due()) apply_change(builder, lock);
    count_tables(builder);
    if (!is_ready && (has_enough_tables || routed >= lead(Needs::kRoutes, 0)) &&
        built >= lead(Needs::kLinks, 0)) {
      name_and_pin_thread(kBuilderName, options.cores);
      builder.slots().end_start();
      is_ready = true;
      set_early();
      published.notify_all();
    }
    if (is_ready && (version > 0 || has_enough_tables)) widen(builder, options.spare_cores);
    const bool is_idle = is_ahead(0);
    if (is_idle) last_idle = Clock::now();
    if (is_idle || (is_ahead(1) && Clock::now() < last_idle + options.stagger)) {
      needed.wait_for(lock, kPollInterval);
      continue;
    }
    const bool must_route = routed < std::min(built.load(), target(Needs::kRoutes, 0));
    lock.unlock();
    {
      std::optional<Courtesy> courtesy;
      if (options.shares_cores && is_ready) courtesy.emplace();
      must_route ? route_next(builder) : build_next(builder);
    }
    lock.lock();
    built.store(built + (must_route ? 0 : 1), std::memory_order_release);
    routed.store(std::min(built.load(), network.epoch_at(routed_until)), std::memory_order_release);
    published.notify_all();
  }
}

void Timeline::State::route_next(EpochBuilder& builder) {
  const Clock::time_point start = work_clock(builder);
  const uint64_t first = network.epoch_at(routed_until);
  routed_until = builder.slots().route_next();
  if (steering_began && first >= last_change)
    steering_time = Clock::now() - *std::exchange(steering_began, std::nullopt);
  if (routes_time.note(network.calendar().stretch_end(first), work_clock(builder) - start)) set_early();
}

// In real time, the routes that are ready must last while a whole slot is built.
void Timeline::State::count_tables(EpochBuilder& builder) {
  const RunTime settled = network.epoch_start(gate.settled());
  has_enough_tables =
      builder.slots().has_enough_tables_after(settled) &&
      (!keeps_time || routed_until >= settled + (links_time.load() + routes_time.load()) * 5 / 4);
}

// No plan can foresee changes, and each epoch may bring one that touches a whole slot's worth. Until a whole
// slot has been timed with them, each new thread counts as half of one.
void Timeline::State::widen(EpochBuilder& builder, unsigned most) {
  const unsigned before = builder.slots().threads();
  const int64_t wanted =
      1 + before * (links_time.load() + routes_time.load()) / network.scenario().time.epoch;
  builder.slots().widen(static_cast<unsigned>(std::min<int64_t>(most, wanted)));
  if (builder.slots().threads() == before) return;
  for (WholeSlotTime* time : {&links_time, &routes_time})
    time->scale(2.0 * before / (before + builder.slots().threads()));
  set_early();
}

// During the run the builder shares its cores with records and applications, whose load the last slot may not
// have met.
void Timeline::State::set_early() {
  constexpr int kSlowerWhenShared = 2;
  early = epochs_early(network, ahead, size_of(network, *epochs.back()->slot),
                       (links_time.load() + routes_time.load()) * (is_ready ? kSlowerWhenShared : 1));
}

void Timeline::State::build_next(EpochBuilder& builder) {
  const Clock::time_point start = work_clock(builder);
  if (spares.empty()) spares.push_back(std::make_unique<Epoch>());
  Epoch& epoch = *epochs.emplace_back(std::move(spares.back()));
  spares.pop_back();
  builder.build_next(epoch);
  place_of(built).store(&epoch, std::memory_order_release);
  links_time.note(network.calendar().stretch_end(built), work_clock(builder) - start);
}

// A change from the scenario's own list is applied about as late as a live one could be, so that a rerun's
// notices come no earlier than the run's did. While changes come thick and fast, each waits for others that
// may join its epoch, since every one that is applied builds a slot.
bool Timeline::State::is_change_due() const {
  constexpr Nanos kMargin = std::chrono::milliseconds{50};
  const std::optional<uint64_t> epoch = events.next_change();
  if (!epoch || *epoch > held_from || *epoch >= awaited_from || *epoch > built) return false;
  constexpr int kSlowerWithWeights = 8;
  Nanos rebuild = links_time.load() + routes_time.load();
  if (steerings.contains(*epoch))
    rebuild = std::max(rebuild, steering_time.value_or(kSlowerWithWeights * rebuild));
  const bool is_crowded = version > 0 && *epoch <= last_change + epochs_for_a_change();
  const Nanos lead =
      is_crowded ? std::max(kMargin, rebuild * 5 / 4 - network.scenario().time.epoch) : kMargin + 2 * rebuild;
  return network.epoch_start(*epoch) <= network.epoch_start(gate.settled() + 1) + lead;
}

void Timeline::State::apply_change(EpochBuilder& builder, std::unique_lock<std::mutex>& lock) {
  const uint64_t first = last_change = *events.next_change();
  const RunTime start = network.epoch_start(first);
  SkyVersion old = events.version();
  const std::vector<PlannedEvent> added = events.take_next();
  const auto placement = placements.extract(first);
  std::vector<FetchRouteRows> rows;
  while (!steerings.empty() && steerings.begin()->first == first)
    rows.push_back(std::move(steerings.extract(steerings.begin()).mapped()));
  if (!rows.empty()) steering_began = Clock::now();
  is_changing = true;
  lock.unlock();
  if (placement) builder.slots().place_next(std::move(placement.mapped()));
  events.apply(first, added);
  const std::shared_ptr<const Slot> before = epochs[first - 1 - oldest]->slot;
  builder.resume(events.version(), first, before);
  for (const FetchRouteRows& fetch : std::exchange(rows, {})) builder.steer(fetch());
  lock.lock();

  std::deque<std::unique_ptr<Epoch>> displaced;
  for (; oldest + epochs.size() > first; epochs.pop_back()) displaced.push_front(std::move(epochs.back()));
  side_epochs.end_version(std::move(old), first, before, std::move(displaced));
  before->cut_at.store(start, std::memory_order_release);
  routed_until = std::min(routed_until, start);
  routed = std::min(routed.load(), first);
  built = first;
  version = events.version().number;
  is_changing = false;
  move_gate();
}

uint64_t Timeline::State::move_gate() {
  const uint64_t first =
      std::min(held_from, is_changing ? last_change : events.next_change().value_or(EpochGate::kOpen));
  const uint64_t limit = gate.stop_at(std::min(first, awaited_from));
  published.notify_all();
  return limit;
}

void Timeline::State::retire(EpochBuilder& builder) {
  if (cursors.empty()) return;
  // A change starts from the epoch before its own.
  uint64_t held = std::min(routed.load(), std::max<uint64_t>(gate.settled(), 1) - 1);
  uint64_t routes_held = UINT64_MAX;
  for (const EpochCursor* cursor : cursors) {
    const uint64_t epoch = cursor->held_.load(std::memory_order_acquire);
    held = std::min(held, epoch);
    if (cursor->needs_ == Needs::kRoutes) routes_held = std::min(routes_held, epoch);
  }
  oldest_routed =
      std::max(oldest_routed,
               routes_held == UINT64_MAX ? held : std::min({routes_held, routed.load(), gate.settled()}));
  builder.slots().drop_routes_until(network.epoch_start(oldest_routed));
  for (; oldest < held; ++oldest, epochs.pop_front()) {
    epochs.front()->slot.reset();
    spares.push_back(std::move(epochs.front()));
  }
  side_epochs.forget_until(oldest);
}

bool Timeline::State::is_ahead(uint64_t slack) const {
  return built >= target(Needs::kLinks, slack) &&
         routed >= std::min(built.load(), target(Needs::kRoutes, slack));
}

// Few queues are ever as long as they may be. So with no clock, links past the run's end wait to be asked
// for, and no slot there is begun early.
uint64_t Timeline::State::lead(Needs needs, uint64_t from) const {
  if (keeps_time) return (needs == Needs::kRoutes ? ahead.routes : ahead.links) + early;
  const uint64_t end = network.epoch_at(RunTime{network.scenario().duration}),
                 left = end - std::min(end, from);
  const uint64_t routes = std::clamp(left, ahead.routes, ahead.routes + early);
  return needs == Needs::kRoutes ? routes
                                 : std::min(ahead.links + routes - ahead.routes, ahead.routes + left);
}

// `slack` epochs come off the usual lead, but not off what a cursor has asked for. Cursors that follow the
// clock draw the builder only so far past the workers, who keep all that lies between.
uint64_t Timeline::State::target(Needs needs, uint64_t slack) const {
  const bool is_for_links = needs == Needs::kLinks;
  const uint64_t most = !is_for_links && has_enough_tables ? routed.load() : UINT64_MAX;
  uint64_t wanted = std::min(lead(needs, 0) - slack, most), awaited = 0;
  std::optional<uint64_t> workers;
  for (const EpochCursor* cursor : cursors) {
    const uint64_t held = cursor->held_;
    if (cursor->needs_ == Needs::kRoutes) workers = std::max(workers.value_or(0), held);
    wanted = std::max(wanted, std::min(held + lead(needs, held) - slack, most));
    if (is_for_links) awaited = std::max(awaited, cursor->links_awaited_.load());
    if (!is_for_links && cursor->needs_ != needs) continue;
    wanted = std::max(wanted, cursor->wanted_.load());
    awaited = std::max(awaited, cursor->awaited_.load());
  }
  if (workers)
    wanted = std::min(
        wanted, *workers + early +
                    (is_for_links ? ahead.links + network.epoch_at(RunTime{kLongestLag}) : ahead.routes));
  return std::min(std::max(wanted, awaited), oldest + ring.size());
}

Timeline::Timeline(const Network& network, TimelineOptions options) {
  state_ = std::make_unique<State>(network, options);
  state_->thread = std::jthread{&State::run, state_.get(), std::move(options)};
  state_->wait_until([&] { return state_->built > 0; });
}

Timeline::~Timeline() {
  const std::lock_guard lock{state_->mutex};
  state_->stopping = true;
  state_->needed.notify_one();
}

void Timeline::wait_until_ready() {
  State& state = *state_;
  state.wait_until([&] { return state.is_ready; });
}

Nanos Timeline::rebuild_time() const { return state_->links_time.load() + state_->routes_time.load(); }

RunTime Timeline::last_departure() const {
  const std::lock_guard lock{state_->mutex};
  TickTime last{};
  for (const EpochCursor* cursor : state_->cursors) last = std::max(last, cursor->last_departure_.load());
  return from_ticks(last);
}

uint64_t Timeline::hold(uint64_t epoch) {
  State& state = *state_;
  const std::lock_guard lock{state.mutex};
  if (state.keeps_time) epoch = state.live_changes.next(epoch, state.epochs_for_a_change());
  state.held_from = std::max(epoch, state.last_change);
  return state.held_from = std::max(state.held_from, state.move_gate());
}

void Timeline::place_from(uint64_t epoch, std::vector<HostId> host_of) {
  State& state = *state_;
  const std::lock_guard lock{state.mutex};
  ensure(epoch >= state.held_from, "satellites move in no settled epoch");
  ensure(host_of.size() == state.network.satellites(), "a placement has every satellite");
  state.placements[epoch] = std::move(host_of);
  state.events.add_empty_change(epoch);
}

void Timeline::await(std::optional<uint64_t> epoch) {
  State& state = *state_;
  const std::lock_guard lock{state.mutex};
  state.awaited_from = epoch.value_or(EpochGate::kOpen);
  state.move_gate();
  state.needed.notify_one();
}

void Timeline::steer_from(uint64_t epoch, FetchRouteRows rows) {
  State& state = *state_;
  const std::lock_guard lock{state.mutex};
  ensure(epoch >= state.held_from && epoch > 0, "routes change in no settled epoch");
  state.steerings.emplace(epoch, std::move(rows));
  state.events.add_empty_change(epoch);
}

void Timeline::order_from(uint64_t epoch, SkyOrders orders, uint64_t epochs_early) {
  State& state = *state_;
  const std::lock_guard lock{state.mutex};
  const uint64_t known = epoch - epochs_early;
  ensure(known >= state.held_from, "orders touch no settled epoch");
  state.events.add_orders(known, epoch, std::move(orders));
}

void Timeline::release(std::vector<Event> events) {
  State& state = *state_;
  const std::lock_guard lock{state.mutex};
  if (!events.empty())
    state.live_changes.note(state.network.epoch_at(events.front().known), state.epochs_for_a_change());
  for (Event& event : events) {
    ensure(event.known >= state.network.epoch_start(state.held_from), "a change touches no settled epoch");
    state.events.add(std::move(event));
  }
  state.held_from = EpochGate::kOpen;
  state.move_gate();
  state.needed.notify_one();
}

}  // namespace skein
