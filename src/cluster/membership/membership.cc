#include "cluster/membership/membership.hh"

#include <algorithm>
#include <utility>

namespace skein {
namespace {

constexpr Nanos kTwoBeats = 2 * kLongestHeartbeatPeriod;
constexpr Nanos kDriftInOneBeat = std::chrono::microseconds{10};

}  // namespace

Membership::Membership(HostId self, size_t hosts, Nanos outage)
    : self_(self), outage_(outage), peers_(hosts), present_(first_hosts(hosts) & ~only(self)) {}

void Membership::hear_heartbeat(HostId peer, const Heartbeat& beat, Nanos now) {
  Peer& known = peers_[index_of(peer)];
  // The echo names the last of this host's heartbeats that the peer had read when it sent this one.
  if (beat.echo) known.heartbeat = std::clamp(beat.echo->sent, known.heartbeat, now);
  if (!contains(heard_, peer)) known.heartbeat = now;
  known.alive = std::max(known.alive, known.heartbeat);
  heard_ |= only(peer);

  note_stall(now);
  if (!beat.echo) return;
  // An echo that was read late makes the peer's clock seem further ahead, so the quickest recent one counts.
  known.lag = std::max(known.lag - kDriftInOneBeat, beat.echo->sent - beat.echo->received);
  if (beat.echo->sent < stall_.start - kTwoBeats) return;  // It had stopped hearing this host before.
  // If the peer has paused since, it needs no probe to be heard again, and so only a part of their allowance.
  const Nanos sent = std::min(beat.sent + known.lag, stall_.end);
  known.alive = std::max(known.alive, sent - (kProbeAllowance - kTwoBeats));
}

bool Membership::note_stall(Nanos now) {
  if (now - last_tick_ <= kTwoBeats) return false;
  stall_ = {last_tick_, now};
  return true;
}

void Membership::hear_probe(HostId peer, Nanos answered) {
  Peer& known = peers_[index_of(peer)];
  known.alive = std::max(known.alive, answered);
}

void Membership::hear_renewal(HostId peer, Nanos time) {
  Peer& known = peers_[index_of(peer)];
  if (std::exchange(known.renewed, time) != time) known.needs_renewal = false;
}

// Heartbeats that come back by themselves say nothing of the other streams, whose retransmissions may have
// fallen in the outage.
bool Membership::is_due_for_renewal(Peer& peer, Nanos now) const {
  peer.needs_renewal |= now - std::max(peer.heartbeat, peer.renewed) >= outage_ / 2;
  if (!peer.needs_renewal || now - peer.alive >= kProbeAfter || now < peer.next_renewal) return false;
  peer.next_renewal = now + kProbeInterval;
  return true;
}

HostSet Membership::silent_for(Nanos length, Nanos now) const {
  HostSet silent = 0;
  for (const HostId peer : hosts_in(present_ & heard_)) {
    if (now - peers_[index_of(peer)].alive >= length) silent |= only(peer);
  }
  return silent;
}

Membership::Actions Membership::tick(Nanos now) {
  // A stall may have come between the reading and this call, so what arrived in it gets one more turn.
  const Nanos read_until = note_stall(now) ? last_tick_ : now;
  last_tick_ = now;
  Actions actions{.silent = silent_for(outage_ + kProbeAllowance, read_until)};
  for (const HostId peer : hosts_in(present_ & heard_ & ~actions.silent)) {
    Peer& known = peers_[index_of(peer)];
    if (peer < self_ && is_due_for_renewal(known, now)) actions.renew |= only(peer);
    if (now - known.heartbeat >= longest_stall()) {
      actions.stalled |= only(peer);
    } else if (now - known.heartbeat >= kProbeAfter && now >= known.next_probe) {
      actions.probe |= only(peer);
      known.next_probe = (now / kProbeInterval + 1) * kProbeInterval;
    }
  }
  remove(actions.silent | actions.stalled);
  return actions;
}

}  // namespace skein
