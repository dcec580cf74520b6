#pragma once

#include "model/scenario/user_settings.hh"
#include "model/users/tally.hh"
#include "model/users/tcp.hh"

namespace skein {

// A user's timers are whole milliseconds of run time. A run's 24 hours take 27 bits.
using Millis = uint32_t;
inline constexpr Millis kNoDeadline = UINT32_MAX;
inline Millis millis_from(RunTime time) {
  return static_cast<Millis>(
      std::min<uint64_t>((static_cast<uint64_t>(to_ns(time)) + 999'999) / 1'000'000, kNoDeadline));
}
inline RunTime time_at(Millis time) { return RunTime{std::chrono::milliseconds{time}}; }

// What a user asks of its connection: to send so many packets, and then to wait. It runs at the sender, where
// an object's last acknowledgement stands for the next request.
//
// Its draws follow from `key` and the object's number alone. So two runs with one seed have the same objects
// and the same pauses, however their networks differ.
class UserApplication {
 public:
  static constexpr Millis kSegment = Playback::kSegmentMs, kBuffer = 30'000;

  // When it first begins, if it may from `start`.
  Millis first_time(const UserSettings& users, uint64_t key, RunTime start) const;
  void begin(const UserSettings& users, uint64_t key, Millis now, tcp::TcpSender& sender, UserTally& tally);
  // What the object that is on its way leaves empty of its last packet.
  uint64_t padding(const UserSettings& users, uint64_t key) const;
  // Once all has come. Returns when it begins again.
  Millis finish(const UserSettings& users, uint64_t key, RunTime now, UserTally& tally);
  // Counts the time up to `now` for which a video has had nothing to play.
  void count_stall(Millis now, UserTally& tally);
  // kNoDeadline unless it is a video that has begun to play.
  Millis runs_dry() const { return runs_dry_; }
  // The next begin() makes a new connection, and asks again for the object that was on its way, if any.
  void lose_connection() { is_connected_ = false; }
  bool is_fetching() const { return is_fetching_; }

 private:
  uint64_t bytes(const UserSettings& users, uint64_t key) const;

  uint32_t objects_ = 0;  // That have come.
  Millis since_ = 0;      // When the last one began, or else ended.
  Millis runs_dry_ = kNoDeadline;
  uint32_t rung_ : 30 = 0;  // In UserSettings::rates_bps.
  bool is_fetching_ : 1 = false, is_connected_ : 1 = false;
};

// Log-normal, with the entry's mean.
uint64_t object_bytes(const UserSettings& users, uint64_t key, uint32_t object);
// Exponential. It comes before that object.
Nanos think_time(const UserSettings& users, uint64_t key, uint32_t object);

}  // namespace skein
