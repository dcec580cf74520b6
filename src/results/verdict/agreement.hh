#pragma once

#include <map>
#include <string>
#include <vector>

#include "record/late_share.hh"
#include "record/run_records.hh"

// The limits on how far a run's real packets may be from its replay's. `skein replay` and the verdict of a
// loose run both use them.
namespace skein {

// How far a mean delay and a share of packets that is lost may be from the whole, exact model's.
inline constexpr Nanos kMostDelayOff = std::chrono::microseconds{500};
inline constexpr double kMostLossOff = 0.01;

// The model has delivered a packet that the receiver's own interface then refuses, or has no LAN for.
bool has_arrived(const Ending& packet);
bool has_same_fate(const Ending& a, const Ending& b);
// In all that the model decides.
bool is_same(const Ending& a, const Ending& b);

// Within three standard errors of the difference between two binomial counts, and at least three packets.
bool is_loss_within_sampling_error(uint64_t packets, uint64_t lost_in_one, uint64_t lost_in_other);

// How some real packets fared in a run, against its replay.
struct Agreement {
  void add(const Ending& recorded, const Ending& replayed);
  Agreement& operator+=(const Agreement& more);

  uint64_t packets = 0;
  uint64_t identical = 0;   // In all that the model decides.
  uint64_t other_fate = 0;  // Delivered in only one of the two.
  uint64_t lost_in_run = 0, lost_in_replay = 0;
  // The rest is of those delivered in both. `off` goes by the run's due time, and `late` by when the
  // application got the packet. Both count those over 1 ms from the replay's time, either way.
  uint64_t delivered = 0, off = 0, late = 0;
  Nanos most_off{0}, most_late{0};
};

struct Agreements {
  void add(const RunHeader& header, const Ending& recorded, const Ending& replayed);
  Agreements& operator+=(const Agreements& more);

  // A reason for each limit that fates or due times pass.
  std::vector<std::string> differences(const RunHeader& header) const;
  // The same for arrivals. A packet can be both due and released within the limit, and still be outside it by
  // the sum of the two.
  std::vector<std::string> lateness(const RunHeader& header) const;

  Agreement all;
  std::map<NodePair, Agreement> pairs;  // Of endpoints.
};

}  // namespace skein
