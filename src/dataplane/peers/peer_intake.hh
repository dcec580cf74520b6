#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <vector>

#include "base/brief_mutex.hh"
#include "dataplane/exchange/ingress.hh"
#include "dataplane/peers/crossing_dealer.hh"
#include "dataplane/peers/duties.hh"
#include "dataplane/peers/payloads.hh"
#include "dataplane/peers/transit.hh"
#include "model/placement/effort.hh"

namespace skein {

// Hands other hosts' packets to this host's workers and edge, and turns their watermarks into one. For one
// thread at a time, except where noted.
class PeerIntake {
 public:
  PeerIntake(const EngineSetup& setup, Timeline& timeline, RealPool& real_pool, Exchange& exchange,
             Watermarks& watermarks, RealExits& real_exits, Payloads& payloads, Transit& transit);

  // These two are PeerPort's. `lock` is not held. It keeps other threads out, and is taken only for what
  // peers share, so one peer's synthetic packets are checked beside another's.
  bool receive(HostId from, std::string_view frame, std::unique_lock<BriefMutex>& lock);
  void caught_up();

  // Waits for this peer no more. Call once Exchange::is_lost.
  void lose(HostId peer);

  // For Effort::from.
  std::vector<Inflow> take_inflows();

  // Any thread. Adds what only it counts. Packets that workers have yet to take from it are in flight.
  void add_counts(Totals& totals) const;

 private:
  struct Peer {
    FrameMarks marks{Watermarks::kFirst};
    // Real packets behind one whose payload has not come, and the marks that hold once they are all in.
    std::deque<std::pair<RealHandle, Bound>> waiting;
    FrameMarks latest = marks;
    RunTime excused_until{};  // It rests, and has not been waited for.
    Inflow inflow;
    std::atomic<uint64_t> synthetic_received{0}, real_received{0};
  };

  std::optional<FrameMarks> check_crossings(const PackedCrossings& packets) const;
  bool take_real(Peer& peer, std::string_view& frame);
  void forget_payload(const Exchange::Dropped& dropped);
  void let_in(HostId from);
  bool try_to_deal(PackedCrossings& batch);
  RunTime route_held();
  void excuse_resting();
  void find_least_marks();

  const EngineSetup& setup_;
  const Nanos slack_;
  RealPool& real_pool_;
  Exchange& exchange_;
  Watermarks& watermarks_;
  RealExits& real_exits_;
  Payloads& payloads_;
  Transit& transit_;
  Ingress ingress_;
  EpochCursor duty_cursor_;
  Duties duties_;
  std::deque<Peer> peers_;
  HostSet with_endpoints_ = 0;
  HostSet unsettled_ = 0;                 // Peers whose marks are not their latest.
  FrameMarks least_{Watermarks::kFirst};  // Of all peers.
  bool is_least_stale_ = false;
  CrossingDealer dealer_;
  // Until the slot of their earliest packet is in sight. A host that is behind holds millions of packets.
  std::multimap<RunTime, PackedCrossings> held_;
  std::atomic<uint64_t> real_without_room_{0};
};

}  // namespace skein
