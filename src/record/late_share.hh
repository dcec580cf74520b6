#pragma once

#include <algorithm>
#include <utility>

#include "record/records.hh"

// The verdict's limits on lateness.
namespace skein {

// A run with a release that is later than this is not `usable`.
inline constexpr Nanos kUsableWithin = std::chrono::milliseconds{100};
// A handover notice that is sent later than this makes a run `late`.
inline constexpr Nanos kNoticeLateAfter = std::chrono::milliseconds{20};
// So does an application that begins later than this.
inline constexpr Nanos kStartLateAfter = std::chrono::milliseconds{250};
// An application's own timers and work may be put off by less than this on any busy machine.
inline constexpr Nanos kStallFeltAfter = std::chrono::milliseconds{20};

struct LateShare {
  uint64_t late = 0, total = 0;

  // A dropped packet counts only if it is late, so that a flood of drops cannot hide late deliveries.
  void add(const Ending& packet, bool is_late) {
    if (is_late) ++late;
    if (is_late || packet.fate == Fate::kDelivered) ++total;
  }
  LateShare& operator+=(LateShare more) { return *this = {late + more.late, total + more.total}; }
  LateShare since(LateShare before) const { return {late - before.late, total - before.total}; }

  // Over 0.1%.
  bool is_too_large() const { return late > total / 1000; }
  // Over 1%, and over three packets.
  bool is_too_large_for_a_pair() const { return late > 3 && late > total / 100; }
  double percent() const {
    return 100 * static_cast<double>(late) / static_cast<double>(std::max(late, total));
  }
};

inline bool is_in_order(const Totals& totals) {
  return totals.releases.out_of_order == 0 && totals.real_slipped == 0;
}

// A release that is both late and out of order counts twice.
inline LateShare late_releases(const Totals& totals) {
  return {totals.releases.late + totals.releases.out_of_order, totals.releases.total};
}
inline LateShare late_packets(const Totals& totals) {
  return {totals.real_late, totals.real.delivered + totals.real_late_drops};
}

// From and to.
using NodePair = std::pair<NodeId, NodeId>;

}  // namespace skein
