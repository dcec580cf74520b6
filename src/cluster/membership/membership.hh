#pragma once

#include <vector>

#include "base/time.hh"
#include "cluster/clock/heartbeat.hh"

namespace skein {

// The failure detector: decides which peers one host declares lost. It does no I/O, and every time is the
// host's own.
//
// Heartbeats alone cannot tell a short outage from a long one: TCP doubles its wait after each failed
// retransmission, so an outage of 1.6 s silences a connection for 3.2 s. A peer whose heartbeats are overdue
// is therefore probed with new connections, which have no such history. Once it answers, the streams move
// to new sockets too.
class Membership {
 public:
  static constexpr Nanos kProbeAfter = std::chrono::milliseconds{300};
  static constexpr Nanos kProbeInterval = std::chrono::milliseconds{100};
  // Beyond the outage: time for the next probe to start, and for its three round trips.
  static constexpr Nanos kProbeAllowance = std::chrono::milliseconds{300};

  struct Actions {
    HostSet probe = 0;
    HostSet renew = 0;    // The streams to these should move to new sockets. Only hosts that this one dials.
    HostSet silent = 0;   // To be cut.
    HostSet stalled = 0;  // To be cut: it answers probes, but its connection has not come back.
  };

  // An outage shorter than `outage` loses no peer.
  Membership(HostId self, size_t hosts, Nanos outage);

  // Only a round trip is a sign of life, so that both ends of a one-way cut notice it at the same time.
  // But none can begin while this host stands still, so a peer that kept sending then was alive.
  void hear_heartbeat(HostId peer, const Heartbeat& beat, Nanos now);
  void hear_probe(HostId peer, Nanos answered);
  // All the streams to this peer moved at that time.
  void hear_renewal(HostId peer, Nanos time);
  // For peers that have said goodbye, or were cut for another reason.
  void remove(HostSet peers) { present_ &= ~peers; }

  // Call it each heartbeat's period, after passing on what has arrived. Peers to be cut are removed.
  Actions tick(Nanos now);

  HostSet present() const { return present_; }
  // Present peers that have shown no sign of life for half the outage. They may be about to be lost.
  HostSet suspected(Nanos now) const { return silent_for(outage_ / 2, now); }
  Nanos outage() const { return outage_; }
  // Of this host's Lease. That runs from the tick before a pause, and still ends before any peer's patience.
  Nanos lease_length() const { return outage_ + kLongestHeartbeatPeriod; }
  Nanos longest_stall() const { return 5 * outage_; }

 private:
  struct Peer {
    Nanos heartbeat{};
    Nanos alive{};
    Nanos lag = Nanos::min() / 2;  // Its clock is at least this far behind this host's.
    Nanos next_probe{};
    Nanos renewed{}, next_renewal{};
    bool needs_renewal = false;
  };

  // A gap between two ticks.
  struct Stall {
    Nanos start{}, end{};
  };

  // Returns whether this host has stood still since its last tick.
  bool note_stall(Nanos now);
  HostSet silent_for(Nanos length, Nanos now) const;

  bool is_due_for_renewal(Peer& peer, Nanos now) const;

  const HostId self_;
  const Nanos outage_;
  std::vector<Peer> peers_;
  HostSet present_;
  HostSet heard_ = 0;  // The rest are still connecting to others, which has a deadline of its own.
  Nanos last_tick_{};
  Stall stall_;  // The latest.
};

}  // namespace skein
