#include "cluster/membership/membership.hh"

#include <algorithm>

namespace skein {

Membership::Membership(HostId self, size_t hosts, HostTimeout timeout)
    : timeout_(timeout), present_(first_hosts(hosts) & ~only(self)) {
  for (const HostId host : hosts_in(first_hosts(hosts))) peers_.push_back({{host, host < self, timeout}});
}

void Membership::hear_heartbeat(HostId peer, const Heartbeat& beat, Nanos now) {
  Peer& known = peers_[index_of(peer)];
  // The echo names the last of this host's heartbeats that the peer had read when it sent this one.
  if (beat.echo) {
    known.heartbeat = std::clamp(beat.echo->sent, known.heartbeat, now);
    if (doubt_ && beat.echo->sent >= doubt_->asked) doubt_->kept_by |= only(peer);
  }
  if (!contains(heard_, peer)) known.heartbeat = now;
  note_life(peer, known.heartbeat, now);
  known.has_warned = beat.is_last_warning;
  known.in_touch = beat.in_touch;
  heard_ |= only(peer);
}

void Membership::fill_in(Heartbeat& beat, HostId to) const {
  beat.is_last_warning = contains(warned_, to);
  beat.in_touch = in_touch_;
}

void Membership::hear_probe(PeerCall call, Nanos answered) {
  note_life(call.peer, answered, answered);
  if (contains(present_, call.way)) link_to(call.peer).hear_probe(call.way, answered);
}

// A peer whose time ran out since the last tick is not saved by a sign that comes before the next.
void Membership::note_life(HostId peer, Nanos time, Nanos now) {
  Nanos& alive = peers_[index_of(peer)].alive;
  const bool is_too_late = contains(present_at_tick_, peer) && !has_stalled(now) &&
                           stalls_.awake(alive, now) >= timeout_.lost_after();
  if (!is_too_late) alive = std::max(alive, time);
}

bool Membership::has_stalled(Nanos now) const {
  return now - last_tick_.value_or(now) > 2 * kLongestHeartbeatPeriod;
}

void Membership::hear_goodbye(HostId peer) {
  remove(only(peer));
  present_at_tick_ &= ~only(peer);
  if (doubt_) doubt_->kept_by |= only(peer);
}

void Membership::hear_of_reset(HostId peer, Nanos now) {
  peers_[index_of(peer)].reset_at = now;
  link_to(peer).hear_of_reset(now);
}

HostSet Membership::silent_for(Nanos length, Nanos now) const {
  HostSet silent = 0;
  for (const HostId peer : hosts_in(present_ & heard_)) {
    if (stalls_.awake(peers_[index_of(peer)].alive, now) >= length) silent |= only(peer);
  }
  return silent;
}

Membership::Actions Membership::tick(Nanos now) {
  note_gap(now);
  Actions actions{.silent = silent_for(timeout_.lost_after(), now)};
  Nanos oldest = now;
  for (const HostId peer : hosts_in(present_ & heard_ & ~actions.silent)) {
    const Peer& known = peers_[index_of(peer)];
    if (known.reset_at && known.closed_at && abs(*known.reset_at - *known.closed_at) < timeout_.probe_after())
      actions.dead |= only(peer);
    const Nanos heartbeat = known.heartbeat;
    if (stalls_.awake(heartbeat, now) >= timeout_.longest_blockage()) actions.blocked |= only(peer);
    oldest = std::min(oldest, heartbeat);
  }
  stalls_.forget_before(oldest);
  remove(actions.silent | actions.dead | actions.blocked);
  present_at_tick_ = present_ & heard_;
  warned_ = silent_for(timeout_.failing_after(), now);
  settle_doubt(actions.silent);
  mend_links(now, actions);
  return actions;
}

// A stall may come between the reading and the tick, so only by the next one is its backlog sure to have been
// read. From then on each heartbeat that is sent also gives its receiver a round trip.
void Membership::note_gap(Nanos now) {
  const Nanos last = last_tick_.value_or(now);
  if (has_stalled(now)) stalls_.add(last + kLongestHeartbeatPeriod / 2, now);
  last_tick_ = now;
  if (doubt_) doubt_->asked = std::min(doubt_->asked, now);
  const HostSet peers = doubt_ ? doubt_->peers : present_at_tick_;
  if (now - last >= lease_length() && peers != 0) doubt_ = Doubt{peers};
}

// A peer that is gone may have died, or given this host up unheard. So those that kept it must be a majority.
void Membership::settle_doubt(HostSet silent) {
  if (!doubt_ || doubt_->asked == Nanos::max()) return;
  const HostSet awaited = doubt_->peers & ~doubt_->kept_by, gone = awaited & ~present_;
  is_given_up_ |= 2 * std::popcount(gone) > std::popcount(doubt_->peers);
  for (const HostId peer : hosts_in(gone)) is_given_up_ |= peers_[index_of(peer)].has_warned;
  // A silent one that another host still hears has not died.
  for (const HostId peer : hosts_in(doubt_->kept_by & present_))
    is_given_up_ |= (peers_[index_of(peer)].in_touch & gone & silent) != 0;
  if (is_given_up_ || awaited == gone) doubt_.reset();
}

void Membership::keep(Lease& lease) const {
  if (is_given_up_) return lease.revoke();
  if (doubt_ || !last_tick_) return;
  present_ == 0 ? lease.end() : lease.renew(*last_tick_ + lease_length());
}

void Membership::mend_links(Nanos now, Actions& actions) {
  const std::vector<HostId> peers = hosts_in(present_ & heard_);
  beating_ = in_touch_ = 0;
  for (const HostId peer : peers) {
    const Peer& known = peers_[index_of(peer)];
    if (now - known.heartbeat >= timeout_.probe_after()) continue;
    beating_ |= only(peer);
    if (!known.link.is_relayed()) in_touch_ |= only(peer);
  }
  for (const HostId peer : peers) {
    Peer& known = peers_[index_of(peer)];
    HostSet relays = 0;
    for (const HostId other : peers)
      relays |= contains(peers_[index_of(other)].in_touch, peer) ? only(other) : 0;
    const LinkMender::Calls calls = known.link.tick(now, known.heartbeat, relays & in_touch_);
    for (const std::optional<HostId> way : {calls.probe, calls.relayed_probe})
      if (way) actions.probes.push_back({peer, *way});
    if (calls.renewal) actions.renewals.push_back({peer, *calls.renewal});
  }
}

}  // namespace skein
