#pragma once

#include "apps/sandbox/sandbox.hh"
#include "base/brief_mutex.hh"
#include "base/fence.hh"
#include "base/run_clock.hh"
#include "base/task.hh"
#include "dataplane/access/accounts.hh"
#include "dataplane/access/timer_tree.hh"
#include "dataplane/edge/lan_rows.hh"
#include "dataplane/edge/release_queue.hh"
#include "dataplane/edge/station_map.hh"
#include "dataplane/io/packet_ring.hh"
#include "dataplane/io/packet_sender.hh"
#include "dataplane/packet/real_queue.hh"

namespace skein {

// Hands packets to a share of the stations, each at its time. Sending is most of the edge's work, so there
// are more transmitters than threads: a slow or stalled send holds up only its own transmitter's stations.
//
// A packet counts as released when its station's network stack takes it, so a wait in the queue of the core
// that runs that stack is lateness too.
class Transmitter final : public Task {
 public:
  struct Setup {
    HostId host{};
    const StationMap& stations;
    const Sandbox& sandbox;
    const RunClock& clock;
    Fence& fence;
    RealPool& pool;
    Accounts& accounts;
    Recorder* pcap = nullptr;  // Null unless packets are captured.
  };

  // Each station has a sending socket of its own, which this takes from `sandbox`. Packets count against it
  // while they wait in a queue that the station has set up with tc, and must take no room from others.
  Transmitter(const Setup& setup, StationShare share, Sandbox& sandbox);

  // Any thread. The packet is due at packet->time.
  void post(RealHandle packet) noexcept;
  // Any thread. A frame of the next hop's own, which is due at once and is no packet of the run. False if too
  // many wait.
  [[nodiscard]] bool post_answer(NodeId asker, std::string frame);
  // What is held, or posted later, is host_lost.
  void finish();

 private:
  struct Send {
    size_t packets = 0;
    size_t least_bytes = 0;  // That the kernel counts for it.
    RunTime written{};
    RunTime released{};  // The last time at which its station may not have taken it.
    DeviceGate::Verdict verdict;
  };

  struct Destination {
    Destination(Sandbox& sandbox, uint32_t station)
        : sender(sandbox.take_sending_socket(station)), devices(sandbox, station) {}

    PacketSender sender;
    DeviceGate devices;
    ReleaseQueue queue;
    RunTime served{};  // Its next send is no sooner.
    RunTime refusing_since = kNever;
    InterfaceState interface;
    std::optional<uint64_t> asked_in;  // The interfaces' version when `interface` was read, if it may hold.
    // Sends that may still wait in the kernel, oldest first, and their packets.
    std::deque<Send> untaken;
    std::deque<RealHandle> unrecorded;
    uint32_t uncounted = 0;  // Sends that its core is not known to have taken. It may wrap around.
  };

  bool is_called(RunTime now) const noexcept override;
  RunTime turn(RunTime now) override;
  void keep(RealHandle packet);
  void send_answers();
  bool release_to(size_t place, RunTime due_by);
  bool send_or_send_first(size_t place, SegmentRun& run);
  DeviceGate::Verdict judge_arrival(size_t place, std::string_view packet, RunTime now);
  Detail refusal_by_interface(size_t place, size_t bytes, RunTime now);
  RunTime time_handed_over(const PacketSender& sender, RunTime began,
                           std::chrono::system_clock::time_point system_began) const;
  void note_send(size_t place, std::deque<RealHandle>& ready, const SegmentRun& run, RunTime written,
                 DeviceGate::Verdict verdict);
  void await_taking(size_t place, Send send);
  void retry_or_drop(Destination& destination, std::deque<RealHandle>& ready, RunTime now);
  void record_taken();
  size_t count_taken(size_t place);
  size_t count_in_backlog(size_t place, size_t most);
  void record_releases(Destination& destination, size_t sends, Accounts::Deliveries& deliveries);
  void refresh(size_t place);
  void abandon();

  const Setup setup_;
  const StationShare share_;
  RealQueue posted_;
  BriefMutex answers_mutex_;
  std::vector<std::pair<NodeId, std::string>> answers_;  // Each with its endpoint.
  std::atomic<bool> has_answers_{false};
  alignas(64) std::deque<Destination> destinations_;
  TimerTree timers_;
  RunTime last_written_ = RunTime::min();
  RunTime stalled_until_ = RunTime::min();  // When it last ended a long pause with a packet due.
  uint64_t interfaces_version_ = 0;
  RunTime next_news_ = RunTime::min();
  std::vector<size_t> with_untaken_;  // Places in `destinations_`.
  LanRows lan_rows_;
};

}  // namespace skein
