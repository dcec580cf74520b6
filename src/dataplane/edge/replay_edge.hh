#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>

#include "apps/api/notice_publisher.hh"
#include "base/task.hh"
#include "dataplane/access/endpoint_links.hh"
#include "dataplane/edge/entry_feed.hh"
#include "dataplane/edge/station_map.hh"

namespace skein {

struct ReplayEdgeSetup {
  const Network& network;
  const Placement& placement;
  HostId host{};
  Timeline& timeline;
  RealPool& pool;
  std::function<EnginePort&()> open_engine_port;
  Recorder& recorder;
  std::filesystem::path entries;  // Every host's, as in ReplayPlan. Empty for none.
  RunTime end{};                  // Of synthetic traffic.
};

// A share of an offline run's edge: the same endpoints' links as in real time, with recorded packets in place
// of applications. Any thread may call it.
class ReplayEdge final : public EdgePort, public Task {
 public:
  ReplayEdge(const ReplayEdgeSetup& setup, StationShare share);

  // Lets no more packets in.
  void close_entry() { is_closed_ = true; }
  // Whether every packet has entered.
  bool is_spent() const { return is_spent_; }
  // Call once the workers have stopped. Packets still held are recorded as host_lost.
  void finish() { links_.abandon(); }
  // As they stood at that whole second, or now if it has not come. It forgets earlier seconds.
  Totals totals(RunTime second) const;

  void arrive(RealHandle packet) noexcept override { links_.arrive(std::move(packet)); }
  void drop(RealHandle packet, Fate fate, Detail detail) noexcept override {
    accounts_.drop(*packet, fate, detail);
  }
  RealHandle expire(RealHandle packet, RunTime answered) noexcept override;

 private:
  struct SteppedClock final : RunClock {
    RunTime now() const noexcept override { return time; }
    Nanos error_bound() const noexcept override { return Nanos{0}; }

    RunTime time{};
  };

  bool is_called(RunTime now) const noexcept override { return last_turn() < now; }
  RunTime turn(RunTime now) override;

  bool enters_here(const Entry& entry) const;
  void advance_to(RunTime time);
  void enter(Entry entry);
  bool record_handovers(RunTime until);

  const ReplayEdgeSetup setup_;
  const StationMap stations_;
  const StationShare share_;
  Accounts accounts_;
  mutable std::mutex mutex_;
  mutable std::map<RunTime, Totals> seconds_;  // Under mutex_.
  std::atomic<bool> is_closed_ = false, is_spent_ = false;

  EntryFeed feed_;
  EndpointLinks links_;
  EnginePort& answers_;  // Routers' ICMP messages cross no uplink, so they need a watermark of their own.
  RunTime entered_{};
  SteppedClock clock_;
  std::optional<NoticePublisher> notices_;  // Until the run's end.
};

}  // namespace skein
