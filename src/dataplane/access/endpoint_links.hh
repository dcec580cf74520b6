#pragma once

#include <algorithm>
#include <deque>
#include <span>
#include <unordered_map>

#include "dataplane/access/attachment.hh"
#include "dataplane/access/timer_tree.hh"
#include "dataplane/packet/ports.hh"
#include "dataplane/packet/real_queue.hh"
#include "model/placement/placement.hh"

namespace skein {

// The links of a share of the endpoints, to the engine and from it. It reads no clock and no payload: what
// becomes of a packet follows from the times at which packets enter, so a replay gets the same. For one
// thread at a time.
class EndpointLinks {
 public:
  struct Setup {
    const Network& network;
    const Placement& placement;
    Timeline& timeline;
    RealPool& pool;
    Accounts& accounts;
    Recorder& recorder;
    EnginePort& engine;
    EdgePort& edge;  // Only for expire().
    std::vector<EndpointId> endpoints;
  };

  explicit EndpointLinks(Setup setup);

  // A packet whose account has just been opened, in order of entry.sent. It is from one of these endpoints.
  // It waits here while its epoch is not built.
  void enter(RealHandle packet);
  // Any thread. As EdgePort::arrive.
  void arrive(RealHandle packet) noexcept;

  // No packet will enter before `entered`. Books what has arrived, sends those whose turn has come, samples
  // the links, and gives the engine its watermark. Returns the packets that are now known to be due at their
  // endpoints at packet->time, which the caller must take.
  [[nodiscard]] std::span<RealHandle> advance(RunTime entered);

  // Of the hindmost host that is not lost, at the last advance().
  RunTime least_progress() const { return std::ranges::min(progress_); }

  // Whether a host that wakes from a stall would have room for twice what this one holds, from every host.
  bool has_buffers_to_spare() const {
    return size_t{2} * setup_.pool.in_use() * setup_.placement.edge_hosts() < setup_.pool.capacity();
  }

  // Drops everything that is held, and all that comes later, as host_lost.
  void abandon();

 private:
  // Around a handover two satellites feed a downlink, and their hosts may be at different times.
  struct Downlink {
    std::vector<RealHandle> waiting;  // A heap, by when each reached its satellite.
    RunTime complete_until{};         // All that reached its satellite before this have arrived.
    bool is_busy = false;
  };

  size_t place_of(NodeId endpoint) const { return places_.at(endpoint); }
  NodeId receiver_of(const Entry& entry);
  void offer_up(RealHandle packet);
  bool is_up_without_gateway(const Epoch& epoch, NodeId server) const;
  void answer_without_router(RealHandle packet);
  void inject_crossed();
  void serve_uplinks(RunTime entered);
  void take_arrival(RealHandle packet);
  bool serve_downlink(size_t place, RunTime everywhere);
  bool serve_wired(size_t place, RunTime everywhere);
  void offer_down_before(size_t place, RunTime time);
  void sample_until(RunTime time);
  void begin_epoch(const Epoch& epoch);
  EdgeMarks marks_after(RunTime entered);
  bool measure_until(RunTime time);
  void measure(const Epoch& epoch);
  void narrow(EdgeMarks& marks, RunTime entered);

  const Setup setup_;
  const Nanos longest_traced_;
  EpochCursor cursor_;
  std::vector<RealHandle> at_routers_, at_endpoints_;  // Those that have crossed an uplink, or a downlink.
  std::deque<RealHandle> before_their_epochs_;
  std::deque<Attachment> attachments_;
  std::unordered_map<NodeId, size_t> places_;
  TimerTree up_turns_;
  RealQueue arrivals_;
  std::vector<Downlink> downlinks_;
  std::vector<size_t> busy_downlinks_;
  std::vector<RunTime> progress_;  // Of each host.
  RunTime entered_ = RunTime::min();
  RunTime next_epoch_{};
  // The least delays before `measured_until_`. They never rise, so they hold for packets that have waited
  // since an earlier epoch.
  Nanos to_satellites_ = std::chrono::milliseconds{10}, to_gateways_ = to_satellites_,
        trail_ = to_satellites_;
  RunTime measured_until_{};
  // The hosts that packets can enter by, from when no packet of an earlier slot waits.
  HostSet first_hosts_ = 0;
  std::optional<uint32_t> first_hosts_slot_;
  std::vector<EndpointId> far_members_;  // Of cells that another host keeps.
  bool has_members_of_cells_ = false;    // Their links are run by the engine.
  bool is_abandoned_ = false;
};

}  // namespace skein
