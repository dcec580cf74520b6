#pragma once

#include <mutex>

#include "dataplane/frame/peers.hh"
#include "dataplane/peers/frame_pace.hh"
#include "dataplane/peers/peer_intake.hh"
#include "dataplane/peers/peer_output.hh"
#include "dataplane/peers/transit.hh"

namespace skein {

// Where a host's engine meets the network. Any thread may call it.
class Border final : public PeerPort {
 public:
  Border(const EngineSetup& setup, Timeline& timeline, RealPool& real_pool, Exchange& exchange,
         Watermarks& watermarks, RealExits& real_exits, Transit& transit)
      : is_offline_(setup.is_offline()),
        patience_(SlackShares{setup.network.scenario().background.slack}.patience),
        exchange_(exchange),
        watermarks_(watermarks),
        transit_(transit),
        intake_(setup, timeline, real_pool, exchange, watermarks, real_exits, payloads_, transit),
        output_(setup, timeline, real_pool, exchange, watermarks, real_exits, payloads_, transit) {}

  void collect(HostId to, std::string& frame) override {
    std::unique_lock lock{mutex_};
    output_.collect(to, frame, lock);
  }

  bool has_only_marks(std::string_view frame) const override { return skein::has_only_marks(frame); }

  bool receive(HostId from, std::string_view frame) override {
    const std::lock_guard receiving{receiving_[index_of(from)]};
    std::unique_lock lock{mutex_, std::defer_lock};
    return intake_.receive(from, frame, lock);
  }

  void caught_up() override {
    const std::lock_guard lock{mutex_};
    intake_.caught_up();
    output_.keep_up();
  }

  RunTime progress() const noexcept override { return watermarks_.posted.least(); }
  bool is_held_up() const noexcept override { return watermarks_.peers.get() < progress() + kWindow; }
  bool may_need(HostSet peers) const noexcept override {
    if (!is_offline_) return true;
    const RunTime now = progress();
    return output_.is_step_due(peers, now) ||
           (watermarks_.gateways.get() < now + kSlabsLead &&
            contains(peers, watermarks_.hindmost_peer.load(std::memory_order_relaxed))) ||
           is_held_up();
  }
  Nanos patience() const noexcept override { return patience_; }
  RunTime peers_progress() const noexcept override { return watermarks_.peer_progress.least(); }

  void lose(HostId peer) {
    const std::lock_guard receiving{receiving_[index_of(peer)]};
    const std::lock_guard lock{mutex_};
    exchange_.lose(peer);
    transit_.lose(peer);
    intake_.lose(peer);
    output_.lose(peer);
  }

  // For a packet that has come to its destination's host in a satellite's queue. False if that is not here.
  bool restore_payload(RealPacket& packet) {
    const std::lock_guard lock{mutex_};
    return payloads_.restore(packet);
  }

  // Workers have counted the packets that changed host in a satellite's queue.
  std::vector<Inflow> take_inflows() {
    const std::lock_guard lock{mutex_};
    return intake_.take_inflows();
  }

  void add_counts(Totals& totals) const {
    intake_.add_counts(totals);
    output_.add_counts(totals);
    totals.releases.out_of_order += transit_.late();
  }

 private:
  // How far the foremost slab may be past the host's progress.
  static constexpr Nanos kSlabsLead = std::chrono::milliseconds{2};

  bool is_offline_;
  Nanos patience_;
  Exchange& exchange_;
  const Watermarks& watermarks_;
  Transit& transit_;
  alignas(
      64) std::array<std::mutex, kMaxHosts> receiving_;  // A frame is taken whole before its peer is lost.
  BriefMutex mutex_;  // For what peers share. Packets are encoded and decoded without it.
  Payloads payloads_;
  PeerIntake intake_;
  PeerOutput output_;
};

}  // namespace skein
