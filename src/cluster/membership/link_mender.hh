#pragma once

#include <optional>

#include "base/host_set.hh"
#include "base/host_timeout.hh"

namespace skein {

// Decides when to call one peer afresh, and by way of which host. It does no I/O, and every time is the
// host's own.
//
// Heartbeats alone cannot tell a short outage from a long one: TCP doubles its wait after each failed
// retransmission, so an outage of 1.6 s silences a connection for 3.2 s. A peer whose heartbeats are overdue
// is therefore probed with new connections, which have no such history. Once it answers, the streams move
// to new sockets too. If it answers only by way of a third host, they go that way until the link is back.
class LinkMender {
 public:
  // Each is the host to dial: the peer itself, or one that passes the call on.
  struct Calls {
    std::optional<HostId> probe, relayed_probe, renewal;
  };

  // Only the end that dialled the streams moves them.
  LinkMender(HostId peer, bool is_dialer, HostTimeout timeout)
      : peer_(peer), is_dialer_(is_dialer), timeout_(timeout), relay_(peer), tried_(peer) {}

  void hear_probe(HostId way, Nanos answered);
  // All the streams have moved.
  void hear_renewal(HostId way, Nanos now);
  // The host that passed on one of the streams has dropped it.
  void hear_of_stranded_stream() { needs_renewal_ = true; }
  // Call these at each tick while they hold. A stream passes nothing, by either end's account.
  void hear_of_stuck_stream(Nanos now);
  // A stream was reset at this end, so the peer may have died.
  void hear_of_reset(Nanos now) { reset_ = now; }

  // `heartbeat` is when the latest round trip began. `relays` are in touch with both ends.
  Calls tick(Nanos now, Nanos heartbeat, HostSet relays);

  // Whether some stream may be going through a third host. Only the dialer knows.
  bool is_relayed() const { return is_relayed_; }

 private:
  static constexpr Nanos kLongAgo = Nanos::min() / 2;

  bool is_renewal_overdue(Nanos now) const;
  std::optional<HostId> way_to_renew(Nanos now, Nanos heartbeat);
  std::optional<HostId> next_relay(HostSet relays);

  const HostId peer_;
  const bool is_dialer_;
  const HostTimeout timeout_;
  HostId relay_, tried_;  // The last that brought an answer, and the last that was asked.
  Nanos answered_ = kLongAgo, answered_by_relay_ = kLongAgo, renewed_ = kLongAgo;
  Nanos probed_ = kLongAgo, next_renewal_{};
  Nanos reset_ = kLongAgo;
  Nanos renewable_since_{};  // A renewal has been needed, and heartbeats have passed.
  bool needs_renewal_ = false, is_relayed_ = false;
};

}  // namespace skein
