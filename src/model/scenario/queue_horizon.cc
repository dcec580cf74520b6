#include "model/scenario/queue_horizon.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "model/scenario/limits.hh"
#include "model/scenario/rain.hh"
#include "model/scenario/reading.hh"
#include "model/scenario/sample.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

Nanos at_least(double seconds) { return Nanos{static_cast<int64_t>(std::ceil(seconds * 1e9))}; }

// Terminals may change satellite at each regular slot, and each minute within a long one.
Nanos shortest_slot(const Scenario& scenario) {
  const TimeSettings& time = scenario.time;
  const double slot_s = to_seconds(std::min<Nanos>(scenario.handover.slot, 60s)) / time.dilation;
  return std::max(time.epoch, at_least(std::min(slot_s, 1e6)) - time.epoch);
}

bool sets_rates(const Event& event) {
  return event.alters_rate(Direction::kUp) || event.alters_rate(Direction::kDown);
}

bool sets_buckets(const Event& event) { return sets_rates(event) || event.queue || event.burst_bytes; }

// It concerns the same queues as handovers do.
Event every_terminal_down(RunTime known) { return {.area = Area{}, .down = true, .known = known}; }

bool sets_links(const Event& event) { return event.down || !event.handover_to.empty(); }

// No place is nearer to another than their latitudes are.
bool may_overlap(const Area& a, const Area& b) {
  constexpr double kLeastMetresPerDegree = 110'000;
  return a.radius_m == 0 || b.radius_m == 0 ||
         std::fabs(a.lat_deg - b.lat_deg) * kLeastMetresPerDegree <= a.radius_m + b.radius_m;
}

}  // namespace

double bytes_in_queue(const QueueLimit& queue, double rate_bps) {
  const auto amount = static_cast<double>(queue.amount);
  if (queue.unit == QueueLimit::Unit::kNanoseconds)
    return std::max(amount / 1e9 * rate_bps / 8, static_cast<double>(queue.least_bytes));
  return queue.unit == QueueLimit::Unit::kPackets ? amount * kFullPacketBytes : amount;
}

double largest_packet_bytes(const Scenario& scenario) {
  double largest = kFullPacketBytes;
  for (const Traffic& traffic : scenario.traffic) {
    for (const SizeShare& size : traffic.sizes) largest = std::max<double>(largest, size.bytes);
  }
  return largest;
}

QueueHorizon::QueueHorizon(const Scenario& scenario)
    : epoch_(scenario.time.epoch),
      shortest_slot_(shortest_slot(scenario)),
      satellite_(scenario.satellite),
      isl_(scenario.isl),
      gateway_(scenario.gateway),
      packet_bytes_(largest_lump_bytes(scenario)),
      chooses_by_ground_(scenario.handover.policy == HandoverSettings::Policy::kGround ||
                         scenario.handover.policy == HandoverSettings::Policy::kCapacity),
      chooses_by_capacity_(scenario.handover.policy == HandoverSettings::Policy::kCapacity),
      counts_every_slot_(!scenario.waivers.follows(Rule::kOutagesOfHandovers)),
      waits_for_groups_(!scenario.waivers.follows(Rule::kGroupsTimedAgain)) {
  for (const Gateway& gateway : scenario.gateways) gateways_.insert(gateway.name);
  for (const Endpoint& endpoint : scenario.endpoints) {
    endpoints_.insert(endpoint.name);
    if (scenario.handover.max_terminals != HandoverSettings{}.max_terminals)
      lead_terminals_.insert(endpoint.name);
    if (const auto cell = endpoint.settings.cell; cell && !scenario.cells[*cell].groups.empty())
      lead_terminals_.insert(endpoint.name);
  }
  std::set<std::pair<uint32_t, Direction>> used;
  for (const Traffic& traffic : scenario.traffic) {
    for (const uint32_t group : traffic.from) used.emplace(group, Direction::kUp);
    for (const uint32_t group : traffic.to) used.emplace(group, Direction::kDown);
    if (!traffic.users) continue;
    for (const uint32_t group : traffic.from) used.emplace(group, Direction::kDown);
    for (const uint32_t group : traffic.to) used.emplace(group, Direction::kUp);
  }
  for (const auto& [number, direction] : used) {
    const TerminalGroup& group = scenario.terminal_groups[number];
    senders_.push_back({group.name, group.settings, direction});
  }
  if (scenario.own_links.most_rate_bps > 0) {
    for (const auto& table : scenario.own_links.tables) add_rates(*table);
  }
  std::vector<const Event*> events;
  for (const Event& event : scenario.events) events.push_back(&event);
  std::ranges::stable_sort(events, {}, [this](const Event* event) { return next_epoch(event->at); });
  for (const Event* event : events) add(*event, false);
}

RunTime QueueHorizon::next_epoch(RunTime time) const {
  return time == kNever ? time : RunTime{(time.time_since_epoch() + epoch_ - 1ns) / epoch_ * epoch_};
}

bool QueueHorizon::is_satellite(const std::string& name) const {
  return !gateways_.contains(name) && !endpoints_.contains(name);
}

// No other event gives a synthetic terminal a handover, and so an outage.
bool QueueHorizon::may_move_terminals(const Event& event) const {
  const auto leads = [this](const std::string& name) { return lead_terminals_.contains(name); };
  if (std::ranges::any_of(event.names, leads)) return sets_links(event);
  if (event.area) return event.down && !lead_terminals_.empty();
  return event.down && event.names.size() == 1 && is_satellite(event.names.front());
}

void QueueHorizon::add(const Event& event, bool was_put_off) {
  const Name name = subject_of(event);
  const RunTime start = next_epoch(event.at), until = std::max(next_epoch(event.until), start + epoch_);
  if (was_put_off) put_off_until_[name] = start;
  if (counts_every_slot_ ? sets_links(event) : may_move_terminals(event)) extra_slots_.insert({start, until});
  const auto names = [&](const std::set<std::string>& some) {
    return std::ranges::any_of(event.names, [&](const std::string& one) { return some.contains(one); });
  };
  if (!sets_buckets(event) || names(endpoints_)) return;

  Subject& subject = (event.area         ? areas_
                      : names(gateways_) ? antennas_
                      : name.size() == 1 ? satellites_
                                         : laser_links_)[name];
  subject.area = event.area;
  if (event.times_again) known_.clear();  // It may have stretched a queue.
  ++count_;
  for (const Direction direction : {Direction::kUp, Direction::kDown}) {
    const auto note = [&](std::array<Steps, 2>& steps, RateChange rate) {
      set(steps[static_cast<size_t>(direction)], until,
          {start, count_, rate, {}, next_epoch(start + event.ramp)});
    };
    if (const std::optional<RateChange> rate = event.rate_for(direction)) note(subject.rates, *rate);
    if (event.rain_mm_h) note(subject.rains, {0, share_in_rain(direction, *event.rain_mm_h)});
  }
  if (event.queue) set(subject.queue, until, {start, count_, {}, *event.queue});
}

// A row is like an event that is older than any other. Once it has ended, what is queued may still go at its
// rate, or at the usual one.
void QueueHorizon::add_rates(const LinkTable& table) {
  for (const LinkTable::Row& row : table.rows) {
    const auto [a, b] = std::minmax(table.names[row.a], table.names[row.b]);
    Subject& subject = laser_links_[{a, b}];
    const double rate_bps = row.rate_bps > 0 ? row.rate_bps : isl_.rate_bps;
    subject.listed[next_epoch(row.at)] = {rate_bps, rate_bps};
    if (row.until != kNever)
      subject.listed.try_emplace(next_epoch(row.until), std::minmax(rate_bps, isl_.rate_bps));
  }
}

void QueueHorizon::set(Steps& steps, RunTime until, const Setting& setting) {
  steps.try_emplace(RunTime::min());
  const auto split = [&](RunTime time) {
    return steps.try_emplace(time, std::prev(steps.upper_bound(time))->second).first;
  };
  const auto end = until == kNever ? steps.end() : split(until);
  for (auto step = split(setting.start); step != end; ++step) {
    if (setting.is_newer_than(step->second)) step->second = setting;
  }
}

RunTime QueueHorizon::first_chance(const Event& change, SeenQueues seen) {
  const RunTime known = next_epoch(change.known);
  const auto put_off = put_off_until_.find(subject_of(change));
  const RunTime first = put_off == put_off_until_.end() ? known : std::max(known, put_off->second);
  const RunTime horizon = concerned(change, {known, seen});
  return horizon > known ? std::max(first, next_epoch(horizon + 1ns)) : first;
}

RunTime QueueHorizon::first_handover(RunTime known) { return first_chance(every_terminal_down(known)); }

// A packet has the loss and the delay of the epoch in which it comes, and an endpoint's queues hold theirs.
RunTime QueueHorizon::concerned(const Event& change, const Query& query) {
  RunTime horizon = query.known;
  const auto include = [&](RunTime time) { horizon = std::max(horizon, time); };
  if (!sets_buckets(change) && !sets_links(change)) return horizon;
  const Name name = subject_of(change);
  const auto satellites = std::ranges::count_if(change.names, [&](auto& one) { return is_satellite(one); });
  const auto gateway = std::ranges::find_if(change.names, [&](auto& one) { return gateways_.contains(one); });
  const auto endpoint =
      std::ranges::find_if(change.names, [&](auto& one) { return endpoints_.contains(one); });
  const bool ends_satellite = change.down && change.names.size() == 1 && satellites == 1;

  if (endpoint != change.names.end()) {
    const bool is_server_cut = chooses_by_ground_ && change.down && gateway != change.names.end();
    if ((sets_links(change) && lead_terminals_.contains(*endpoint)) || is_server_cut)
      include(at_terminals(change, query));
    return horizon;
  }
  // Under `capacity`, whatever alters the room on a satellite or an antenna may move any terminal.
  if (chooses_by_capacity_ &&
      (change.area ? change.down : sets_rates(change) && satellites < 2 && !change.cell))
    include(until_timed_again(every_terminal_down(query.known), query));
  if (change.area) return std::max(horizon, until_timed_again(change, query));
  if (ends_satellite || (change.down && chooses_by_ground_)) include(at_terminals(change, query));
  // Gateways then also choose by the room that the others leave.
  if (gateway != change.names.end())
    include(at_antennas(chooses_by_capacity_ && change.down ? "" : *gateway, query));
  const bool alters_room = chooses_by_capacity_ && sets_rates(change) && !change.cell && satellites == 1 &&
                           change.names.size() == 1;
  if ((ends_satellite || alters_room) && !gateways_.empty()) include(at_antennas("", query));
  if (satellites == 2 || ends_satellite) include(at_laser_links(name, query));
  if (satellites == 1 && change.names.size() == 1) include(at_satellites(name, query));
  return horizon;
}

std::vector<const QueueHorizon::Subject*> QueueHorizon::find(const std::vector<Name>& names) const {
  std::vector<const Subject*> found;
  for (const Name& name : names) {
    for (const auto* subjects : {&satellites_, &laser_links_, &antennas_, &areas_}) {
      if (const auto subject = subjects->find(name); subject != subjects->end())
        found.push_back(&subject->second);
    }
  }
  return found;
}

// With no names, at any satellite.
RunTime QueueHorizon::at_satellites(const Name& satellites, const Query& query) {
  const auto of = [&](const Name& name) {
    return horizon({name, satellite_, find({name})}, query.known, query);
  };
  RunTime latest = query.known;
  for (const std::string& satellite : satellites) latest = std::max(latest, of({satellite}));
  if (!satellites.empty()) return latest;
  for (const auto& [name, subject] : satellites_) latest = std::max(latest, of(name));
  return std::max(latest, of({}));
}

// A link is booked as a packet reaches its satellite, for the time at which that one's bucket lets it go.
// With one end, these are all that satellite's.
RunTime QueueHorizon::at_laser_links(const Name& ends, const Query& query) {
  const RunTime joined = at_satellites(ends.size() == 2 ? ends : Name{}, query);
  const auto of = [&](const Name& name) { return horizon({name, isl_, find({name})}, joined, query); };
  if (ends.size() == 2) return of(ends);
  RunTime latest = of({});
  for (const auto& [name, subject] : laser_links_) {
    if (std::ranges::count(name, ends.front()) > 0) latest = std::max(latest, of(name));
  }
  return latest;
}

// With no name, at any gateway.
RunTime QueueHorizon::at_antennas(const std::string& gateway, const Query& query) {
  const RunTime joined = at_satellites({}, query);
  const auto of = [&](const Name& name, const std::string& own) {
    return horizon({.name = name,
                    .usual = gateway_.bucket,
                    .all = find({name, {own}}),
                    .least_fraction = gateway_.reach.rate_at_min_elevation},
                   joined, query);
  };
  RunTime latest = gateway.empty() ? of({}, "") : of({gateway}, gateway);
  for (const auto& [name, subject] : antennas_) {
    const std::string& own = gateways_.contains(name.front()) ? name.front() : name.back();
    if (gateway.empty() || own == gateway) latest = std::max(latest, of(name, own));
  }
  return latest;
}

// Packets that leave later are timed again, but whether one finds room is settled as it reaches its
// satellite.
RunTime QueueHorizon::until_timed_again(const Event& change, const Query& query) {
  if (waits_for_groups_) return at_terminals(change, query);
  const RunTime reach = std::max(query.known + kChangeReach - 1ns, at_satellites({}, query));
  return std::min(at_terminals(change, {query.known, query.seen, reach}), reach);
}

RunTime QueueHorizon::at_terminals(const Event& change, const Query& query) {
  // What goes down may take the rest of its cell to another satellite.
  const Area area = change.down && !lead_terminals_.empty() ? Area{} : change.area.value_or(Area{});
  RunTime latest = query.known;
  for (const auto& [group, settings, direction] : senders_) {
    const auto has = [&own = group](const Area& some) { return some.group.empty() || some.group == own; };
    if (!has(area) ||
        !(sets_links(change) || change.alters_rate(direction) || change.queue || change.burst_bytes))
      continue;
    const RunTime joined = direction == Direction::kUp ? query.known : at_satellites({}, query);
    const OutageSettings& outages = settings.outages;
    const Name whole = subject_of({.area = Area{group}});
    const Buckets of_group{whole,
                           settings.bucket(direction),
                           find({whole}),
                           {},
                           direction,
                           settings.noise(direction).rate_spread_bps,
                           settings.reach.rate_at_min_elevation,
                           outages.holds() ? std::max(outages.outage, outages.outage_max) : 0ns};
    latest = std::max(latest, horizon(of_group, joined, query));
    for (const auto& [name, region] : areas_) {
      if (name == whole || !has(*region.area) || !may_overlap(*region.area, area)) continue;
      Buckets of_region = of_group;
      of_region.name.insert(of_region.name.end(), name.begin(), name.end());
      of_region.all.push_back(&region);
      for (const auto& [other_name, other] : areas_) {
        if (has(*other.area) && may_overlap(*region.area, *other.area)) of_region.some.push_back(&other);
      }
      latest = std::max(latest, horizon(of_region, joined, query));
    }
  }
  return latest;
}

QueueHorizon::Limits QueueHorizon::limits_at(const Buckets& buckets, RunTime time) {
  Limits limits;
  // The newest that all have, and then each newer one that some may have.
  const auto candidates_at = [&](RunTime when, const auto& steps_of) {
    std::vector<Setting> found(1);
    const auto at = [&](const Subject* subject) {
      const Steps& steps = steps_of(*subject);
      const auto next = steps.upper_bound(when);
      if (next != steps.end() && when == time) limits.until = std::min(limits.until, next->first);
      return steps.empty() ? Setting{} : std::prev(next)->second;
    };
    for (const Subject* subject : buckets.all) {
      if (const Setting one = at(subject); one.is_newer_than(found.front())) found.front() = one;
    }
    for (const Subject* subject : buckets.some) {
      if (const Setting one = at(subject); one.is_newer_than(found.front())) found.push_back(one);
    }
    return found;
  };
  std::pair usual_bps{buckets.usual.rate_bps, buckets.usual.rate_bps + buckets.spread_bps};
  for (const Subject* subject : buckets.all) {
    const auto next = subject->listed.upper_bound(time);
    if (next != subject->listed.end()) limits.until = std::min(limits.until, next->first);
    if (next != subject->listed.begin()) usual_bps = std::prev(next)->second;
  }
  // A ramp is somewhere between its own setting and those that held just before it.
  const auto candidates = [&](const auto& steps_of) {
    std::vector<Setting> found;
    for (std::set<RunTime> times{time}; !times.empty();) {
      const RunTime when = times.extract(std::prev(times.end())).value();
      for (const Setting& one : candidates_at(when, steps_of)) {
        found.push_back(one);
        if (when >= one.ramp_end) continue;
        times.insert(one.start - 1ns);
        if (when == time) limits.until = std::min(limits.until, one.ramp_end);
      }
    }
    return found;
  };
  const auto way = static_cast<size_t>(buckets.direction);
  double wettest = 1, driest = 0, top_bps = 0;
  for (const Setting& rain : candidates([&](const Subject& one) -> auto& { return one.rains[way]; })) {
    wettest = std::min(wettest, rain.rate.share);
    driest = std::max(driest, rain.rate.share);
  }
  limits.least_bps = HUGE_VAL;
  for (const Setting& each : candidates([&](const Subject& one) -> auto& { return one.rates[way]; })) {
    top_bps = std::max(top_bps, (each.rate * driest).of(usual_bps.second));
    limits.least_bps = std::min(limits.least_bps, (each.rate * wettest).of(usual_bps.first));
  }
  limits.least_bps *= buckets.least_fraction;
  for (const Setting& size : candidates([](const Subject& one) -> auto& { return one.queue; })) {
    limits.most_bytes = std::max(
        limits.most_bytes, bytes_in_queue(size.number == 0 ? buckets.usual.queue : size.queue, top_bps));
  }
  return limits;
}

// The last to leave joined a full queue just before its settings changed, or just before `joined_before`.
RunTime QueueHorizon::horizon(const Buckets& buckets, RunTime joined_before, const Query& query) {
  const auto latest_from = [&](RunTime time) {
    RunTime latest{};
    while ((time = limits_at(buckets, time).until) < joined_before)
      latest = std::max(latest, drained(buckets, time));
    return std::max(latest, drained(buckets, joined_before));
  };
  if (const RunTime last = drained(buckets, joined_before); buckets.all.empty() || last >= query.enough)
    return last;
  Known& known = known_[{buckets.name, buckets.direction}];
  if (known.until > query.known) known = {};
  const RunTime from = std::max(known.until, query.known - 2 * kLongestQueueWait);
  known = {query.known, std::max(known.horizon, latest_from(from))};
  if (query.seen.joined_before == RunTime{}) return known.horizon;
  return std::min(known.horizon, std::max(query.seen.leave_by, latest_from(query.seen.joined_before - 1ns)));
}

// When the last packet leaves, of a queue that is full until that time.
RunTime QueueHorizon::drained(const Buckets& buckets, RunTime full_until) const {
  const auto sent = [&](RunTime time, double bytes, RunTime latest) {
    while (time < latest) {
      const Limits limits = limits_at(buckets, time);
      const RunTime end = std::min(limits.until, latest);
      const double room = to_seconds(end - time) * limits.least_bps / 8;
      if (bytes <= room) return time + at_least(8 * bytes / limits.least_bps);
      bytes -= room;
      time = end;
    }
    return latest;
  };
  const RunTime last_turn = full_until + kLongestQueueWait;
  const double bytes = limits_at(buckets, full_until - 1ns).most_bytes;
  if (buckets.pause == 0ns) return sent(sent(full_until, bytes, last_turn), packet_bytes_, kNever);

  // An outage may be under way, and each slot that starts meanwhile may bring another. They may come when
  // the link is at its best. So either all is sent at its worst rate, or they cost what its best would send.
  Nanos paused = buckets.pause;
  const auto end_by = [&](const auto& end_at_rates) {
    RunTime end = full_until + paused;
    double least_bps = HUGE_VAL, most_bps = 0;
    for (RunTime time = full_until; time <= end && end < last_turn; time = limits_at(buckets, time).until) {
      const double rate_bps = limits_at(buckets, time).least_bps;
      least_bps = std::min(least_bps, rate_bps);
      most_bps = std::max(most_bps, rate_bps);
      end = end_at_rates(least_bps, most_bps);
    }
    return end;
  };
  const auto at_worst = [&](double least_bps, double /*most_bps*/) {
    return full_until + paused + at_least(std::min(8 * (bytes + packet_bytes_) / least_bps, 1e3));
  };
  const auto without_best = [&](double /*least_bps*/, double most_bps) {
    return sent(full_until, bytes + packet_bytes_ + to_seconds(paused) * most_bps / 8, last_turn);
  };
  for (;;) {
    const RunTime end = std::min(end_by(at_worst), end_by(without_best));
    if (end >= last_turn) return last_turn;
    const auto slots = 1 + (end - full_until) / shortest_slot_ +
                       std::distance(extra_slots_.lower_bound(full_until), extra_slots_.upper_bound(end));
    if ((1 + slots) * buckets.pause <= paused) return end;
    paused = (1 + slots) * buckets.pause;
  }
}

}  // namespace skein
