#pragma once

#include <map>
#include <vector>

#include "dataplane/access/accounts.hh"
#include "dataplane/access/departures.hh"
#include "dataplane/access/wire_order.hh"
#include "dataplane/queue/access_queue.hh"
#include "dataplane/queue/endpoint_hop.hh"
#include "dataplane/queue/queue_watch.hh"
#include "model/timeline/timeline.hh"

namespace skein {

// What the endpoints of one EndpointLinks share.
struct AccessContext {
  const Network& network;
  EpochCursor& cursor;
  Accounts& accounts;
  Recorder& recorder;
};

// One direction between an endpoint and its first or last router, through all its handovers. For a server it
// is the wire to its gateway, which has no bucket. A ground link has a bucket, and fibre beyond it.
class Access final : private LinkObserver {
 public:
  // A packet is added to `crossed` as soon as it is known to reach packet->node at packet->time.
  Access(const AccessContext& context, EndpointId endpoint, Direction direction,
         std::vector<RealHandle>& crossed);
  Access(const Access&) = delete;

  // The packet joins the queue at packet->time, and takes its link from the epoch of packet->reached. Packets
  // come in order of that.
  void offer(RealHandle packet);
  // These two are for the way to a server, whose packets may otherwise come in any order. It must be shown
  // each epoch before that one's packets. A traced packet that an event delays between routers in that epoch
  // has made up its trace's delay by `traced_until`.
  void foresee(const Epoch& epoch, std::optional<RunTime> traced_until = {}) {
    if (!spec_.is_server()) return;
    to_server_.note_delay(epoch.start, fixed_delay(epoch));
    if (traced_until) to_server_.add_spell(epoch.start, *traced_until);
  }
  RunTime needs_order_from(RunTime time) const { return to_server_.next_spell(time); }
  // Sends each waiting packet whose turn comes by `now`. All that have reached the link by then must have
  // been offered.
  void advance(RunTime now);
  RunTime next_turn() const;
  // Whether a packet has not been timed yet.
  bool has_untimed() const { return queue_.next_turn() != kNever || !coming_.empty(); }
  // Those of the packets that have, but are still held.
  std::set<NodeId> satellites_of_timed() const { return departures_.satellites(); }

  // The backlog at the epoch's start. Epochs are asked for in order.
  Nanos backlog(const Epoch& epoch);
  // Nothing more will reach the link before `time`. Returns the earliest time whose epoch is still needed.
  RunTime forget_before(RunTime time);
  // Drops every waiting packet as host_lost.
  void abandon();

  // What a packet meets in this epoch besides queueing and jitter.
  Nanos fixed_delay(const Epoch& epoch) const;

 private:
  // A packet's route, and the link that it belongs to.
  struct Offer {
    Waiting waiting;
    uint32_t linked_since = 0;
    Management management;
  };
  struct QueueEnd {
    TickTime busy_until{};
    double waiting_bytes = 0;
  };

  RateSchedule& rates_for(const Waiting& waiting, RunTime now) override;
  bool loses_link(Waiting& waiting, RunTime now) override;
  void leave(Waiting waiting, RunTime time) override;
  void overflow(Waiting waiting, RunTime time) override;
  bool lets_wait(Waiting& waiting) override { return departures_.let_wait(waiting, *link_); }

  void depart(Departure departure);
  void note_refusal(RunTime came);
  void stand_at(RunTime now);
  void pass_epochs_until(RunTime time);
  void note_backlog(const Epoch& epoch);
  Detail why_no_link(const RealPacket& packet, const Slot& slot) const;
  void admit_until(RunTime time);
  void admit(Offer offer);
  bool finds_no_link(Waiting& waiting, RunTime now);
  void drop(const Waiting& waiting, RunTime time, Fate fate, Detail detail) const;
  void cross_ground(RealHandle packet, const Epoch& epoch, NodeId gateway);
  bool aim_over_fibre(Waiting& waiting, const Slot& slot) const;
  void leave_ground_link(Waiting waiting, RunTime arrival);
  void cross_between_endpoints(RealHandle packet, Nanos delay, RunTime arrival);
  NodeId near_end(const Waiting& waiting) const;
  NodeId far_end(const Waiting& waiting) const;
  void cross(RealHandle packet, EpochId epoch, NodeId router, Nanos delay, RunTime arrival);
  NodeId router_in(const Epoch& epoch, const Entry& entry, RunTime time) const;

  AccessContext context_;
  const uint32_t endpoint_;
  const Direction direction_;
  const Endpoint& spec_;
  std::vector<RealHandle>& crossed_;
  EndpointHop hop_;
  RunTime last_ground_arrival_{};
  WireOrder to_server_;
  bool is_abandoned_ = false;

  // One queue serves all the endpoint's links in turn, so a handover adds nothing to its rate.
  AccessQueue queue_;
  Departures departures_;
  uint32_t linked_since_ = 0;  // Of the newest link that has had a packet.
  // Packets that leave their satellite's own queue after their slot may have ended. They wait here, since
  // packets from the next satellite may reach the downlink before them.
  std::multimap<RunTime, Offer> coming_;
  std::optional<AccessLink> link_;            // As the packet in hand meets it.
  Limiter limiter_{.until = Limiter::kIdle};  // The last that a packet found.
  uint32_t version_ = 0;                      // Of the sky that gave `limiter_`.

  std::unique_ptr<QueueWatch> watch_;
  Nanos last_wait_{0};  // Of the last packet that has departed, while it is watched.

  // The queue at each epoch's start that it has passed, unless it was empty.
  std::map<RunTime, QueueEnd> backlogs_;
};

}  // namespace skein
