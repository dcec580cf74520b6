#include "record/host_facts.hh"

#include <algorithm>
#include <set>
#include <utility>

#include "model/scenario/limits.hh"
#include "record/late_share.hh"
#include "record/overloaded.hh"

namespace skein {
namespace {

void absorb_checkpoint(HostFacts& facts, const Checkpoint& next) {
  const Totals& before = facts.latest.totals;
  const Totals& after = next.totals;
  const RunTime second = facts.latest.time;
  if (late_releases(after).since(late_releases(before)).is_too_large()) facts.late_releases.add(second);
  if (late_packets(after).since(late_packets(before)).is_too_large()) facts.late_packets.add(second);
  facts.latest = next;
}

bool has_stopped_by(const HostFacts& facts, RunTime time) {
  return std::ranges::any_of(facts.stops, [&](const Stop& stop) { return stop.time <= time; });
}

void absorb_epoch(HostFacts& facts, const AppliedEpoch& epoch) {
  if (epoch.is_after_end) return;
  ++facts.epochs_applied;
  if (facts.format < 7 || !has_stopped_by(facts, epoch.due)) {
    facts.handovers += epoch.handovers;
    facts.most_unplaced = std::max(facts.most_unplaced, epoch.unplaced);
    facts.cross_host_handovers += epoch.cross_host_handovers;
  }
  if (!epoch.late) return;
  ++facts.epochs_late;
  facts.late_epochs.add(epoch.due);
}

// Once the run is over, applications are being stopped, and nothing is promised of time.
bool is_due_after_end(const HostFacts& facts, const Notice& notice) {
  return notice.due >= facts.planned_end || has_stopped_by(facts, notice.due);
}

void absorb_notice(HostFacts& facts, const Notice& notice) {
  const auto add_to = [&](std::vector<EndpointId>& endpoints) {
    const auto place = std::ranges::lower_bound(endpoints, notice.endpoint);
    if (place == endpoints.end() || *place != notice.endpoint) endpoints.insert(place, notice.endpoint);
  };
  if (notice.audience.is_read) add_to(facts.notices_read);
  if (notice.audience.is_awaited) add_to(facts.notices_awaited);
  if (notice.missed || notice.sent - notice.due <= kNoticeLateAfter) return;
  if (facts.format >= 5 && is_due_after_end(facts, notice)) return;
  ++facts.notices_late;
  facts.late_notices.add(notice.due);
}

void absorb_answer(HostFacts& facts, const LoggedAnswer& answer) {
  if (!answer.is_last) ++facts.answers;
  if (!answer.is_late) return;
  ++facts.answers_late;
  facts.late_answers.add(answer.holds_from);
}

// Keeps each satellite's last move, which is enough to say where it is.
void absorb_move(std::vector<Move>& moves, const Move& move) {
  moves.push_back(move);
  if (moves.size() % HostFacts::kManyMoves != 0) return;
  std::set<uint32_t> seen;
  std::vector<Move> kept;
  for (; !moves.empty(); moves.pop_back()) {
    const Move& each = moves.back();
    bool is_in_run = false;
    for (uint32_t satellite = index_of(each.first) + std::min(each.count, kMaxRouters);
         satellite-- > index_of(each.first);) {
      const bool was_in_run = std::exchange(is_in_run, seen.insert(satellite).second);
      if (!is_in_run) continue;
      if (!was_in_run) kept.push_back({each.time, {}, 0, each.from, each.to});
      kept.back().first = NodeId{satellite};
      ++kept.back().count;
    }
  }
  moves.assign(kept.rbegin(), kept.rend());
}

void absorb_waits(HostFacts& facts, const Waits& second) {
  // A host that is catching up is busy throughout, but is soon done with its second.
  const bool is_full = facts.format < 10 ? second.is_full()
                                         : second.busiest_load * to_seconds(second.span) >=
                                               Waits::kFullLoad * to_seconds(second.time - facts.waits.time);
  facts.waits += second;
  if (is_full) facts.full.add(second.time - Nanos{1});
  if (second.behind > Nanos{0}) facts.late_waits += second.while_behind();
}

void absorb_usage(HostFacts& facts, const Usage& usage) {
  const Nanos clock_error = std::max(facts.usage.clock_error, usage.clock_error);
  facts.usage = usage;
  facts.usage.clock_error = clock_error;
}

void absorb_stall(HostFacts& facts, const HostStall& stall) {
  if (stall.is_brief()) return;
  if (facts.stalls.size() < HostFacts::kMostStalls) return facts.stalls.push_back(stall);
  facts.stalls.back().length = stall.end() - facts.stalls.back().time;
}

// A failure, or an exit that the run waits for, is recorded when it happens, and again with the rest at the
// end, when it may be excused.
void absorb_exit(HostFacts& facts, const AppExit& app) {
  std::erase_if(facts.apps, [&](const AppExit& known) {
    return known.endpoint == app.endpoint && known.name == app.name;
  });
  facts.apps.push_back(app);
}

}  // namespace

void Seconds::add(Range range) {
  ranges.push_back(range);
  std::sort(ranges.begin(), ranges.end(), [](Range a, Range b) { return a.first < b.first; });
  std::vector<Range> joined;
  for (const Range next : ranges) {
    if (joined.empty() || (next.first > uint64_t{joined.back().last} + 1 && joined.size() < kMaxRanges)) {
      joined.push_back(next);
    } else {
      joined.back().last = std::max(joined.back().last, next.last);
    }
  }
  ranges = std::move(joined);
}

void Seconds::add(const Seconds& other) {
  for (const Range range : other.ranges) add(range);
}

void Seconds::add(RunTime time) { add(Range{second_of(time), second_of(time)}); }

uint64_t Seconds::count() const { return count_shared_with(*this); }

uint64_t Seconds::count_shared_with(const Seconds& other) const {
  uint64_t count = 0;
  for (const Range a : ranges) {
    for (const Range b : other.ranges) {
      const uint32_t first = std::max(a.first, b.first), last = std::min(a.last, b.last);
      count += first <= last ? uint64_t{last} - first + 1 : 0;
    }
  }
  return count;
}

bool HostFacts::is_down_in_own_log() const {
  return std::ranges::count(taken_down, host, &TakenDown::host) > 0;
}

void HostFacts::absorb(const Record& record) {
  std::visit(Overloaded{[&](const PartStart& start) {
                          host = start.host;
                          format = start.format;
                        },
                        [&](const RunHeader& header) { planned_end = RunTime{header.duration}; },
                        [&](const Checkpoint& checkpoint) { absorb_checkpoint(*this, checkpoint); },
                        [&](const AppliedEpoch& epoch) { absorb_epoch(*this, epoch); },
                        [&](const Notice& notice) { absorb_notice(*this, notice); },
                        [&](const LoggedAnswer& answer) { absorb_answer(*this, answer); },
                        [&](const Waits& second) { absorb_waits(*this, second); },
                        [&](const Usage& next) { absorb_usage(*this, next); },
                        [&](const Platform& next) { platform = next; },
                        [&](const PeerLoss& loss) { losses.push_back(loss); },
                        [&](const Move& move) { absorb_move(moves, move); },
                        [&](const Takeover& takeover) { takeovers.push_back(takeover); },
                        [&](const TakenDown& taken) { taken_down.push_back(taken); },
                        [&](const Outvoted& more) { outvoted |= more.hosts; },
                        [&](const HostStall& stall) { absorb_stall(*this, stall); },
                        [&](const Stop& stop) { stops.push_back(stop); },
                        [&](const AppExit& app) { absorb_exit(*this, app); },
                        [&](const NotStored& fault) { not_stored.push_back(fault); },
                        [&](const Doubt& doubt) { doubts.push_back(doubt); },
                        [&](const LostRecords& lost) { lost_records = lost.count; },
                        [&](const PartEnd& mark) {
                          ended = true;
                          end = mark.time;
                        },
                        [](const auto&) {}},
             record);
}

}  // namespace skein
