#pragma once

#include <vector>

#include "cluster/clock/shared_clock.hh"
#include "cluster/membership/membership.hh"
#include "cluster/membership/prober.hh"
#include "cluster/mesh/spare_lines.hh"
#include "cluster/mesh/stream_thread.hh"

namespace skein {

// Carries heartbeats between the network and the logic of Membership and ClockSync, and carries out what
// those decide. It calls nothing that could wait, so a host is silent only if its whole process or its
// network is.
class HeartbeatHandler final : public MessageHandler {
 public:
  HeartbeatHandler(PeerRoster& roster, SharedClock& clock, Prober& prober, Prober& renewer,
                   HostTimeout timeout, HostSet on_loopback);

  // As in ClockSync, for any thread.
  bool is_settled() const { return settled_; }
  bool is_apart() const { return apart_; }
  // Any thread. Peers that have sent a heartbeat, and those that Membership suspects.
  HostSet heard() const { return heard_; }
  HostSet suspected() const { return suspected_; }
  HostSet beating() const { return beating_; }
  SpareLines& spare_lines() { return spare_lines_; }
  // Any thread. A probe between the two hosts has just been answered, whichever of them made it.
  void hear_probe(PeerCall call) { note({call, own_time(), /*is_renewal=*/false}); }
  // Any thread. The streams to that peer have just moved to new sockets.
  void hear_renewal(PeerCall call) { note({call, own_time(), /*is_renewal=*/true}); }

  Nanos interval() const override;
  bool fill(HostId to, Connection& connection, Occasion occasion) override;
  void handle(HostId from, std::string_view message) override;
  bool may_say_goodbye(HostId peer) const override { return roster_.is_only_beating(peer); }
  void heard_goodbye(HostId peer) override { membership_.hear_goodbye(peer); }
  void tick(Nanos now) override;
  void failed() override { roster_.lease().revoke(); }

 private:
  struct Peer {
    Nanos next_beat{};
    bool has_stuck_stream = false;
    Nanos counted_at{};
    uint32_t delivered = 0;  // Segments of all the streams, by then.
  };
  struct Answer {
    PeerCall call;
    Nanos time{};
    bool is_renewal = false;
  };

  void note(Answer answer);
  void serve_spare_line(HostId peer);
  void pass_on_news();
  void watch_streams(Nanos now);
  void note_stuck_stream(HostId peer, Nanos now);
  void watch_peers(Nanos now);
  bool is_worth_calling(HostId peer);
  void ask_if_way_is_open(HostId peer, Nanos now);
  void note_slew();
  void keep_time(Nanos now);
  Nanos period() const;

  PeerRoster& roster_;
  SharedClock& clock_;
  Prober& prober_;
  Prober& renewer_;
  Membership membership_;
  SlewMeter slew_meter_;
  ClockSync sync_;
  std::vector<Peer> peers_;
  SpareLines spare_lines_{peers_.size()};
  BriefMutex mutex_;  // Guards `answers_`.
  std::vector<Answer> answers_;
  HostSet lossless_;  // Peers on loopback to which no heartbeat is known to have been lost.
  std::atomic<bool> settled_{false};
  std::atomic<bool> apart_{false};
  std::atomic<HostSet> heard_{0};
  std::atomic<HostSet> suspected_{0}, beating_{0};
};

}  // namespace skein
