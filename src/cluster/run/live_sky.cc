#include "cluster/run/live_sky.hh"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/errors.hh"
#include "model/timeline/longest_wait.hh"

namespace skein {
namespace {

// No lag that comes later than this after a takeover is put down to it.
constexpr Nanos kToSettle = std::chrono::seconds{1};
// A lost host's satellites go down and come back within this, however long slots take to build.
constexpr Nanos kLongestToReturn = std::chrono::milliseconds{700};

}  // namespace

LiveSky::LiveSky(const RunPlan& plan, const ShardLayout& layout, HostId self, const RunClock& clock,
                 Engine& engine, OwnPart& part)
    : plan_(plan),
      layout_(layout),
      network_(layout.network),
      self_(self),
      clock_(clock),
      engine_(engine),
      part_(part),
      reader_(network_.scenario()),
      count_(static_cast<size_t>(std::ranges::count_if(network_.scenario().events, &Event::is_change)) +
             network_.scenario().birth_gaps.size()),
      owners_(layout.placement),
      heard_until_(plan.hosts.size(), kNever),
      back_at_(plan.hosts.size(), kNever) {}

RunTime LiveSky::drawn_once_agreed() const {
  constexpr Nanos kToAgree = std::chrono::milliseconds{25};
  return std::max(engine_.workers_progress(), RunTime{}) + kToAgree + kSettleAhead;
}

// The epoch is far enough ahead to be agreed on and built before a worker needs it. If that takes longer, the
// workers wait.
uint64_t LiveSky::hold(uint64_t not_before) {
  Timeline& timeline = engine_.timeline();
  Nanos to_build = timeline.rebuild_time() * 5 / 4;
  if ((lost_ & ~taken_down_) != 0) to_build = std::min(to_build, kLongestToReturn / 2);
  return timeline.hold(std::max(not_before, network_.epoch_at(drawn_once_agreed() + to_build) + 1));
}

uint64_t LiveSky::hold_births() { return network_.epoch_at(engine_.birth_gaps().hold(drawn_once_agreed())); }

bool LiveSky::is_before_grace_ends(uint64_t epoch) const {
  return network_.epoch_start(epoch) < layout_.end + (plan_.offline ? Nanos{0} : network_.scenario().grace);
}

// Progress is read first. A downlink that is being handed off books its packets a little after they came.
SeenQueues LiveSky::seen_queues() const {
  const RunTime booked = std::max(engine_.progress(), RunTime{kSettleAhead}) - kSettleAhead;
  return {booked, engine_.timeline().last_departure()};
}

// Room is left for every host's loss.
RunTime LiveSky::append(const ChangeRequest& request, uint64_t epoch, SeenQueues queues) {
  constexpr size_t kMostAreas = 250;  // Each is kept to the run's end.
  if (count_ + kMaxHosts >= kMaxChanges) throw InputError("the run's log of changes is full");
  Change change = reader_.read(request, network_.epoch_start(epoch), queues);
  for (const Event& event : change.events) {
    if (event.at >= layout_.end) {
      if (change.is_put_off) throw TooLate();
      throw InputError(fmt::format("at: the run is over by then; it lasts {:g} s",
                                   to_seconds(layout_.end.time_since_epoch())));
    }
    check_change(network_, outages_, event);
    if (!event.area || std::ranges::count(areas_, *event.area) > 0) continue;
    if (areas_.size() == kMostAreas)
      throw InputError(fmt::format("changes may name {} different groups and regions", kMostAreas));
    areas_.push_back(*event.area);
  }
  return add(std::move(change), epoch);
}

// In thousandths of a thread. A host with no satellites was too slow for any, or too near its neighbours.
uint32_t LiveSky::spare_time() const {
  if (std::ranges::count(placement(), self_) == 0) return 0;
  return static_cast<uint32_t>(1000 * layout_.threads.threads() * std::clamp(1 - load_, 0.01, 1.0));
}

// The others can be no more than a lookahead ahead of the hindmost.
void LiveSky::note_loss(HostId peer) {
  expect_loss(only(peer));
  RunTime& heard = heard_until_[index_of(peer)];
  heard = std::min(heard, std::max(RunTime{}, engine_.peer_port().peers_progress()));
  note_pace();
  allowance_.open_until(clock_.now() + kToSettle);
}

void LiveSky::note_pace() { allowance_.look(clock_.now(), engine_.progress()); }

// Two slots must be built first. If that takes too long, the workers wait for the second.
uint64_t LiveSky::first_return() const {
  return network_.epoch_at(drawn_once_agreed() +
                           std::min(engine_.timeline().rebuild_time() * 5 / 2, kLongestToReturn)) +
         1;
}

// A `down` empties the satellites' queues, on their new hosts and in a replay alike.
void LiveSky::append_loss(HostId host, uint64_t epoch, uint64_t back, std::span<const double> spare) {
  const RunTime start = network_.epoch_start(epoch);
  const RunTime end = back_at_[index_of(host)] = spare.empty() ? kNever : network_.epoch_start(back);
  allowance_.open_until(std::max(clock_.now(), network_.epoch_start(back)) + kToSettle);
  engine_.take_down(host, start, end);
  taken_down_ |= only(host);
  records_.emplace_back(TakenDown{host, start});
  std::vector<std::string> satellites;
  for (const NodeId satellite : owners_.lose(host, epoch, spare))
    satellites.push_back(network_.name(satellite));
  if (owners_.latest_epoch() == epoch) place_from(epoch);
  if (satellites.empty()) return;
  const std::string& name = plan_.hosts[index_of(host)];
  spdlog::warn("run {}: routes avoid {}'s satellites from {:g} s{}", plan_.run, name,
               to_seconds(start.time_since_epoch()),
               spare.empty() ? ""
                             : fmt::format(", and other hosts run them from {:g} s",
                                           to_seconds(end.time_since_epoch())));
  add(reader_.read(take_down(name, satellites, end), start), epoch);
}

// Even epochs with no births take some time, in which the clock goes on. A lead makes up for a loss instead.
uint64_t LiveSky::end_of_arrears() const {
  const Scenario& scenario = network_.scenario();
  if (plan_.offline || scenario.traffic.empty() || scenario.background.has_lead()) return 0;
  const RunTime now = clock_.now();
  const Nanos behind = now - engine_.progress(), to_catch_up = behind / 5;
  if (behind < SkipAllowance::kSoonMadeUp || now + to_catch_up <= skipped_until_) return 0;
  const RunTime first = network_.epoch_start(network_.epoch_at(drawn_once_agreed()) + 1);
  const RunTime wanted = std::min(first + behind + to_catch_up, layout_.end),
                from = std::max(first, skipped_until_);
  const uint64_t end =
      std::min(network_.epoch_at(wanted - Nanos{1}) + 1, network_.epoch_at(from + allowance_.left()));
  return network_.epoch_start(end) > from ? end : 0;
}

void LiveSky::skip_births(uint64_t first, uint64_t until, uint64_t epoch) {
  const BirthGap gap{network_.epoch_start(first), network_.epoch_start(until)};
  if (gap.until <= skipped_until_ || count_ + kMaxHosts >= kMaxChanges) return;
  ++count_;
  allowance_.spend(gap.until - std::max(gap.from, skipped_until_));
  skipped_until_ = gap.until;
  spdlog::warn("run {}: to catch up, no synthetic packet is born from {:g} s to {:g} s", plan_.run,
               to_seconds(gap.from.time_since_epoch()), to_seconds(gap.until.time_since_epoch()));
  engine_.birth_gaps().add(gap, taken_down_);
  records_.emplace_back(AppliedChange{EpochId{static_cast<uint32_t>(epoch)}, change_text_of(gap)});
}

void LiveSky::move(const std::vector<HostId>& placement, uint64_t epoch) {
  const auto is_host = [&](HostId host) { return index_of(host) < plan_.hosts.size(); };
  if (placement.size() != network_.satellites() || !std::ranges::all_of(placement, is_host)) return;
  spdlog::info("run {}: planes will move at {:g} s", plan_.run,
               to_seconds(network_.epoch_start(epoch).time_since_epoch()));
  owners_.move(epoch, placement);
  place_from(epoch);
}

// With slack the answer depends on the cut, so a replay needs it.
void LiveSky::place_from(uint64_t epoch) {
  engine_.timeline().place_from(epoch, placement());
  if (!network_.scenario().background.has_slack()) return;
  records_.emplace_back(AppliedChange{EpochId{static_cast<uint32_t>(epoch)},
                                      table_text_of({network_.epoch_start(epoch), placement()})});
}

void LiveSky::steer(const LoggedAnswer& answer, uint64_t epoch) {
  if (std::optional<LoggedAnswer> entry = answers_.take(answer, epoch, reader_))
    records_.emplace_back(std::move(*entry));
}

void LiveSky::record_moves(RunTime time) {
  if (time <= RunTime{}) return;
  for (const Owners::Step& step : owners_.take_steps(network_.epoch_at(time - Nanos{1}))) {
    const Move move{network_.epoch_start(step.epoch), step.first, step.count, step.from, step.to};
    if (step.is_takeover) {
      part_.writer().append(Takeover{move, std::min(move.time, heard_until_[index_of(step.from)]),
                                     back_at_[index_of(step.from)]});
    } else {
      part_.writer().append(move);
    }
  }
}

Nanos LiveSky::longest_hop() {
  if (!longest_hop_) longest_hop_ = skein::longest_hop(network_, made_);
  return *longest_hop_;
}

RunTime LiveSky::add(Change change, uint64_t epoch) {
  ++count_;
  reader_.note(change);
  records_.emplace_back(AppliedChange{EpochId{static_cast<uint32_t>(epoch)}, std::move(change.text)});
  for (const Event& event : change.events) (event.down ? outages_ : made_).push_back(event);
  longest_hop_.reset();
  events_.insert(events_.end(), change.events.begin(), change.events.end());
  return network_.epoch_start(plan_event(network_, change.events.front()).first_epoch);
}

uint64_t LiveSky::release() {
  engine_.birth_gaps().release();
  engine_.timeline().release(std::exchange(events_, {}));
  return records_.empty() ? 0 : part_.append_durably(std::exchange(records_, {}));
}

}  // namespace skein
