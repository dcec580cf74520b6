#include "cluster/membership/link_mender.hh"

#include <algorithm>

namespace skein {
namespace {

constexpr Nanos kRound = HostTimeout::kProbeInterval;
// A way that has brought an answer this lately is taken to be open.
constexpr Nanos kLately = 3 * kRound;
// A handshake takes milliseconds of a core. A host that is mending many links has none to spare for a way
// that has just answered.
constexpr Nanos kRestAfterAnswer = 3 * kRound / 2;
// Between looks at whether a broken link is back.
constexpr Nanos kSlowRound = std::chrono::seconds{1};

}  // namespace

void LinkMender::hear_probe(HostId way, Nanos answered) {
  Nanos& latest = way == peer_ ? answered_ : answered_by_relay_;
  latest = std::max(latest, answered);
  if (way != peer_) relay_ = way;
}

void LinkMender::hear_renewal(HostId way, Nanos now) {
  renewed_ = now;
  needs_renewal_ = false;
  is_relayed_ = way != peer_;
}

// For a while after a renewal, the news may be of the old sockets.
void LinkMender::hear_of_stuck_stream(Nanos now) {
  needs_renewal_ |= is_dialer_ && now - renewed_ >= kSlowRound;
}

bool LinkMender::is_renewal_overdue(Nanos now) const {
  return needs_renewal_ && now - renewable_since_ >= kSlowRound;
}

LinkMender::Calls LinkMender::tick(Nanos now, Nanos heartbeat, HostSet relays) {
  Calls calls;
  if (is_dialer_) calls.renewal = way_to_renew(now, heartbeat);

  const Nanos overdue = now - heartbeat - timeout_.probe_after();
  if (!needs_renewal_ || overdue >= Nanos{0}) renewable_since_ = now;
  const bool is_urgent =
      overdue >= Nanos{0} || reset_ == now || (is_relayed_ && needs_renewal_) || is_renewal_overdue(now);
  const Nanos round = is_urgent ? kRound : kSlowRound;
  if ((!is_urgent && !is_relayed_) || now / round == probed_ / round) return calls;
  // The direct way has a round's start, so that the end of a stall is not taken for a broken link.
  const bool has_failed = now - probed_ < kLately && now - answered_ >= kLately;
  probed_ = now;
  if (now - answered_ >= kRestAfterAnswer) calls.probe = peer_;
  if (is_dialer_ && is_urgent && has_failed && now - answered_by_relay_ >= kRestAfterAnswer)
    calls.relayed_probe = now - answered_by_relay_ < kLately ? relay_ : next_relay(relays);
  return calls;
}

// Heartbeats that come back by themselves say nothing of the other streams, whose retransmissions may have
// fallen in the outage. Nor do they prove that new connections can be made.
std::optional<HostId> LinkMender::way_to_renew(Nanos now, Nanos heartbeat) {
  const Nanos blocked = now - std::max(heartbeat, renewed_);
  const bool is_link_up = now - answered_ < kLately || (!is_relayed_ && !is_renewal_overdue(now) &&
                                                        now - heartbeat < timeout_.probe_after());
  const bool has_relay = now - answered_by_relay_ < kLately;
  needs_renewal_ |= blocked >= timeout_.suspect_after() ||
                    (is_link_up ? is_relayed_ : has_relay && blocked >= timeout_.probe_after());
  if (!needs_renewal_ || (!is_link_up && !has_relay) || now < next_renewal_) return std::nullopt;
  next_renewal_ = now + kRound;
  is_relayed_ |= !is_link_up;
  return is_link_up ? peer_ : relay_;
}

std::optional<HostId> LinkMender::next_relay(HostSet relays) {
  if (relays == 0) return std::nullopt;
  const HostSet later = relays & ~first_hosts(size_t{index_of(tried_)} + 1);
  return tried_ = lowest_of(later != 0 ? later : relays);
}

}  // namespace skein
