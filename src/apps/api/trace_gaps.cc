#include "apps/api/trace_gaps.hh"

#include "model/topology/link_rates.hh"
#include "model/topology/rate_within_cell.hh"

namespace skein {

TraceGaps::TraceGaps(const Network& network, const Epoch& epoch, EndpointId endpoint)
    : network_(network),
      calendar_(*epoch.slot->version.calendar),
      endpoint_(endpoint),
      satellite_(epoch.slot->satellite_of[index_of(endpoint)]),
      least_(network.scenario().endpoints[index_of(endpoint)].least_noticed_gap),
      epoch_length_(epoch.end - epoch.start),
      epoch_end_(epoch.end),
      stretch_end_(network.epoch_start(network.grid_of(index_of(endpoint)).stretch_end(index_of(epoch.id)))),
      sight_(network, index_of(endpoint), satellite_),
      present_(columns_at(epoch.start)) {}

BucketChanges::Settings TraceGaps::settings_at(RunTime time, Direction direction) const {
  return terminal_changes({network_, calendar_}, network_.epoch_at(time), index_of(endpoint_), satellite_,
                          direction);
}

TraceGaps::Columns TraceGaps::columns_at(RunTime time) const {
  const uint32_t terminal = index_of(endpoint_);
  Columns columns;
  for (const Direction direction : {Direction::kUp, Direction::kDown}) {
    const BucketChanges::Settings settings = settings_at(time, direction);
    if (traced_rates(network_, terminal, direction, settings) && settings.rate.fixed_bps == 0)
      columns.each.push_back({&network_.trace(terminal, direction)->rate_bps, 0});
    if (const StepSeries& loss = network_.trace(terminal, direction)->loss; !loss.empty() && !settings.loss)
      columns.each.push_back({&loss, 1});
    if (settings.end_epoch <= network_.epoch_at(horizon(time)))
      columns.until = std::min(columns.until, network_.epoch_start(settings.end_epoch));
  }
  return columns;
}

// The gaps of a trace that repeats may join for ever, so they are followed only until well after the run.
RunTime TraceGaps::horizon(RunTime from) const {
  const Scenario& scenario = network_.scenario();
  return std::max(from, RunTime{scenario.duration + scenario.grace}) + std::chrono::minutes{10};
}

// It is followed only until terminals next choose, since another satellite may then be in the clear.
RunTime TraceGaps::end_of_obstruction(RunTime time) const {
  if (time >= stretch_end_ || !sight_.is_blocked(time)) return time;
  RunTime start = time - least_;
  for (RunTime change = start; change <= time; change = sight_.next_change(change, time + Nanos{1}))
    start = change;
  const RunTime end = sight_.next_change(time, std::max(stretch_end_, start + least_));
  if (end < start + least_) return time;
  return end > horizon(time) ? kNever : std::min(end, stretch_end_);
}

RunTime TraceGaps::next(RunTime time) const {
  RunTime first = kNever;
  for (RunTime from = time; from < std::min(first, epoch_end_); from = sight_.next_change(from, epoch_end_)) {
    if (end_of_obstruction(from) > from) first = from;
  }
  for (const Column& column : present_.each) {
    for (RunTime from = time; from < std::min(first, epoch_end_);) {
      const StepSeries::Step step = column.series->at(from);
      if (is_gap(column, step)) first = from;
      from = step.end;
    }
  }
  return first;
}

RunTime TraceGaps::end_of(RunTime time) const {
  if (time == kNever) return time;
  const RunTime last = horizon(time);
  Columns columns = columns_at(time);
  for (RunTime before = RunTime::min(); time != before && time != kNever;) {
    before = time;
    if (time >= columns.until) columns = columns_at(time);
    time = end_of_obstruction(before);
    for (const Column& column : columns.each) {
      const StepSeries::Step step = column.series->at(before);
      if (is_gap(column, step))
        time = std::max(time, before > last ? kNever : std::min(step.end, columns.until));
    }
  }
  return time;
}

LinkView TraceGaps::with_rates_from(RunTime time, LinkView link) const {
  const uint32_t terminal = index_of(endpoint_);
  const auto rate_of = [&](Direction direction, double present_bps) {
    const BucketChanges::Settings settings = settings_at(time, direction);
    const std::optional<TracedRates> rates = traced_rates(network_, terminal, direction, settings);
    if (!settings.new_rate_bps && (!rates || !rates->is_measured(time))) return present_bps;
    return rate_within_cell(network_, terminal, direction, time,
                            !rates ? settings.bucket.rate_bps : rates->mean(time, time + epoch_length_),
                            settings);
  };
  link.up_bps = rate_of(Direction::kUp, link.up_bps);
  link.down_bps = rate_of(Direction::kDown, link.down_bps);
  return link;
}

}  // namespace skein
