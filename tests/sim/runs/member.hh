#pragma once

#include "base/fence.hh"
#include "cluster/clock/clock_sync.hh"
#include "cluster/membership/lease.hh"
#include "cluster/membership/membership.hh"
#include "cluster/run/run_life.hh"
#include "cluster/run/run_snapshot.hh"
#include "sim/runs/toy_work.hh"
#include "sim/runs/wires.hh"

namespace skein::sim {

// A host in a run. Membership, Lease, ClockSync and RunLife are skein's own; this class stands in for the
// threads and sockets around them, as Mesh, HeartbeatHandler and HostRun have them.
class Member final : public RunTransport {
 public:
  using All = std::vector<std::unique_ptr<Member>>;

  // Each kernel has its own clock, whose rate is within 50 ppm of true time's.
  struct Kernel {
    uint64_t id = 0;
    Nanos uptime{};
    int64_t drift_ppm = 0;
  };

  Member(Wires& wires, All& all, const RunRules& rules, Kernel kernel);

  // Its connections close, unless the machine has lost power.
  void kill(bool silently);
  // Its streams are reset, and only its mute lines close.
  void kill_with_unread_bytes();
  void hear_mute_line_close(HostId peer) { membership_.hear_mute_line_close(peer, own_time()); }
  // By a firewall.
  void hear_of_reset(HostId peer) { membership_.hear_of_reset(peer, own_time()); }
  void pause(Nanos length);

  HostId self() const { return self_; }
  bool is_alive() const { return alive_; }
  bool is_awake() const { return alive_ && simulation_.now() >= paused_until_; }
  // When it last came out of a pause, or of the doubt that followed.
  Nanos woke_at() const { return std::max(paused_until_, in_doubt_until_); }
  // For how much of that span it was not paused.
  Nanos awake_between(Nanos from, Nanos until) const;
  // Whether a peer has given it up in a pause that outlasted its lease.
  bool has_overslept() const { return overslept_; }
  bool is_out_of_time() const;
  bool failed_to_start() const { return failed_to_start_; }
  HostSet lost() const { return lost_; }
  RunLife& life() { return life_; }
  ToyWork& work() { return work_; }
  // Whether TCP is holding back what it sends to a peer that it has kept.
  bool is_held_up() const;
  RunSnapshot snapshot(const std::shared_ptr<const RunHeader>& header) const;

  Nanos shared_time() const { return own_time() + course_.correction_at(own_time()); }
  Nanos lead_over(HostId peer) const { return std::max(sync_.lead_over(peer).at(own_time()), Nanos{0}); }
  // `arrival` runs on the peer, unless either has cut the other first. False if this host has.
  bool send_packet(HostId to, std::function<void(Member&)> arrival);
  // At once if the process is running, when it wakes if it is paused, and never if it is dead.
  void when_awake(std::function<void()> work);
  // The same, but not while it is in doubt.
  void when_sure(std::function<void()> work);

  void broadcast(const PeerMessage& message) override;
  void cut(HostId peer, std::string_view why) override;
  HostSet out_of_reach() const override { return lost_ | suspected_; }
  // Whether it is open. A real host's threads look all the time that they run, and wait while it is in doubt.
  bool look_at_fence() { return is_in_doubt() || fence_.is_open(work_.now()); }
  std::vector<HostStall> take_stalls() { return fence_.take_stalls(); }
  bool is_in_doubt() const { return lease_.at(own_time()) == Tenure::kInDoubt; }
  bool was_paused() const override { return lease_.is_revoked(); }
  void leave(Nanos patience) override;

 private:
  enum Stream : uint8_t { kHeartbeats, kMessages, kPackets, kStreams };

  Nanos own_time() const;
  HostSet open_peers() const { return first_hosts(all_.size()) & ~only(self_) & ~lost_ & ~farewelled_; }
  void send(Stream stream, HostId to, std::function<void(Member&)> arrival);
  void close_connections(HostId peer);
  void say_goodbye(HostId peer);
  void beat();
  void dial(PeerCall call, int trips, Nanos deadline, bool renews);
  void step();

  Simulation& simulation_;
  Wires& wires_;
  All& all_;
  const HostId self_;
  const Kernel kernel_;
  std::deque<TcpStream> streams_;  // By peer, then by kind.
  bool alive_ = true, overslept_ = false, failed_to_start_ = false;
  Nanos paused_until_{}, in_doubt_until_{};
  std::vector<std::pair<Nanos, Nanos>> pauses_;  // From when, and until when.
  std::vector<std::function<void()>> held_, held_in_doubt_;

  HostSet reset_by_ = 0;
  Membership membership_;
  Lease lease_;
  Fence fence_{[this] { return lease_.at(own_time()); }};
  ClockSync sync_;
  ClockCourse course_;
  HostSet lost_ = 0, suspected_ = 0, farewelled_ = 0;
  std::vector<News::Loss> unreported_;
  News news_;
  ToyWork work_;
  RunLife life_;
};

}  // namespace skein::sim
