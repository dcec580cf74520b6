#pragma once

#include <cstdint>

#include "base/time.hh"
#include "model/scenario/user_settings.hh"
#include "model/traffic/identity.hh"

// TCP with no bytes and no scoreboard. Each transmission takes a new number, as in QUIC. An acknowledgement
// says how far the numbers have got and how many packets have come, so the difference is what SACK would show
// to be missing. All that the ends know of each other is in their packets' words:
//
//   data:             | number: 20 | unused: 9  | CWR | answer now | CE |
//   acknowledgement:  | next: 20   | packets that came: 10 | ECE   | 0  |
//
// So after over 1,024 packets whose acknowledgements were all lost, a sender takes the rest for lost too.
namespace skein::tcp {

inline constexpr int kNumberAt = 12, kCountAt = 2;
inline constexpr uint32_t kNumbers = 1 << 20, kCounts = 1 << 10;
inline constexpr uint32_t kAnswerNow = 2, kWindowReduced = 4, kEcho = 2;
// RFC 7323's largest window, in packets. There is no other limit.
inline constexpr uint32_t kLargestWindow = (1 << 30) / kPayloadBytes;
// A number that seems further ahead than this is behind.
inline constexpr uint32_t kFurthestAhead = (kLargestWindow + kNumbers) / 2;

class TcpReceiver {
 public:
  // Returns whether to acknowledge now. It needs no timer, since a sender says when it has no more to send.
  bool take(uint32_t word) {
    const uint32_t gap = ((word >> kNumberAt) - next_) % kNumbers;
    if (gap <= kFurthestAhead) next_ += gap + 1;
    ++count_;
    echoes_ = (word & Identity::kMarked) != 0 || (echoes_ && (word & kWindowReduced) == 0);
    owes_answer_ = !owes_answer_ && gap == 0 && (word & (kAnswerNow | Identity::kMarked)) == 0;
    return !owes_answer_;
  }
  uint32_t acknowledgement() const {
    return next_ << kNumberAt | count_ % kCounts << kCountAt | (echoes_ ? kEcho : 0);
  }

 private:
  uint32_t next_ = 0;
  uint16_t count_ = 0;
  bool owes_answer_ = false, echoes_ = false;
};

// Windows are in packets. CUBIC follows RFC 9438, and Reno RFC 5681, with Linux's constants.
class TcpSender {
 public:
  using Control = UserSettings::Control;
  static constexpr uint32_t kEndless = UINT32_MAX;

  // What an acknowledgement told.
  struct News {
    uint32_t confirmed = 0;  // Packets of the transfer.
    uint32_t lost = 0;
    Nanos round_trip{0};  // 0 unless it ended a measurement.
  };

  // Starts a transfer on a new connection. Its first packet goes alone, and stands for the handshake.
  void connect(uint32_t packets);
  // Starts one on the same connection, which has been idle for so long.
  void resume(uint32_t packets, Nanos idle);

  bool is_done() const { return unconfirmed_ == 0; }
  bool may_send() const { return in_flight() < unconfirmed_ && in_flight() + 1 <= window_; }
  // Returns the packet's word.
  uint32_t send(RunTime now) {
    if (!is_timing_) {
      is_timing_ = true;
      timed_ = next_;
      timed_at_ = now;
    }
    const uint32_t number = next_++;
    const bool is_last = in_flight() >= unconfirmed_ || window_ < kLeastWindowForPairs;
    const bool was_reduced = must_say_reduced_;
    must_say_reduced_ = false;
    return number << kNumberAt | (is_last ? kAnswerNow : 0) | (was_reduced ? kWindowReduced : 0);
  }
  News take(uint32_t acknowledgement, RunTime now, Control control);

  // The retransmission timeout, from the last news or expiry.
  Nanos patience() const;
  // The caller then sends one packet, whatever the window.
  void expire(Control control);

  double window() const { return window_; }
  uint32_t in_flight() const { return next_ - settled_; }

 private:
  static constexpr double kFirstWindow = 10, kLeastWindowForPairs = 4;

  bool is_past(uint32_t number) const { return static_cast<int32_t>(settled_ - number) > 0; }
  void measure(Nanos round_trip, Control control);
  void answer_congestion(int32_t lost, bool is_marked, Control control);
  void reduce(Control control);
  void grow(uint32_t packets, RunTime now, Control control);

  double window_ = 0;
  double reno_window_ = 0;  // What Reno would have. In recovery, the window before it.
  RunTime plateau_at_{};    // When the cubic curve is back at `peak_`.
  RunTime timed_at_{};
  float threshold_ = 0, peak_ = 0;
  uint32_t round_trip_us_ = 0, least_round_trip_us_ = 0;  // 0 until the handshake is over.
  uint32_t unconfirmed_ = 0;
  uint32_t next_ = 0, settled_ = 0;  // All before `settled_` have come, or are given up.
  uint32_t timed_ = 0;
  uint32_t first_after_reduction_ = 0;
  uint32_t missing_ = 0;  // Given up since then. They may only have been overtaken.
  uint16_t count_heard_ = 0;
  uint8_t expiries_ = 0;  // Since a round trip was last measured, as Karn's rule has it.
  bool is_timing_ : 1 = false, has_curve_ : 1 = false, must_say_reduced_ : 1 = false;
  bool has_reduced_ : 1 = false;    // For the packets that are still in flight.
  bool is_recovering_ : 1 = false;  // The window stands still meanwhile, unless the timer reduced it.
  bool may_undo_ : 1 = false;
};

}  // namespace skein::tcp
