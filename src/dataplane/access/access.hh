#pragma once

#include <map>
#include <unordered_map>
#include <vector>

#include "dataplane/access/accounts.hh"
#include "dataplane/queue/access_queue.hh"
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
// is the ground link to its gateway, which has no bucket.
class Access final : private LinkObserver {
 public:
  // A packet is added to `crossed` as soon as it is known to reach packet->node at packet->time.
  Access(const AccessContext& context, EndpointId endpoint, Direction direction,
         std::vector<RealHandle>& crossed);
  Access(const Access&) = delete;

  // The packet joins the queue at packet->time, and takes its link from the epoch of packet->reached. Packets
  // come in order of that.
  void offer(RealHandle packet);
  // Sends each waiting packet whose turn comes by `now`. All that have reached the link by then must have
  // been offered.
  void advance(RunTime now);
  RunTime next_turn() const;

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
  };
  struct QueueEnd {
    TickTime busy_until{};
    int64_t waiting_bytes = 0;
    uint32_t linked_since = 0;
    bool is_cut = false;
  };

  RateSchedule& rates_for(const Waiting& waiting, RunTime now) override;
  bool loses_link(Waiting& waiting, RunTime now) override;
  void leave(Waiting waiting, RunTime time) override;
  void overflow(Waiting waiting, RunTime time) override;

  void stand_at(RunTime now);
  void meet_changes_until(RunTime time);
  void add_traced_delay(const Waiting& waiting, RunTime leaves);
  void admit_until(RunTime time);
  void admit(Offer offer);
  QueueEnd queue_end() const {
    return {queue_.link.busy_until, queue_.waiting_bytes(), linked_since_, was_cut_};
  }
  void drop(const Waiting& waiting, RunTime time, Fate fate, Detail detail) const;
  void cross_ground(RealHandle packet, const Epoch& epoch, NodeId gateway);
  void cross(RealHandle packet, EpochId epoch, NodeId router, Nanos delay, RunTime arrival);
  NodeId far_end(NodeId router) const;
  NodeId router_in(const Epoch& epoch, const Entry& entry) const;

  AccessContext context_;
  const uint32_t endpoint_;
  const Direction direction_;
  const Endpoint& spec_;
  std::vector<RealHandle>& crossed_;
  RunTime last_ground_arrival_{};
  std::unordered_map<NodeId, RunTime> last_traced_arrival_;  // By sender.
  bool is_abandoned_ = false;

  // One queue serves all the endpoint's links in turn, so a handover adds nothing to its rate.
  AccessQueue queue_;
  uint32_t linked_since_ = 0;  // Of the newest link that has had a packet.
  bool was_cut_ = false;       // Its end will cut the queue.
  // Packets that leave their satellite's own queue after their slot may have ended. They wait here, since
  // packets from the next satellite may reach the downlink before them.
  std::multimap<RunTime, Offer> coming_;
  std::optional<AccessLink> link_;            // As the packet in hand meets it.
  Limiter limiter_{.until = Limiter::kIdle};  // The last that a packet found.
  uint32_t version_ = 0;                      // Of the sky that gave `limiter_`.
  RunTime next_epoch_{};                      // The first whose changes the queue has not met.
  uint64_t last_key_ = 0, repeats_ = 0;       // To tell apart packets that were sent at one instant.

  RunTime last_offer_{};
  // By the time of each epoch's first packet: how the queue would have ended without it.
  std::map<RunTime, QueueEnd> end_before_;
};

}  // namespace skein
