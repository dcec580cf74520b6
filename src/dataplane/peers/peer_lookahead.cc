#include "dataplane/peers/peer_lookahead.hh"

#include <algorithm>

#include "dataplane/peers/handoff.hh"
#include "dataplane/scheduler/uplink_trail.hh"

namespace skein {

PeerLookahead::PeerLookahead(const Network& network, const Placement& placement, HostId host,
                             Timeline& timeline, Nanos most)
    : network_(network),
      placement_(placement),
      host_(host),
      handoff_time_(handoff_time(network)),
      most_(std::min(most, kLongest)),
      slack_(network.scenario().background.slack),
      cursor_(timeline, EpochCursor::Needs::kLinks) {}

void PeerLookahead::move_to(RunTime progress) {
  while (measured_until_ < progress + kLongest + slack_ && measure_next_epoch()) {
  }
  while (!epochs_.empty() && epochs_.front().end <= progress) epochs_.pop_front();
}

RunTime PeerLookahead::earliest_arrival(HostId peer, RunTime progress) {
  RunTime earliest = earliest_at_gateways(progress);
  if (const auto epoch = std::ranges::upper_bound(epochs_, earliest, {}, &Span::end); epoch != epochs_.end())
    earliest = past_uplinks(network_, earliest, epoch->trail);
  RunTime over_link = kNever - slack_;
  for (const Span& epoch : epochs_) {
    over_link = std::min(over_link, std::max(progress, epoch.start) + epoch.to_host[index_of(peer)]);
    if (epoch.start == epoch.slot_start && progress <= epoch.start)
      earliest = std::min(earliest, epoch.start + handoff_time_);
    // Any link that a packet is still on may end at one of the peer's new satellites.
    if (progress < epoch.start && contains(epoch.gainers, peer)) earliest = std::min(earliest, epoch.start);
  }
  return std::min(earliest, over_link + slack_);
}

RunTime PeerLookahead::earliest_at_gateways(RunTime progress) {
  move_to(progress);
  RunTime earliest = std::max(progress, measured_until_) + kMinLinkDelay;
  for (const Span& epoch : epochs_)
    earliest = std::min(earliest, std::max(progress, epoch.start) + epoch.to_gateways + slack_);
  return earliest;
}

bool PeerLookahead::measure_next_epoch() {
  const Epoch* const epoch = cursor_.try_at(measured_until_);
  if (epoch == nullptr) return false;
  if (epoch->start == epoch->slot->start) find_cut_links(*epoch->slot);

  // A packet that misses its antenna reaches its gateway again kLongest after it did first.
  Nanos to_gateways = kLongest - kLongestTrail;
  for (const uint32_t link : gateway_links_)
    to_gateways = std::min(to_gateways, Nanos{epoch->delay_ns[link]} + network_.scenario().gateway.delay);
  const Slot& slot = *epoch->slot;
  std::vector<Nanos> to_host(placement_.hosts, most_);
  for (const CutLink& cut : cut_links_)
    to_host[index_of(cut.to)] = std::min(to_host[index_of(cut.to)], Nanos{epoch->delay_ns[cut.link]});
  draining_.note(*epoch);
  draining_.for_each(*epoch, [&](NodeId from, NodeId to, Nanos delay) {
    Nanos& least = to_host[index_of(slot.host_of[index_of(to)])];
    if (slot.host_of[index_of(from)] == host_) least = std::min(least, delay);
  });

  // A page of the feed is closed for satellites and gateways at once.
  const Nanos trail = network_.scenario().background.has_lead() ? Nanos{0} : trail_in(network_, *epoch);
  epochs_.push_back({epoch->start, epoch->end, slot.start, std::move(to_host), to_gateways, trail,
                     epoch->start == slot.start ? slot.moves.gainers : 0});
  measured_until_ = epoch->end;
  cursor_.move_to(epoch->start);
  return true;
}

void PeerLookahead::find_cut_links(const Slot& slot) {
  cut_links_.clear();
  gateway_links_.clear();
  const std::vector<HostId>& host_of = slot.host_of;
  has_satellites_ = std::ranges::find(host_of, host_) != host_of.end();
  for (uint32_t satellite = 0; satellite < network_.satellites(); ++satellite) {
    if (host_of[satellite] != host_) continue;
    for (uint32_t link = slot.first_link[satellite]; link < slot.first_link[satellite + 1]; ++link) {
      const NodeId to = slot.links[link].to;
      if (!network_.is_satellite(to)) {
        gateway_links_.push_back(link);
      } else if (host_of[index_of(to)] != host_) {
        cut_links_.push_back({link, host_of[index_of(to)]});
      }
    }
  }
}

}  // namespace skein
