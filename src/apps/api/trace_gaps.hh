#pragma once

#include <vector>

#include "apps/api/link_view.hh"
#include "model/topology/epoch.hh"
#include "model/topology/sight_line.hh"

namespace skein {

inline bool notices_gaps(const Network& network, EndpointId endpoint) {
  return network.scenario().endpoints[index_of(endpoint)].least_noticed_gap > Nanos{0};
}

// When an endpoint's trace has no rate or loses everything, either way, or its satellite is obstructed, for
// long enough to be noticed. What an event replaces has no gaps meanwhile, by the events known in this epoch.
// Gaps that overlap are one.
class TraceGaps {
 public:
  TraceGaps(const Network& network, const Epoch& epoch, EndpointId endpoint);

  // The first time in a gap, from `time` to the epoch's end, or kNever.
  RunTime next(RunTime time) const;
  // The first time from `time` on that is in no gap, or kNever.
  RunTime end_of(RunTime time) const;
  // The link with the rates that it has for an epoch's length from `time`.
  LinkView with_rates_from(RunTime time, LinkView link) const;

 private:
  struct Column {
    const StepSeries* series = nullptr;
    double in_gap = 0;
  };

  // Those that no event replaces.
  struct Columns {
    std::vector<Column> each;
    RunTime until = kNever;  // When that may change.
  };

  BucketChanges::Settings settings_at(RunTime time, Direction direction) const;
  Columns columns_at(RunTime time) const;
  RunTime horizon(RunTime from) const;
  // `time` itself unless it is in an obstruction that is noticed.
  RunTime end_of_obstruction(RunTime time) const;
  bool is_gap(const Column& column, const StepSeries::Step& step) const {
    return step.value == column.in_gap && step.start + least_ <= step.end;
  }

  const Network& network_;
  const Calendar& calendar_;
  EndpointId endpoint_;
  NodeId satellite_;
  Nanos least_, epoch_length_;
  RunTime epoch_end_, stretch_end_;
  SightLine sight_;
  Columns present_;
};

}  // namespace skein
