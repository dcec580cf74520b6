#pragma once

#include "base/task.hh"
#include "dataplane/engine/forwarder.hh"
#include "dataplane/engine/intake.hh"
#include "dataplane/engine/lateness_meter.hh"
#include "dataplane/engine/ledger.hh"
#include "dataplane/engine/long_waits.hh"
#include "dataplane/engine/lull.hh"
#include "dataplane/engine/plane_mover.hh"
#include "dataplane/engine/uplink_mover.hh"
#include "dataplane/peers/draining_links.hh"

namespace skein {

// A slab of the constellation, with its part of the release area. Any thread may run it, one at a time. Its
// turn is one window, and is due at that window's end. It is given the scheduler's horizon for
// the time.
class Worker final : public Task {
 public:
  // What it shares with the host's other workers. It gives each of its own parts only some of them.
  struct Shared {
    const EngineSetup& setup;
    Timeline& timeline;
    Pools& pools;
    BirthSupply& births;
    AccessLinks& downlinks;
    BucketStore& buckets;
    RouterQueueStore& queues;
    Exchange& exchange;
    RealExits& real_exits;
    Ledger& ledger;
    Watermarks& watermarks;
    Transit& transit;
    HandoffDealer& handoffs;
    PlaneMover& mover;
    UplinkMover& uplink_mover;
    Lull& lull;
    UserStore* users = nullptr;  // Null if there are no connections.
    Lead* lead = nullptr;        // Null if the run has none.
    // Only for the front.
    PairWatch* pairs = nullptr;
    FeedOutlook* outlook = nullptr;
    std::span<HugeArray<RouterCounts>> real_counts{};
  };

  Worker(const Shared& shared, unsigned number);

  // It must outlive this.
  void count_demands_by(DemandMeter& meter) { fates_.demands = &meter; }
  // Makes its counts exact, once no thread runs it.
  void finish();
  void add_to(Census& census);

 private:
  bool is_called(RunTime /*now*/) const noexcept override { return false; }
  RunTime turn(RunTime horizon) override;
  std::unique_ptr<UserKeeper> make_user_keeper(const Shared& shared);
  std::unique_ptr<Tap> make_tap(const Shared& shared);
  std::unique_ptr<FrontDesk> make_desk(const Shared& shared);
  bool read_clock();
  bool is_ready();
  bool has_moved_in(RunTime start);
  void run_window();
  void adopt_epoch(RunTime start);
  void note_draining_links();
  void receive();
  bool run_uplinks(RunTime until);
  void run_cells(RunTime end);
  Nanos lookahead_in_next_epoch(RunTime now);
  void note_holdings();
  void flush();
  void report(RunTime now);
  void pace_drain(RunTime now);

  const EngineSetup& setup_;
  BirthSupply& births_;
  Ledger& ledger_;
  Watermarks& watermarks_;
  PlaneMover& mover_;
  UplinkMover& uplink_mover_;
  Lull& lull_;
  const AccessLinks& downlinks_;
  unsigned number_;
  EpochCursor cursor_;
  const Epoch* epoch_ = nullptr;
  RunTime epoch_end_{};
  uint64_t epoch_waits_ = 0;
  bool host_has_satellites_ = true;
  uint32_t idle_downlinks_ = 0;  // Since it last had, this many of the first terminals' were found idle.

  RouterWheels arrivals_;
  Buckets buckets_;
  Fates fates_;
  Deliveries deliveries_;
  Post post_;
  Dispatcher dispatcher_;
  std::unique_ptr<UserKeeper> users_;
  std::unique_ptr<CellKeeper> cells_;
  Nanos cell_lookahead_;
  Intake intake_;
  DueList due_;
  LatenessMeter lateness_;
  std::unique_ptr<Tap> tap_;         // With a lead it has one of
  std::unique_ptr<FrontDesk> desk_;  // these two.
  Forwarder forwarder_;
  LongWaits long_waits_;

  DrainingLinks draining_{setup_.network};
  Nanos draining_lookahead_{};
  uint64_t releases_ = 0;       // As of the last whole millisecond.
  std::optional<RunTime> now_;  // As last read.
};

}  // namespace skein
