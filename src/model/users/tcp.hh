#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.hh"
#include "model/users/tcp_words.hh"

namespace skein::tcp {

// Windows are in packets. CUBIC follows RFC 9438, and Reno RFC 5681, with Linux's constants.
class TcpSender {
 public:
  using Control = UserSettings::Control;
  static constexpr uint32_t kEndless = UINT32_MAX;

  // What an acknowledgement told.
  struct News {
    bool is_progress = false;
    uint32_t confirmed = 0;  // Packets of the transfer.
    uint32_t lost = 0;
    Nanos round_trip{0};  // 0 unless it ended a measurement.
  };

  // Starts a transfer on a new connection. A SYN goes first, and alone.
  void connect(uint32_t packets);
  // Starts one on the same connection, which has been idle for so long.
  void resume(uint32_t packets, Nanos idle);

  bool is_done() const { return unconfirmed_ == 0; }
  bool may_send() const {
    return data_in_flight() < unconfirmed_ && (is_recovering_ ? may_send_in_recovery() : has_room());
  }
  // Returns the packet's word.
  uint32_t send(RunTime now);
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
  // Without further tries of the handshake, and the last connection's packets.
  uint32_t data_in_flight() const {
    return has_reduced_ ? in_flight() : std::min(in_flight(), next_ - first_after_reduction_);
  }
  bool has_room() const { return data_in_flight() + 1 <= window_; }
  bool may_send_in_recovery() const;
  uint32_t reordering_code() const;
  News end_handshake(News news, RunTime now, Control control);
  void measure(Nanos round_trip, Control control);
  void answer_congestion(uint32_t lost, uint32_t late, bool is_marked, Control control);
  void reduce(Control control);
  void follow_train(uint32_t packets, RunTime now);
  void grow(uint32_t packets, RunTime now, Control control);

  double window_ = 0;
  double reno_window_ = 0;  // What Reno would have. In recovery, the window before it.
  RunTime timed_at_{};
  // When the cubic curve is back at `peak_`. Until there is one, when a train of acknowledgements last grew.
  uint32_t plateau_ms_ = 0;
  float threshold_ = 0, threshold_before_ = 0, peak_ = 0;
  uint32_t round_trip_us_ = 0, least_round_trip_us_ = 0;  // 0 until the handshake is over.
  uint32_t unconfirmed_ = 0;
  uint32_t next_ = 0;
  uint32_t settled_ = 0, lost_ = 0;  // How many have come or are given up, and the latter alone.
  uint32_t timed_ = 0;
  uint32_t first_after_reduction_ = 0;  // Or of the connection.
  uint32_t missing_ : 24 = 0;           // Given up since then. They may only have been overtaken.
  // News that packets came after all can overtake the news that they were given up.
  uint32_t late_before_lost_ : 8 = 0;
  uint8_t late_ = 0;
  uint8_t expiries_ : 4 = 0;    // Since a round trip was last measured, as Karn's rule has it.
  uint8_t widenings_ : 4 = 0;   // Of the reordering window.
  uint8_t reductions_ : 4 = 0;  // Since the last of those.
  uint8_t singles_ : 2 = 0;     // Packets that were acknowledged alone, and have not yet grown the window.
  uint8_t released_ : 2 = 0;    // What the last acknowledgement lets a recovery send, if the window has room.
  bool must_widen_ : 1 = false;
  bool is_amid_pair_ : 1 = false;  // An odd number of packets have left since the last acknowledgement.
  bool is_timing_ : 1 = false, has_curve_ : 1 = false, must_say_reduced_ : 1 = false;
  bool has_reduced_ : 1 = false;    // For the packets that are still in flight.
  bool is_recovering_ : 1 = false;  // The window stands still meanwhile, unless the timer reduced it.
  bool may_undo_ : 1 = false;
};

}  // namespace skein::tcp
