#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "model/handover/satellite_selector.hh"
#include "model/routing/route_builder.hh"
#include "model/timeline/choose_whole_flows.hh"
#include "model/timeline/object_pool.hh"
#include "model/topology/router_links.hh"

namespace skein {

struct BuildOptions {
  unsigned threads = 1;
  unsigned start_threads = 0;  // If more, it has these until SlotBuilder::end_start().
  // See TimelineOptions.
  std::vector<HostId> host_of_satellite;
  std::function<std::vector<uint8_t>(const Slot&)> assign_workers;
  ChooseWholeFlows choose_whole_flows;
  std::optional<RouteShare> route_share;
  // If set, routes lead to this node alone.
  NodeId only_to = kNoNode;
  // If this is set too, an epoch is right only along the path between the two, and has no digest.
  NodeId only_from = kNoNode;
  // Without routes a slot has its links, its terminals' satellites and the table's stride, but no ports.
  bool routes = true;
  // The caller says when each slot gets its ports and workers, and when it loses the ports: see SlotBuilder.
  bool routes_on_request = false;
  std::vector<uint32_t> choosers;  // See SatelliteSelector.
};

// Builds a scenario's slots in order.
class SlotBuilder {
 public:
  SlotBuilder(const Network& network, BuildOptions options);

  // Goes on from the slot `before`, which ends at `start`, by another calendar. Forgets all later slots.
  void resume(SkyVersion version, RunTime start, std::shared_ptr<const Slot> before);
  const SkyVersion& version() const { return version_; }

  // Goes on with BuildOptions::threads, on the caller's present cores.
  void end_start() { pool_.shrink(options_.threads); }
  // After that, goes on with more, but with no more than it has had.
  void widen(unsigned threads) {
    if (std::min(threads, widest_) <= pool_.size()) return;
    pool_.grow(std::min(threads, widest_));
    widest_ = options_.threads = pool_.size();
  }
  unsigned threads() const { return options_.threads; }
  // About how much longer all its work so far would have taken without BuildOptions::start_threads.
  Nanos time_saved() const;

  // Each slot's `epoch` is the one at which the last ended. Positions are those at its stretch's ends.
  std::shared_ptr<const Slot> build(uint64_t epoch, std::span<const Vec3> at_start,
                                    std::span<const Vec3> at_end);

  // In place of build(), for a slot that nobody will read. Only terminals' satellites are chosen, since later
  // choices depend on them. The next slot's links may all be new.
  std::shared_ptr<const Slot> pass_over(uint64_t epoch, std::span<const Vec3> at_start,
                                        std::span<const Vec3> at_end);

  // For a builder without `routes`: solves the newest slot's, as RouteBuilder::fill_in_parts does.
  void route_in_parts(const VisitColumns& visit, size_t most_bytes = 256 << 20) {
    route_builder_.fill_in_parts(*newest_, most_bytes, visit);
  }

  // For routes_on_request. Gives the oldest slot that lacks them its ports and workers, and returns its end.
  RunTime route_next();
  // Whether the slots that start later have most_tables_ahead().
  bool has_enough_tables_after(RunTime time) const;
  // Takes the ports from slots that end at or before `time`.
  void drop_routes_until(RunTime time);
  // Gives satellites these hosts in the slots that are built from now on.
  void place_next(std::vector<HostId> host_of) { options_.host_of_satellite = std::move(host_of); }
  // Adds to the rows that start to hold in `epoch`, at which it has just been resumed.
  void steer(uint64_t epoch, RouteRows rows);

 private:
  std::shared_ptr<Slot> begin(uint64_t epoch, std::span<const Vec3> at_start, std::span<const Vec3> at_end,
                              bool with_links);
  void add_rules(uint64_t epoch, Slot& slot) const;
  void place(Slot& slot, const Slot* before) const;
  void route(Slot& slot);
  Precedent precedent_for(const Slot& slot) const;
  void survey_sky(uint64_t epoch, Slot& slot);
  void attach_terminals(uint64_t epoch, Slot& slot);
  void list_new_links(uint64_t epoch, Slot& slot);
  uint64_t start_links(uint64_t epoch, uint32_t first, uint32_t end, Slot& slot) const;
  RunTime draw_outage_end(uint32_t terminal, uint64_t epoch) const;

  const Network& network_;
  BuildOptions options_;
  ThreadPool pool_;
  unsigned widest_ = pool_.size();
  RouterLinks router_links_;
  SatelliteSelector selector_;
  Columns columns_;
  RouteBuilder route_builder_;
  ObjectPool<Slot> slots_;
  SkyVersion version_;
  std::shared_ptr<const Slot> last_;
  std::shared_ptr<Slot> newest_;  // The last that was built here.
  std::deque<std::shared_ptr<Slot>> unrouted_, routed_;
  // By their starts: the first slot of each stretch that a change may yet displace, and the slot before it.
  std::map<RunTime, std::array<std::shared_ptr<const Slot>, 2>> first_slots_;
  Sky sky_;
  // Those of the newest epoch that was steered. A change may build its slot again, but no earlier one.
  uint64_t steered_epoch_ = 0;
  std::vector<RouteRows> steered_rows_;
};

}  // namespace skein
