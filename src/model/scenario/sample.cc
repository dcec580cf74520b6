#include "model/scenario/sample.hh"

#include <fmt/format.h>

#include <map>
#include <set>
#include <span>

#include "base/errors.hh"
#include "model/scenario/queue_horizon.hh"
#include "model/scenario/rain.hh"
#include "model/scenario/reading.hh"

namespace skein {
namespace {

constexpr double kLongestLumpS = 1e-4;
constexpr double kShortLumpS = 1e-3;  // On a terminal's own link.
// A queue that holds so many loses under 1% more than it should, even when it is offered just its rate.
constexpr double kLumpsInQueue = 50;

// One direction of the links of a group of terminals.
using GroupLinks = std::pair<uint32_t, Direction>;

std::vector<GroupLinks> links_used_by(const Traffic& traffic) {
  std::vector<GroupLinks> links;
  for (const Direction direction : {Direction::kUp, Direction::kDown}) {
    for (const uint32_t group : direction == Direction::kUp ? traffic.from : traffic.to) {
      links.emplace_back(group, direction);
      if (traffic.users)
        links.emplace_back(group, direction == Direction::kUp ? Direction::kDown : Direction::kUp);
    }
  }
  return links;
}

uint32_t largest_size(const Traffic& traffic) {
  return std::ranges::max(traffic.sizes, {}, &SizeShare::bytes).bytes;
}

std::map<GroupLinks, uint32_t> largest_sampled_sizes(const Scenario& scenario) {
  std::map<GroupLinks, uint32_t> sizes;
  for (const Traffic& traffic : scenario.traffic) {
    if (!traffic.can_be_sampled) continue;
    for (const GroupLinks& links : links_used_by(traffic))
      sizes[links] = std::max(sizes[links], largest_size(traffic));
  }
  return sizes;
}

// A lump would hold up a cell, or a terminal's own link, for far longer than it does a shared one. So
// whatever shares one of those with traffic that runs whole does so too.
void mark_sampled_entries(Scenario& scenario) {
  std::set<GroupLinks> whole;
  const auto must_be_whole = [&](const GroupLinks& links) {
    return scenario.terminal_groups[links.first].settings.cell || whole.contains(links);
  };
  for (Traffic& traffic : scenario.traffic) traffic.can_be_sampled = true;
  for (bool has_grown = true; std::exchange(has_grown, false);) {
    for (Traffic& traffic : scenario.traffic) {
      if (!traffic.can_be_sampled) continue;
      const std::vector<GroupLinks> used = links_used_by(traffic);
      if (!traffic.users && std::ranges::none_of(used, must_be_whole)) continue;
      traffic.can_be_sampled = false;
      whole.insert(used.begin(), used.end());
      has_grown = true;
    }
  }
}

// One event may give a bucket its queue, and another its rate. These are the first kind again, each with the
// least rate that any event gives that bucket, and with the least share. A gateway's links count as one.
std::vector<Event> queues_at_least_rates(std::span<const Event> events,
                                         std::span<const std::string> gateways) {
  const auto bucket_of = [&](const Event& event) {
    const auto gateway = std::ranges::find_if(
        event.names, [&](const std::string& name) { return std::ranges::binary_search(gateways, name); });
    return gateway != event.names.end() ? std::set{*gateway}
                                        : std::set(event.names.begin(), event.names.end());
  };
  const auto is_planned = [](const Event& one) { return !one.names.empty() && !one.is_change(); };
  std::vector<Event> combined;
  for (const auto setting : {&Event::rate_bps, &Event::share}) {
    std::map<std::set<std::string>, double> least;
    for (const Event& event : events) {
      if (const std::optional<double> value = event.*setting; value && is_planned(event)) {
        double& so_far = least.try_emplace(bucket_of(event), *value).first->second;
        so_far = std::min(so_far, *value);
      }
    }
    for (const Event& event : events) {
      const auto found = event.queue && is_planned(event) ? least.find(bucket_of(event)) : least.end();
      if (found != least.end())
        combined.emplace_back(Event{.names = event.names, .queue = event.queue}).*setting = found->second;
    }
  }
  return combined;
}

}  // namespace

double mean_lump_bytes(const Scenario& scenario, const Traffic& traffic) {
  double mean = 0;
  for (const SizeShare& size : traffic.sizes)
    mean += size.share * lump_bytes(size.bytes, weight_of(scenario, traffic));
  return mean;
}

double largest_lump_bytes(const Scenario& scenario) {
  double largest = largest_packet_bytes(scenario);
  for (const Traffic& traffic : scenario.traffic) {
    for (const SizeShare& size : traffic.sizes)
      largest = std::max<double>(largest, lump_bytes(size.bytes, weight_of(scenario, traffic)));
  }
  return largest;
}

void prepare_sample(Reading& reading) {
  Scenario& scenario = reading.scenario;
  mark_sampled_entries(scenario);
  if (scenario.background.sample == 1) return;
  const auto sampled = std::ranges::count_if(scenario.traffic, &Traffic::can_be_sampled);
  if (sampled == 0)
    return reading.warn("background.sample: no traffic here can be sampled, so all of it runs whole");
  for (const auto& [links, bytes] : largest_sampled_sizes(scenario)) {
    TerminalSettings& settings = scenario.terminal_groups[links.first].settings;
    BucketSpec& bucket = links.second == Direction::kUp ? settings.up : settings.down;
    // Only lumps use these links, so a burst does for them what Lump::others_bytes does between routers. A
    // long one would let overloaded uplinks flood the sky as they start.
    // Any would keep a link from spacing whole packets out.
    const uint32_t others_bytes = lump_bytes(bytes, 1 / scenario.background.sample) - bytes;
    const bool is_long = 8 * others_bytes > kShortLumpS * bucket.rate_bps;
    if (!is_long && !chooses_whole_flows(scenario)) bucket.burst_bytes += others_bytes;
  }
}

void LeastSample::raise(double least, const std::string& rule) {
  if (least > sample) *this = {least, rule};
}

double LeastSample::rounded() const {
  if (sample >= 1) return 1;
  const double steps = sample < 0.01 ? 1e4 : sample < 0.1 ? 1e3 : 1e2;
  return std::ceil(sample * steps * (1 - 1e-12)) / steps;
}

void LeastSample::require(double given) const {
  if (given >= std::min(sample * (1 - 1e-9), 1.0)) return;
  throw InputError(
      rounded() < 1
          ? fmt::format("background.sample: with {:g}, {}; the least sample is {:g}", given, why, rounded())
          : fmt::format("background.sample: with any sample, {}; run the whole load", why));
}

bool LumpRules::TerminalLinks::note(const Event& event) {
  if (!event.area || (!event.area->group.empty() && event.area->group != name)) return false;
  if (const std::optional<RateChange> rate = event.rate_for(direction))
    rates_bps.insert(rate->of(settings.bucket(direction).rate_bps));
  if (event.rain_mm_h) shares_in_rain.insert(share_in_rain(direction, *event.rain_mm_h));
  const auto is_same = [&](const QueueLimit& one) {
    return one.unit == event.queue->unit && one.amount == event.queue->amount;
  };
  if (event.queue && std::ranges::none_of(queues, is_same)) queues.push_back(*event.queue);
  return event.alters_rate(direction) || event.queue;
}

std::vector<BucketSpec> LumpRules::TerminalLinks::buckets() const {
  std::map<uint32_t, double> steps;
  for (const double rate_bps : rates_bps) {
    for (const double share : shares_in_rain) steps.emplace(step_of_rate(rate_bps * share), rate_bps * share);
  }
  std::vector<BucketSpec> all;
  for (const auto& [step, rate_bps] : steps) {
    for (const QueueLimit& queue : queues) all.push_back({rate_bps, queue});
  }
  return all;
}

LumpRules::LumpRules(const Scenario& scenario, bool with_changes)
    : satellite_{"a satellite", scenario.satellite},
      isl_{"a link between satellites", scenario.isl},
      antenna_{"a gateway's link", scenario.gateway.bucket, scenario.gateway.reach.rate_at_min_elevation} {
  for (const Traffic& traffic : scenario.traffic) {
    if (traffic.can_be_sampled) largest_bytes_ = std::max<double>(largest_bytes_, largest_size(traffic));
  }
  if (!scenario.control.command.empty())
    least_.raise(1, "a controller would route by lumps, and the exact model could not ask it again");
  if (largest_bytes_ == 0) return;
  for (const auto& [links, bytes] : largest_sampled_sizes(scenario)) {
    const TerminalGroup& group = scenario.terminal_groups[links.first];
    const BucketSpec& usual = group.settings.bucket(links.second);
    terminal_links_.push_back({links.first,
                               links.second,
                               group.name,
                               group.settings,
                               bytes,
                               {usual.rate_bps + group.settings.noise(links.second).rate_spread_bps / 2},
                               {1},
                               {usual.queue}});
  }
  const auto counts = [&](const Event& event) { return with_changes || !event.is_change(); };
  for (const Event& event : scenario.events)
    if (counts(event)) note(event);
  for (const Gateway& gateway : scenario.gateways) gateways_.push_back(gateway.name);
  for (const Endpoint& endpoint : scenario.endpoints) endpoints_.push_back(endpoint.name);
  std::ranges::sort(gateways_);
  std::ranges::sort(endpoints_);

  include(satellite_, least_);
  include(isl_, least_);
  if (!gateways_.empty()) include(antenna_, least_);
  if (const double listed_bps = scenario.own_links.least_rate_bps; listed_bps > 0) {
    include(Shared{"a link in a table", {listed_bps, scenario.isl.queue}}, least_);
    isl_.bucket.rate_bps = std::min(isl_.bucket.rate_bps, listed_bps);  // An event may take a share of it.
  }
  for (const Event& event : scenario.events)
    if (counts(event)) include(event, least_);
  for (const Event& event : queues_at_least_rates(scenario.events, gateways_)) include(event, least_);
}

void LumpRules::include(const Shared& shared, LeastSample& least) const {
  const double rate_bps = shared.bucket.rate_bps * shared.least_fraction;
  if (!shared.bucket.management.is_tail_drop()) {
    least.raise(INFINITY,
                fmt::format("{} would drop whole lumps, since its discipline is not tail_drop", shared.name));
  }
  least.raise(8 * largest_bytes_ / rate_bps / kLongestLumpS,
              fmt::format("the lump of a packet of {:g} B would take over 0.1 ms of {} at {:g} Mbit/s",
                          largest_bytes_, shared.name, rate_bps / 1e6));
  least.raise(kLumpsInQueue * largest_bytes_ / bytes_in_queue(shared.bucket.queue, rate_bps),
              fmt::format("the queue of {} would hold fewer than {:g} lumps of packets of {:g} B",
                          shared.name, kLumpsInQueue, largest_bytes_));
}

void LumpRules::include(const Event& event, LeastSample& least) const {
  const auto names = [&](const std::vector<std::string>& some) {
    return std::ranges::any_of(event.names,
                               [&](auto& name) { return std::ranges::binary_search(some, name); });
  };
  if (event.names.empty() || names(endpoints_) || !event.changes_buckets()) return;
  Shared changed = names(gateways_) ? antenna_ : event.names.size() == 1 ? satellite_ : isl_;
  changed.name = fmt::format("{} under its event", fmt::join(event.names, " to "));
  BucketSpec& bucket = changed.bucket;
  bucket.rate_bps = event.rate_for(Direction::kUp).value_or(RateChange{}).of(bucket.rate_bps);
  bucket.queue = event.queue.value_or(bucket.queue);
  bucket.management = event.management.value_or(bucket.management);
  include(changed, least);
}

LeastSample LumpRules::least_with(const Event& event) const {
  LeastSample least;
  if (largest_bytes_ > 0) include(event, least);
  for (TerminalLinks links : terminal_links_) {
    // While it is the latest, the settings that it gives are its own.
    if (event.rate_for(links.direction)) links.rates_bps.clear();
    if (event.rain_mm_h) links.shares_in_rain.clear();
    if (event.queue) links.queues.clear();
    if (!links.note(event)) continue;
    for (const BucketSpec& bucket : links.buckets()) {
      const double rate_bps = bucket.rate_bps * links.settings.reach.rate_at_min_elevation;
      const std::string when =
          fmt::format("at {:g} Mbit/s, with this event and any other", bucket.rate_bps / 1e6);
      least.raise(kLumpsInQueue * links.largest_bytes / bytes_in_queue(bucket.queue, rate_bps),
                  fmt::format("the queues of \"{}\" would hold fewer than {:g} lumps {}", links.name,
                              kLumpsInQueue, when));
      if (links.direction == Direction::kUp) {
        least.raise(8 * links.largest_bytes / rate_bps / kShortLumpS,
                    fmt::format("lumps would take over 1 ms of the uplinks of \"{}\" {}", links.name, when));
      }
    }
  }
  return least;
}

void LumpRules::note(const Event& event) {
  for (TerminalLinks& links : terminal_links_) links.note(event);
}

}  // namespace skein
