#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/time.hh"

namespace skein {

// What some users of one traffic entry did in some span of time. All of it is sums of whole numbers, so
// tallies may be added in any order.
struct UserTally {
  // Of packets of data. `found_lost` are those that their senders took for lost.
  uint64_t sent = 0, received = 0, marked = 0, found_lost = 0;
  uint64_t confirmed_bytes = 0;  // Of payload, each counted once.
  uint64_t timeouts = 0;
  uint64_t round_trips = 0, round_trips_us = 0;
  // Web objects, or segments of video.
  uint64_t objects_begun = 0, objects = 0, objects_us = 0;
  uint64_t video_kbps = 0;  // Summed over the segments that have come.
  uint64_t stalls = 0, stalls_ms = 0;
  // Objects by the time that they took, from the bin `first_bin`. A bin is at most 3% wide.
  uint32_t first_bin = 0;
  std::vector<uint64_t> bins;

  static constexpr std::array kSums{
      &UserTally::sent,        &UserTally::received,        &UserTally::marked,
      &UserTally::found_lost,  &UserTally::confirmed_bytes, &UserTally::timeouts,
      &UserTally::round_trips, &UserTally::round_trips_us,  &UserTally::objects_begun,
      &UserTally::objects,     &UserTally::objects_us,      &UserTally::video_kbps,
      &UserTally::stalls,      &UserTally::stalls_ms};

  void add_object(Nanos time);
  // The middle of the bin that holds that share of the objects. Empty if there are none.
  std::optional<Nanos> object_time(double quantile) const;

  UserTally& operator+=(const UserTally& other);
  bool operator==(const UserTally&) const = default;
};

// A viewer has got a segment, and has something to play until that millisecond. So if its host is lost, the
// records still show when it began to stall.
struct Playback {
  static constexpr uint32_t kClosed = UINT32_MAX;  // Its entry has stopped, and all its stalls are counted.
  static constexpr uint32_t kSegmentMs = 4'000;

  uint32_t connection = 0, runs_dry_ms = 0;
};

}  // namespace skein
