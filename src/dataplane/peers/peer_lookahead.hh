#pragma once

#include <deque>
#include <vector>

#include "dataplane/peers/draining_links.hh"
#include "model/placement/placement.hh"
#include "model/timeline/timeline.hh"

namespace skein {

// How soon a packet that is at one of this host's routers can reach another host's: by the shortest link that
// is cut between the two, or by way of a gateway. At a slot's start a downlink's queue can too. With
// slack, packets are parked on top of that. For one thread.
class PeerLookahead {
 public:
  // More would save nothing, and would have to look through more epochs.
  static constexpr Nanos kLongest = std::chrono::milliseconds{10};

  // No host is further away than `most`.
  PeerLookahead(const Network& network, const Placement& placement, HostId host, Timeline& timeline,
                Nanos most = kLongest);

  // `progress` never goes back.
  void move_to(RunTime progress);

  // At the peer's satellites, for packets that reach this host's at `progress` or later.
  RunTime earliest_arrival(HostId peer, RunTime progress);
  // The same at gateways.
  RunTime earliest_at_gateways(RunTime progress);
  // In the latest slot that it has looked at.
  bool has_satellites() const { return has_satellites_; }

 private:
  struct Span {
    RunTime start{}, end{};
    RunTime slot_start{};
    std::vector<Nanos> to_host;
    Nanos to_gateways{}, trail{};
    HostSet gainers = 0;  // Of satellites, at its start.
  };

  struct CutLink {
    uint32_t link = 0;
    HostId to{};
  };

  bool measure_next_epoch();
  void find_cut_links(const Slot& slot);

  const Network& network_;
  const Placement& placement_;
  HostId host_;
  Nanos handoff_time_, most_, slack_;
  EpochCursor cursor_;
  RunTime measured_until_{};
  std::deque<Span> epochs_;
  DrainingLinks draining_{network_};
  // Of the latest slot.
  bool has_satellites_ = true;
  std::vector<CutLink> cut_links_;
  std::vector<uint32_t> gateway_links_;
};

}  // namespace skein
