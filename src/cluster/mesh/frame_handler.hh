#pragma once

#include <atomic>
#include <vector>

#include "cluster/mesh/detours.hh"
#include "cluster/mesh/stream_thread.hh"
#include "dataplane/frame/peers.hh"

namespace skein {

// Carries the engine's frames, directly and by detours. The engine says when one is due. Several stream
// threads share it, each with peers of its own.
class FrameHandler final : public MessageHandler {
 public:
  explicit FrameHandler(PeerRoster& roster);

  // Before the stream threads start.
  void enable_detours() { detours_.enable(Detours::kReceiptWait); }
  // Until then, frames wait in the kernel.
  void set_port(PeerPort& port) {
    if (port_ == nullptr && !port.is_urgent()) detours_.disable();
    port_ = &port;
  }
  const PeerPort* port() const { return port_; }

  Nanos interval() const override;
  bool fill(HostId to, Connection& connection, Occasion occasion) override;
  void handle(HostId from, std::string_view frame) override;
  void caught_up() override;
  void tick(Nanos now) override;
  bool is_ready_for(HostId peer) const override;
  bool may_overfill(HostId peer) const override { return detours_.has_room_for(peer); }

 private:
  bool take(HostId from, std::string_view frame);
  // Null if nothing may pass between the engine and this peer.
  PeerPort* port_for(HostId peer) const;
  Connection& connection_to(HostId peer);

  PeerRoster& roster_;
  std::vector<std::atomic<Connection*>> connections_;  // The roster's, which takes a lock to ask.
  std::atomic<PeerPort*> port_{nullptr};
  Detours detours_;
  std::vector<std::string> frames_;   // Room for each peer's next.
  std::vector<std::string> waiting_;  // For each peer, marks that its link has had no room for.
};

}  // namespace skein
