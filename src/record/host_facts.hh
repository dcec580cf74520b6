#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "record/run_records.hh"

namespace skein {

constexpr uint32_t second_of(RunTime time) {
  return time < RunTime{} ? 0 : static_cast<uint32_t>(to_ns(time) / std::nano::den);
}

// A set of whole seconds of run time, as ranges. Past kMaxRanges, the last range grows to cover new seconds.
struct Seconds {
  static constexpr size_t kMaxRanges = 64;
  struct Range {
    uint32_t first = 0, last = 0;
  };
  std::vector<Range> ranges;

  void add(Range range);
  void add(const Seconds& other);
  void add(RunTime time);
  uint64_t count() const;
  uint64_t count_shared_with(const Seconds& other) const;
};

// All that the summary needs from one host's records, in a few kilobytes.
struct HostFacts {
  static constexpr size_t kMostStalls = 64, kManyMoves = 20'000;

  HostId host{};
  Checkpoint latest;
  Usage usage;
  Platform platform;
  std::vector<PeerLoss> losses;
  std::vector<Stop> stops;
  std::vector<AppExit> apps;
  std::vector<NotStored> not_stored;
  std::vector<Doubt> doubts;
  uint64_t lost_records = 0;
  uint64_t epochs_applied = 0, epochs_late = 0, handovers = 0, cross_host_handovers = 0, most_unplaced = 0;
  // Seconds in which over 0.1% of releases or of real packets were late, or an epoch or a notice was.
  Seconds late_releases, late_packets, late_epochs, late_notices;
  uint64_t notices_late = 0;
  // Ascending. The endpoints of which some notice had that Notice::Audience.
  std::vector<EndpointId> notices_read, notices_awaited;
  uint64_t answers = 0, answers_late = 0;  // Of the controller.
  Seconds late_answers;
  Waits waits;       // Summed over the run.
  Waits late_waits;  // The share of them that was spent behind the clock, over the seconds that had any.
  Seconds full;      // That needed nearly a second of work from its busiest thread.
  std::vector<Move> moves;  // At each multiple of kManyMoves, only every satellite's last stays.
  std::vector<Takeover> takeovers;
  std::vector<TakenDown> taken_down;
  HostSet outvoted = 0;
  std::vector<HostStall> stalls;  // Past kMostStalls, the last grows to cover new ones.
  bool ended = false;
  RunTime end{};
  // Only for absorb(), and not stored.
  uint32_t format = kPartFormat;
  RunTime planned_end = kNever;

  void absorb(const Record& record);
  bool is_down_in_own_log() const;
};

}  // namespace skein
