#include "model/timeline/longest_wait.hh"

#include <cmath>
#include <map>

#include "model/scenario/limits.hh"
#include "model/scenario/queue_horizon.hh"
#include "model/scenario/rain.hh"
#include "model/scenario/sample.hh"
#include "model/topology/link_rates.hh"

namespace skein {
namespace {

using Events = std::vector<const Event*>;

// A queue that filled at the highest rate may have to drain at the lowest, but only while events last.
double longest_wait_s(const BucketSpec& usual, double least_fraction, double packet_bytes,
                      const Events& events) {
  double fastest = usual.rate_bps, slowest = usual.rate_bps, most_share = 1, least_share = 1, wettest = 1;
  RunTime first = kNever, last{};
  for (const Event* event : events) {
    for (const Direction direction : {Direction::kUp, Direction::kDown}) {
      if (const RateChange rate = event->rate_for(direction).value_or(RateChange{}); rate.share == 0) {
        fastest = std::max(fastest, rate.fixed_bps);
        slowest = std::min(slowest, rate.fixed_bps);
      } else {
        most_share = std::max(most_share, rate.share);
        least_share = std::min(least_share, rate.share);
      }
      wettest = std::min(wettest, share_in_rain(direction, event->rain_mm_h.value_or(0)));
    }
    first = std::min(first, event->at);
    last = std::max(last, event->until);
  }
  fastest *= most_share;
  slowest = std::max(slowest * least_share * wettest, kMinLinkRateBps);
  double bytes = bytes_in_queue(usual.queue, fastest);
  for (const Event* event : events)
    bytes = std::max(bytes, bytes_in_queue(event->queue.value_or(usual.queue), fastest));
  const double bits = 8 * (bytes + packet_bytes) / least_fraction;
  const double eventful_s = events.empty() ? 0 : to_seconds(last - first);
  const double service_s = 8 * packet_bytes / least_fraction / slowest;
  return std::min(
      {bits / slowest, bits / usual.rate_bps + eventful_s, to_seconds(kLongestQueueWait) + service_s});
}

// A queue that is given as a time may fill at one slot's rate, and drain at the next one's.
BucketSpec with_top_queue(const TerminalSettings& settings, Direction direction) {
  BucketSpec bucket = settings.bucket(direction);
  if (bucket.queue.unit == QueueLimit::Unit::kNanoseconds) {
    const double stretched =
        static_cast<double>(bucket.queue.amount) * (settings.top_rate_bps(direction) / bucket.rate_bps);
    bucket.queue.amount = std::llround(std::min(stretched, static_cast<double>(kLongestQueueWait.count())));
  }
  return bucket;
}

Nanos from_seconds(double seconds) {
  return std::chrono::duration_cast<Nanos>(std::chrono::duration<double>{seconds});
}

struct BucketEvents {
  Events of_satellites, of_isls, of_gateways, of_areas;
  std::map<uint32_t, Events> of_endpoint;
};

BucketEvents bucket_events(const Network& network, std::span<const Event> changes) {
  BucketEvents all;
  const auto sort_in = [&](const PlannedEvent& planned) {
    if (!planned.changes_buckets() || planned.event->cell) return;
    if (planned.event->area && planned.node >= network.terminal_node(network.terminals())) {
      all.of_areas.push_back(planned.event);
      return;
    }
    const NodeId last = planned.other == kNoNode ? planned.node : planned.other;
    Events& events = !network.is_router(last)      ? all.of_endpoint[network.terminal_of(last)]
                     : !network.is_satellite(last) ? all.of_gateways
                     : planned.other == kNoNode    ? all.of_satellites
                                                   : all.of_isls;
    events.push_back(planned.event);
  };
  for (const PlannedEvent& planned : network.calendar().events()) sort_in(planned);
  for (const Event& event : changes) sort_in(plan_event(network, event));
  return all;
}

struct Waits {
  double at_satellite_s = 0, at_link_s = 0;
  double at_link_that_reads_sky_s = 0;
};

Waits longest_waits(const Network& network, std::span<const Event> changes = {}) {
  const Scenario& scenario = network.scenario();
  BucketEvents all = bucket_events(network, changes);
  const double packet_bytes = largest_lump_bytes(scenario);
  Waits waits{.at_satellite_s = longest_wait_s(scenario.satellite, 1, packet_bytes, all.of_satellites)};
  const auto include = [&](const BucketSpec& bucket, const Reach& reach, const Events& events, bool reads_sky,
                           Nanos pause = {}) {
    const double wait_s =
        longest_wait_s(bucket, reach.rate_at_min_elevation, packet_bytes, events) + to_seconds(pause);
    waits.at_link_s = std::max(waits.at_link_s, wait_s);
    if (reads_sky) waits.at_link_that_reads_sky_s = std::max(waits.at_link_that_reads_sky_s, wait_s);
  };
  // Tables' rates count as events that last the whole run.
  const Event slowest{.rate_bps = scenario.own_links.least_rate_bps},
      fastest{.rate_bps = scenario.own_links.most_rate_bps};
  if (scenario.own_links.most_rate_bps > 0) all.of_isls.insert(all.of_isls.end(), {&slowest, &fastest});
  include(scenario.isl, {}, all.of_isls, scenario.handover.drop_in_flight);
  include(scenario.gateway.bucket, scenario.gateway.reach, all.of_gateways, true);
  const auto include_terminal = [&](uint32_t terminal, const Events& events) {
    const TerminalSettings& settings = network.terminal_settings(terminal);
    const OutageSettings& outages = settings.outages;
    const bool reads_sky = scenario.handover.drop_in_flight || outages.has_outages() ||
                           rate_follows_the_sky(network, network.terminal_node(terminal));
    const Nanos pause = outages.holds() ? outages.outage_max : Nanos{0};
    include(with_top_queue(settings, Direction::kUp), settings.reach, events, reads_sky, pause);
    include(with_top_queue(settings, Direction::kDown), settings.reach, events,
            reads_sky || terminal >= network.endpoints(), pause);
    // Pauses and traces can stretch a wait to the limit, but so seldom that the sky is not built ahead for
    // it.
    const auto has_rates = [&](Direction direction) {
      return terminal < network.endpoints() && !network.trace(terminal, direction)->rate_bps.empty();
    };
    const RunTime slot_end = network.epoch_start(network.calendar().epochs_per_slot());
    if (RunTime{4 * pause} > slot_end || has_rates(Direction::kUp) || has_rates(Direction::kDown))
      waits.at_link_s = std::max(waits.at_link_s, to_seconds(2 * kLongestQueueWait));
  };
  for (uint32_t endpoint = 0; endpoint < network.endpoints(); ++endpoint) {
    if (!scenario.endpoints[endpoint].is_server()) include_terminal(endpoint, all.of_endpoint[endpoint]);
  }
  for (uint32_t group = 0; group < scenario.terminal_groups.size(); ++group) {
    if (scenario.terminal_groups[group].count > 0)
      include_terminal(network.first_terminal_of_group(group), all.of_areas);
  }
  return waits;
}

}  // namespace

Nanos longest_outlook(const Network& network) {
  const Waits waits = longest_waits(network);
  if (waits.at_link_that_reads_sky_s == 0) return Nanos{0};
  return from_seconds(waits.at_satellite_s) +
         std::min(from_seconds(waits.at_link_that_reads_sky_s), kLongestQueueWait);
}

Nanos longest_traced_delay(const Scenario& scenario) {
  double most_ns = 0;
  for (const Endpoint& endpoint : scenario.endpoints)
    most_ns =
        std::max({most_ns, endpoint.up_trace.delay_ns.greatest(), endpoint.down_trace.delay_ns.greatest()});
  return from_seconds(most_ns / 1e9);
}

Nanos longest_hop(const Network& network, std::span<const Event> changes) {
  constexpr Nanos kLongestFlight = std::chrono::seconds{5};  // More than Epoch::delay_ns can hold.
  const Scenario& scenario = network.scenario();
  Nanos added = scenario.gateway.delay;
  const auto include = [&](const TerminalSettings& settings) {
    added = std::max(added, settings.access_delay + settings.delay_spread +
                                std::max(settings.up_noise.jitter, settings.down_noise.jitter));
  };
  for (const TerminalGroup& group : scenario.terminal_groups) include(group.settings);
  for (const Endpoint& endpoint : scenario.endpoints) {
    include(endpoint.settings);
    for (const auto& own : {endpoint.up_trace.own_delay, endpoint.down_trace.own_delay}) {
      if (own) added = std::max(added, own->fixed + own->spread + own->jitter);
    }
    added = std::max(added, endpoint.ground_delay +
                                (endpoint.pop ? scenario.pops[*endpoint.pop].fibres.back().delay : Nanos{0}));
  }
  Nanos by_event{0};
  for (const std::span<const Event> events : {std::span{scenario.events}, changes}) {
    for (const Event& event : events) by_event = std::max(by_event, event.delay.value_or(by_event));
  }
  added += by_event + 2 * longest_traced_delay(scenario);
  const Waits waits = longest_waits(network, changes);
  // A packet waits for its turn in a cell and takes it, and may then find one more ahead of it on its link.
  double in_cell_s = 0;
  for (const Cell& cell : scenario.cells) {
    const double turn_s =
        8 * largest_packet_bytes(scenario) / std::min(cell.up.least_bps, cell.down.least_bps);
    in_cell_s = std::max(in_cell_s, to_seconds(kLongestQueueWait) + turn_s + waits.at_link_s);
  }
  return from_seconds(waits.at_satellite_s + in_cell_s + waits.at_link_s) + kLongestFlight + added;
}

}  // namespace skein
