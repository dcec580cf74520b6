#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <vector>

#include "cluster/mesh/blockage_watch.hh"
#include "cluster/mesh/mesh.hh"
#include "cluster/mesh/peer_outbox.hh"
#include "cluster/mesh/stream_thread.hh"

namespace skein {

// Carries the hosts' own messages, and raises every event, which keeps those in order.
class ControlHandler final : public MessageHandler {
 public:
  // It watches the other streams too, whose own threads may be waiting for a disk.
  ControlHandler(PeerRoster& roster, MeshEvents& events, BlockageWatch blockages,
                 std::function<void(HostId)> on_loss);

  bool post(HostId to, std::string_view message);
  // Peers whose `lost` or `left` has not been raised by the deadline.
  std::vector<HostId> wait_for_ends(Deadline deadline);

  Nanos interval() const override { return idle_interval(roster_); }
  bool fill(HostId to, Connection& connection, Occasion occasion) override;
  void handle(HostId from, std::string_view message) override { events_.message(from, message); }
  void tick(Nanos now) override;

 private:
  bool report_end_of(HostId peer);

  PeerRoster& roster_;
  MeshEvents& events_;
  BlockageWatch blockages_;
  const std::function<void(HostId)> on_loss_;
  std::vector<PeerOutbox> outboxes_;
  std::mutex mutex_;
  std::condition_variable ended_;
  std::vector<HostId> present_;  // Only the stream thread changes it.
};

}  // namespace skein
