#include "cluster/run/live_sky.hh"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/errors.hh"
#include "model/timeline/longest_wait.hh"

namespace skein {

LiveSky::LiveSky(const RunPlan& plan, const ShardLayout& layout, Engine& engine, OwnPart& part)
    : plan_(plan),
      layout_(layout),
      network_(layout.network),
      engine_(engine),
      part_(part),
      reader_(network_.scenario()),
      count_(static_cast<size_t>(std::ranges::count_if(network_.scenario().events, &Event::is_change))),
      placements_{{0, layout.placement.host_of_satellite}} {}

// The epoch is far enough ahead to be agreed on and built before a worker needs it. If that takes longer, the
// workers wait.
uint64_t LiveSky::hold(uint64_t not_before) {
  constexpr Nanos kToAgree = std::chrono::milliseconds{25};
  Timeline& timeline = engine_.timeline();
  const RunTime ready =
      std::max(engine_.progress(), RunTime{}) + kToAgree + timeline.rebuild_time() * 5 / 4 + kSettleAhead;
  return timeline.hold(std::max(not_before, network_.epoch_at(ready) + 1));
}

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

void LiveSky::append_loss(HostId host, uint64_t epoch) {
  if (const auto pending = placements_.lower_bound(epoch); pending != placements_.end()) {
    engine_.timeline().place_from(pending->first, std::prev(pending)->second);
    placements_.erase(pending, placements_.end());
  }
  const RunTime start = network_.epoch_start(epoch);
  engine_.take_down(host, start);
  records_.emplace_back(TakenDown{host, start});
  std::vector<std::string> satellites;
  for (uint32_t satellite = 0; satellite < network_.satellites(); ++satellite) {
    if (placement()[satellite] == host) satellites.push_back(network_.name(NodeId{satellite}));
  }
  if (satellites.empty()) return;
  const std::string& name = plan_.hosts[index_of(host)];
  spdlog::warn("run {}: routes avoid {}'s satellites from {:g} s", plan_.run, name,
               to_seconds(start.time_since_epoch()));
  add(reader_.read(take_down(name, satellites), start), epoch);
}

void LiveSky::move(const std::vector<HostId>& placement, uint64_t epoch) {
  const auto is_host = [&](HostId host) { return index_of(host) < plan_.hosts.size(); };
  if (placement.size() != network_.satellites() || !std::ranges::all_of(placement, is_host)) return;
  spdlog::info("run {}: planes will move at {:g} s", plan_.run,
               to_seconds(network_.epoch_start(epoch).time_since_epoch()));
  placements_[epoch] = placement;
  engine_.timeline().place_from(epoch, placement);
}

void LiveSky::record_moves(RunTime time) {
  for (; placements_.size() > 1; placements_.erase(placements_.begin())) {
    const std::vector<HostId>& before = placements_.begin()->second;
    const auto& [epoch, after] = *std::next(placements_.begin());
    if (network_.epoch_start(epoch) >= time) return;
    for (uint32_t first = 0, end = 0; first < after.size(); first = end) {
      while (end < after.size() && before[end] == before[first] && after[end] == after[first]) ++end;
      if (before[first] != after[first])
        part_.writer().append(
            Move{network_.epoch_start(epoch), NodeId{first}, end - first, before[first], after[first]});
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
  engine_.timeline().release(std::exchange(events_, {}));
  return records_.empty() ? 0 : part_.append_durably(std::exchange(records_, {}));
}

}  // namespace skein
