#pragma once

#include <optional>
#include <vector>

#include "base/host_timeout.hh"
#include "cluster/clock/heartbeat.hh"
#include "cluster/membership/lease.hh"
#include "cluster/membership/link_mender.hh"
#include "cluster/membership/own_stalls.hh"

namespace skein {

// A new connection to `peer`, for which `way` is dialled: the peer itself, or a host that passes it on.
struct PeerCall {
  HostId peer{}, way{};

  bool is_relayed() const { return way != peer; }
  bool operator==(const PeerCall&) const = default;
};

// The failure detector: decides which peers one host gives up, and whether they have given it up. It does no
// I/O, and every time is the host's own. A peer's silence is counted only while this host is running.
class Membership {
 public:
  struct Actions {
    std::vector<PeerCall> probes;
    std::vector<PeerCall> renewals;  // The streams to these should move to new sockets.
    HostSet silent = 0;              // To be cut.
    HostSet dead = 0;                // To be cut: its process has ended.
    HostSet blocked = 0;             // To be cut: it answers probes, but its connection has not come back.
  };

  Membership(HostId self, size_t hosts, HostTimeout timeout);

  // Only a round trip is a sign of life, so that both ends of a one-way cut notice it at the same time.
  void hear_heartbeat(HostId peer, const Heartbeat& beat, Nanos now);
  // Whichever end made it.
  void hear_probe(PeerCall call, Nanos answered);
  // For a round trip that began at `time`, and says nothing of the streams or of new connections.
  void note_life(HostId peer, Nanos time, Nanos now);
  void hear_renewal(PeerCall call, Nanos now) { link_to(call.peer).hear_renewal(call.way, now); }
  void hear_goodbye(HostId peer);
  // A kernel resets those of a dead process's connections that have unread bytes, and closes the others. A
  // firewall resets too, but closes none. So a peer is dead if a stream is reset just as the mute line, on
  // which nothing is ever written, is closed.
  void hear_of_reset(HostId peer, Nanos now);
  void hear_mute_line_close(HostId peer, Nanos now) { peers_[index_of(peer)].closed_at = now; }
  // For peers that were cut for another reason.
  void remove(HostSet peers) { present_ &= ~peers; }
  LinkMender& link_to(HostId peer) { return peers_[index_of(peer)].link; }

  // Call it each heartbeat's period, after passing on what has arrived. Peers to be cut are removed.
  Actions tick(Nanos now);
  // Call it once a tick's peers have been cut.
  void keep(Lease& lease) const;

  HostSet present() const { return present_; }
  // Present peers that may be about to be lost. Call it just after a tick.
  HostSet suspected(Nanos now) const { return silent_for(timeout_.suspect_after(), now); }
  // Those whose heartbeats were on time at the last tick, by whatever way.
  HostSet beating() const { return beating_; }
  // Adds what a peer needs, to tell after a stall whether it was given up.
  void fill_in(Heartbeat& beat, HostId to) const;
  HostTimeout timeout() const { return timeout_; }

 private:
  struct Peer {
    LinkMender link;
    Nanos heartbeat{};        // When the latest round trip of heartbeats began.
    Nanos alive{};            // The same, or when a probe was last answered.
    bool has_warned = false;  // In its last heartbeat, that it is about to give this host up.
    HostSet in_touch = 0;     // As of that heartbeat.
    std::optional<Nanos> reset_at{}, closed_at{};
  };

  // After a stall that outlasted the lease.
  struct Doubt {
    HostSet peers = 0;  // Those that were present as it began.
    HostSet kept_by = 0;
    Nanos asked = Nanos::max();  // A peer that echoes a heartbeat from then on has kept this host.
  };

  // It runs from the tick before a stall, and still ends before any peer's patience.
  Nanos lease_length() const { return timeout_.length + kLongestHeartbeatPeriod; }
  bool has_stalled(Nanos now) const;  // Since the last tick.
  void note_gap(Nanos now);
  void settle_doubt(HostSet silent);
  HostSet silent_for(Nanos length, Nanos now) const;
  void mend_links(Nanos now, Actions& actions);

  const HostTimeout timeout_;
  std::vector<Peer> peers_;
  HostSet present_;
  HostSet heard_ = 0;  // The rest are still connecting to others, which has a deadline of its own.
  std::optional<Nanos> last_tick_;
  HostSet present_at_tick_ = 0, warned_ = 0, beating_ = 0, in_touch_ = 0;
  OwnStalls stalls_;
  std::optional<Doubt> doubt_;
  bool is_given_up_ = false;
};

}  // namespace skein
