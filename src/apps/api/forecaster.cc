#include "apps/api/forecaster.hh"

#include <algorithm>
#include <cmath>
#include <utility>

#include "apps/api/trace_gaps.hh"
#include "apps/api/unannounced.hh"
#include "base/random.hh"
#include "model/topology/epoch.hh"

namespace skein {
namespace {

enum class Draw : uint8_t { kFalseAlarm, kWarning };

Random draws(const Network& network, Draw draw, EndpointId endpoint, RunTime time) {
  return Random(key_of(network.scenario().seed, Purpose::kNotice, draw, network.draw_key(index_of(endpoint)),
                       to_ns(time)));
}

// A measurement has its handovers in it, so the sky's mean nothing to an application.
bool has_own_handovers(const Endpoint& endpoint) {
  const auto is_measured = [](const LinkTrace& trace) {
    return trace.replaces_rate() || (!trace.loss.empty() && !trace.mean_share);
  };
  return is_measured(endpoint.up_trace) || is_measured(endpoint.down_trace);
}

Nanos part_of(Nanos span, double part) {
  return Nanos{std::llround(static_cast<double>(span.count()) * part)};
}

}  // namespace

void Forecaster::look_at(const Epoch& epoch, std::vector<NoticePlan>& out) {
  const OutageSettings& outages = network_.terminal_settings(index_of(endpoint_)).outages;
  const LinkView before = std::exchange(link_, view_link(network_, epoch, endpoint_));
  const Nanos outage = std::max(link_.outage_end - epoch.start, Nanos{0});
  // A server has no rates, and no notices of its own.
  const bool outage_begins = link_.has_rates && outage > Nanos{0} && link_.outage_end != before.outage_end;
  const bool changes = epoch.start > RunTime{} && (link_.satellite != before.satellite ||
                                                   link_.has_rates != before.has_rates || outage_begins);
  const bool has_gaps = notices_gaps(network_, endpoint_) && link_.is_up;
  const bool is_new_sky = std::exchange(version_, epoch.slot->version.number) != epoch.slot->version.number;
  if (has_gaps && before.is_up && std::max(gap_end_, usable_at_) > epoch.start && (is_new_sky || changes))
    revise_gap(epoch, before.outage_end, out);
  bool is_surprise = false;
  if (changes) {
    const LinkChange change{endpoint_, epoch.start, before.satellite, link_, outage};
    out.push_back(has_gaps ? forecast_through_gaps(change, {network_, epoch, endpoint_}) : forecast(change));
    is_surprise = is_unannounced(network_, epoch, change);
    out.back().missed |= is_surprise;
    out.back().is_silent = has_gaps &&
                           has_own_handovers(network_.scenario().endpoints[index_of(endpoint_)]) &&
                           !outage_begins && before.is_up;
  }
  if (outage_begins) last_outage_ = outage;
  if (has_gaps) look_for_gaps(epoch, is_surprise && !before.is_up, out);

  // Not in the extra slots that events start: one on another continent starts them too.
  const uint64_t number = index_of(epoch.id);
  if (number == network_.grid_of(index_of(endpoint_)).stretch_start(number))
    draw_false_alarm(number, changes || epoch.start == RunTime{});
  if (false_alarm_at_ >= epoch.end) return;
  const RunTime at = std::exchange(false_alarm_at_, kNever);
  if (link_.satellite == kNoNode) return;
  out.push_back(forecast({endpoint_, at, link_.satellite, likely_successor(epoch),
                          std::max(last_outage_, outages.outage - outages.overlap), true}));
}

// As for handovers, there is no notice of a gap that the run starts in.
void Forecaster::look_for_gaps(const Epoch& epoch, bool returns_unannounced, std::vector<NoticePlan>& out) {
  const TraceGaps gaps{network_, epoch, endpoint_};
  for (RunTime start = gaps.next(std::max(epoch.start, gap_end_)); start != kNever;
       start = gaps.next(gap_end_)) {
    gap_end_ = gaps.end_of(start);
    if (start == RunTime{}) continue;
    last_outage_ = outage_between(start, gap_end_);
    out.push_back(forecast_through_gaps({endpoint_, start, link_.satellite, link_, last_outage_}, gaps));
    out.back().missed |= returns_unannounced && start == epoch.start;
  }
}

// A plan could not know of a change that was made since, nor of the next satellite's events. They may move
// the end of the present gap, or of one that an outage was to run into.
void Forecaster::revise_gap(const Epoch& epoch, RunTime planned_outage_end, std::vector<NoticePlan>& out) {
  const TraceGaps gaps{network_, epoch, endpoint_};
  const RunTime end = gaps.end_of(epoch.start);
  const bool gap_has_moved = gap_end_ > epoch.start && std::exchange(gap_end_, end) != end;
  const bool plan_has_moved =
      usable_at_ > epoch.start && gaps.end_of(std::max(end, planned_outage_end)) != usable_at_;
  if (!gap_has_moved && !plan_has_moved) return;
  out.push_back(forecast_through_gaps({endpoint_, epoch.start, link_.satellite, link_, Nanos{0}}, gaps));
  out.back().revises_gap = true;
}

// The link is usable once it is in neither a handover's outage nor a gap.
NoticePlan Forecaster::forecast_through_gaps(LinkChange change, const TraceGaps& gaps) {
  const Nanos own_outage = change.outage;
  const RunTime usable = gaps.end_of(std::max(gaps.end_of(change.at), link_.outage_end));
  change.outage = outage_between(change.at, usable);
  if (usable != kNever && usable > std::max(change.at, link_.outage_end))
    change.next = gaps.with_rates_from(usable, change.next);
  NoticePlan plan = forecast(change);
  plan.settle_at = usable_at_ = usable;
  plan.own_outage = own_outage;
  return plan;
}

// One with no end is given as lasting while applications run.
Nanos Forecaster::outage_between(RunTime start, RunTime end) const {
  const Scenario& scenario = network_.scenario();
  return (end == kNever ? std::max(start, RunTime{scenario.duration + scenario.grace}) : end) - start;
}

// A false alarm names the stretch's start, where real handovers happen, unless a real one is there already.
void Forecaster::draw_false_alarm(uint64_t first_epoch, bool starts_with_change) {
  const Scenario& scenario = network_.scenario();
  const RunTime start = network_.epoch_start(first_epoch);
  const RunTime end = network_.epoch_start(network_.grid_of(index_of(endpoint_)).stretch_end(first_epoch));
  Random random = draws(network_, Draw::kFalseAlarm, endpoint_, start);
  false_alarm_at_ = kNever;
  if (start >= RunTime{scenario.duration} || random.uniform() >= scenario.notices.false_alarm) return;
  const Nanos length = std::min(end, RunTime{scenario.duration}) - start;
  false_alarm_at_ = start + (starts_with_change ? part_of(length, 0.25 + 0.5 * random.uniform()) : Nanos{0});
}

// The nearest satellite of those linked to the present one, or else the present one. Rates stay as they are.
LinkView Forecaster::likely_successor(const Epoch& epoch) const {
  const Slot& slot = *epoch.slot;
  const Vec3 here = network_.terminal_site(index_of(endpoint_), index_of(epoch.id)).position;
  const uint32_t present = index_of(link_.satellite);
  LinkView best = link_;
  for (uint32_t link = slot.first_link[present]; link < slot.first_link[present + 1]; ++link) {
    const NodeId neighbour = slot.links[link].to;
    if (!network_.is_satellite(neighbour)) break;
    const Vec3 way = epoch.positions[index_of(neighbour)] - here;
    const Nanos delay = network_.terminal_settings(index_of(endpoint_)).access_delay +
                        epoch.endpoints[index_of(endpoint_)].added_delay +
                        part_of(std::chrono::seconds{1}, std::sqrt(dot(way, way)) / kLightSpeed);
    if (best.satellite != link_.satellite && delay >= best.delay) continue;
    best.satellite = neighbour;
    best.delay = delay;
  }
  return best;
}

NoticePlan Forecaster::forecast(const LinkChange& change) const {
  const NoticeSettings& settings = network_.scenario().notices;
  Random random = draws(network_, Draw::kWarning, endpoint_, change.at);
  const Nanos jitter = part_of(settings.jitter, 2 * random.uniform() - 1);
  const bool missed = !change.false_alarm && random.uniform() < settings.miss;
  return {.change = change,
          .warn_at = std::clamp(change.at - settings.lead + jitter, RunTime{}, change.at),
          .settle_at = change.false_alarm ? change.at : change.at + change.outage,
          .told_outage =
              change.outage + part_of(change.outage, settings.outage_error * (2 * random.uniform() - 1)),
          .own_outage = change.outage,
          .missed = missed};
}

}  // namespace skein
