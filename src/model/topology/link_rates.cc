#include "model/topology/link_rates.hh"

#include "model/topology/slot_draws.hh"

namespace skein {
namespace {

Limiter limiter_from(const Network& network, const BucketChanges::Settings& settings, double fraction = 1) {
  return Limiter::of(settings.bucket, fraction, limiter_end(network, settings.end_epoch));
}

// Events on either the station or its link to this satellite change a ground link.
BucketChanges::Settings ground_settings(KnownNetwork known, uint64_t epoch, const Epoch* sky,
                                        const BucketSpec& usual, NodeId station, NodeId satellite) {
  BucketChanges::Settings settings =
      known.calendar.changes().in(epoch, usual, {station, kNoNode}, {satellite, station});
  if (sky != nullptr && index_of(sky->id) == epoch) settings.end_epoch = epoch + 1;
  return settings;
}

// Adds the link's drawn delay for the regular slot, and returns what the slot adds to its own rate.
double vary_by_slot(KnownNetwork known, uint64_t epoch, uint32_t terminal, Direction direction,
                    double spread_bps, BucketChanges::Settings& settings) {
  const SlotDraws draws{known.network.scenario().seed, known.network.draw_key(terminal),
                        known.network.grid_of(terminal).regular_slot(epoch)};
  settings.added_delay += drawn_delay(known.network, epoch, terminal);
  if (spread_bps == 0 || settings.new_rate_bps) return 0;
  settings.end_epoch = std::min(settings.end_epoch, known.network.grid_of(terminal).regular_slot_end(epoch));
  return draws.added_rate_bps(direction, spread_bps);
}

// A trace's shares are of the rate that the link would have without it, at its satellite's elevation.
void scale_by_trace(const Network& network, uint64_t epoch, uint32_t terminal, NodeId satellite,
                    double own_bps, BucketChanges::Settings& settings) {
  settings.rate.share *= own_bps;
  if (const Horizon& horizon = network.terminal_horizon(terminal); horizon.rate_varies()) {
    settings.rate = settings.rate * (network.is_satellite(satellite)
                                         ? horizon.rate_fraction({network.terminal_site(terminal, epoch),
                                                                  network.position(epoch, satellite)})
                                         : network.terminal_settings(terminal).reach.rate_at_min_elevation);
    settings.end_epoch = epoch + 1;
  }
  settings.bucket.rate_bps = std::max(settings.rate.of(settings.usual_traced), kMinLinkRateBps);
}

}  // namespace

TickTime limiter_end(const Network& network, uint64_t end_epoch) {
  const auto epochs_that_fit = static_cast<uint64_t>(Ticks::max() / network.scenario().time.epoch);
  return end_epoch > epochs_that_fit ? Limiter::kForever : TickTime{network.epoch_start(end_epoch)};
}

Limiter satellite_limiter(KnownNetwork known, uint64_t epoch, NodeId satellite) {
  const Network& network = known.network;
  const BucketChanges& changes = known.calendar.changes();
  return limiter_from(network, changes.in(epoch, network.scenario().satellite, {satellite, kNoNode}));
}

// An event wins over a table's row.
BucketChanges::Settings isl_settings(KnownNetwork known, uint64_t epoch, NodeId a, NodeId b) {
  const LinkPlan::Settings listed =
      known.network.link_plan().settings(std::minmax(a, b), epoch, known.calendar.orders_at(epoch));
  BucketSpec usual = known.network.scenario().isl;
  if (listed.rate_bps > 0) usual.rate_bps = listed.rate_bps;
  BucketChanges::Settings settings = known.calendar.changes().in(epoch, usual, std::minmax(a, b));
  settings.loss = settings.loss.value_or(listed.loss);
  settings.end_epoch = std::min(settings.end_epoch, listed.end_epoch);
  if (listed.rate_bps > 0)
    settings.end_epoch = std::min(settings.end_epoch, known.calendar.orders_end(epoch));
  return settings;
}

Limiter isl_limiter(KnownNetwork known, uint64_t epoch, NodeId a, NodeId b) {
  return limiter_from(known.network, isl_settings(known, epoch, a, b));
}

Management router_management(const Network& network, const Epoch& epoch, NodeId from, NodeId to) {
  const Scenario& scenario = network.scenario();
  const BucketChanges& changes = epoch.slot->version.calendar->changes();
  const BucketChanges::Subject link = std::minmax(from, to);
  const bool is_laser = from != to && network.is_satellite(link.second);
  const BucketSpec& usual = is_laser     ? scenario.isl
                            : from == to ? scenario.satellite
                                         : scenario.gateway.bucket;
  if (!changes.sets_a_discipline()) return usual.management;
  return changes.in(index_of(epoch.id), usual, {is_laser ? kNoNode : link.second, kNoNode}, link)
      .bucket.management;
}

Management cell_management(const Network& network, const Epoch& epoch, uint32_t cell) {
  const BucketSpec usual{.management = network.scenario().cells[cell].management};
  const BucketChanges& changes = epoch.slot->version.calendar->changes();
  return changes.in(index_of(epoch.id), usual, {BucketChanges::node_for_cell(cell), kNoNode})
      .bucket.management;
}

bool rate_follows_the_sky(KnownNetwork known, NodeId station) {
  const Network& network = known.network;
  if (network.is_router(station)) return network.gateway_horizon().rate_varies();
  return network.terminal_horizon(network.terminal_of(station)).rate_varies() ||
         known.calendar.changes().changes_a_link_of(station);
}

Limiter antenna_limiter(KnownNetwork known, uint64_t epoch, const Epoch* sky, NodeId gateway,
                        NodeId satellite) {
  const Network& network = known.network;
  const BucketSpec& usual = network.scenario().gateway.bucket;
  if (!rate_follows_the_sky(known, gateway))
    return limiter_from(network, ground_settings(known, epoch, nullptr, usual, gateway, satellite));
  const Look look{network.gateway_site(index_of(gateway) - network.satellites()),
                  sky->positions[index_of(satellite)]};
  return limiter_from(network, ground_settings(known, epoch, sky, usual, gateway, satellite),
                      network.gateway_horizon().rate_fraction(look));
}

Limiter terminal_limiter(KnownNetwork known, uint64_t epoch, const Epoch* sky, uint32_t terminal,
                         Direction direction) {
  const Network& network = known.network;
  const NodeId node = network.terminal_node(terminal);
  const TerminalSettings& settings = network.terminal_settings(terminal);
  const bool follows_sky = rate_follows_the_sky(known, node);
  const NodeId satellite = follows_sky ? sky->slot->satellite_of[terminal] : kNoNode;
  BucketChanges::Settings changed = terminal_changes(known, epoch, terminal, satellite, direction);
  if (!follows_sky) return limiter_from(network, changed);
  if (index_of(sky->id) == epoch) changed.end_epoch = epoch + 1;
  if (const std::optional<TracedRates> traced = traced_rates(network, terminal, direction, changed);
      traced && traced->is_measured(network.epoch_start(epoch)))
    return limiter_from(network, changed);
  // With no satellite, what is left in its queue drains at the rate of its lowest elevation.
  const double fraction =
      satellite == kNoNode
          ? settings.reach.rate_at_min_elevation
          : network.terminal_horizon(terminal).rate_fraction(
                {network.terminal_site(terminal, index_of(sky->id)), sky->positions[index_of(satellite)]});
  return limiter_from(network, changed, fraction);
}

BucketChanges::Settings terminal_changes(KnownNetwork known, uint64_t epoch, uint32_t terminal,
                                         NodeId satellite, Direction direction) {
  const NodeId node = known.network.terminal_node(terminal);
  const TerminalSettings& usual = known.network.terminal_settings(terminal);
  const LinkTrace* const trace = known.network.trace(terminal, direction);
  const RunTime start = known.network.epoch_start(epoch);
  const StepSeries::Step* const tail = trace != nullptr && trace->tail ? &*trace->tail : nullptr;
  const bool is_in_tail = tail != nullptr && start >= tail->start;
  BucketSpec bucket = usual.bucket(direction);
  if (is_in_tail && trace->replaces_rate()) bucket.rate_bps = tail->value;
  BucketChanges::Settings settings = known.calendar.changes().of_terminal(
      start, bucket, direction, node, satellite, known.calendar.areas().around(node));
  if (trace != nullptr)
    settings.usual_traced = is_in_tail ? tail->value : trace->mean_share.value_or(bucket.rate_bps);
  if (tail != nullptr && !is_in_tail)
    settings.end_epoch = std::min(settings.end_epoch, known.network.epoch_at(tail->start - Nanos{1}) + 1);
  double own_bps = bucket.rate_bps, spread_bps = usual.noise(direction).rate_spread_bps;
  if (const std::optional<TracedRates> traced = traced_rates(known.network, terminal, direction, settings);
      traced && !traced->is_measured(start)) {
    own_bps = trace->own_rate_bps;
    spread_bps = trace->own_spread_bps;
    settings.end_epoch =
        std::min(settings.end_epoch, known.network.epoch_at(traced->measured_from() - Nanos{1}) + 1);
  }
  if ((usual.varies_by_slot() || spread_bps != 0) && !known.network.is_server(node))
    own_bps += vary_by_slot(known, epoch, terminal, direction, spread_bps, settings);
  settings.bucket.rate_bps = settings.rate.of(own_bps);
  if (trace != nullptr && trace->mean_share && !settings.new_rate_bps)
    scale_by_trace(known.network, epoch, terminal, satellite, own_bps, settings);
  return settings;
}

EventLoss event_loss(const Network& network, const Slot& slot, uint32_t terminal, RunTime time) {
  const Calendar& calendar = *slot.version.calendar;
  const NodeId node = network.terminal_node(terminal);
  const BucketChanges::Settings settings =
      calendar.changes().of_terminal(time, network.terminal_settings(terminal).up, Direction::kUp, node,
                                     router_of(network, slot, node), calendar.areas().around(node));
  return {settings.loss, settings.until};
}

static Nanos drawn_within(Nanos spread, const Network& network, uint64_t epoch, uint32_t terminal) {
  const SlotDraws draws{network.scenario().seed, network.draw_key(terminal),
                        network.grid_of(terminal).regular_slot(epoch)};
  return Nanos{draws.added_delay_ns(real_of(spread.count()))};
}

Nanos drawn_delay(const Network& network, uint64_t epoch, uint32_t terminal) {
  return drawn_within(network.terminal_settings(terminal).delay_spread, network, epoch, terminal);
}

Nanos delay_before_trace(const Network& network, const Epoch& epoch, uint32_t terminal) {
  const LinkTrace* const trace = network.trace(terminal, Direction::kUp);
  if (trace == nullptr || !trace->keeps_own_delay(epoch.start)) return Nanos{0};
  return own_delay_of(network, index_of(epoch.id), terminal, *trace);
}

Nanos own_delay_of(const Network& network, uint64_t epoch, uint32_t terminal, const LinkTrace& trace) {
  const LinkTrace::OwnDelay own = trace.own_delay.value();
  return own.fixed + drawn_within(own.spread, network, epoch, terminal);
}

std::optional<TracedRates> traced_rates(const Network& network, uint32_t terminal, Direction direction,
                                        const BucketChanges::Settings& settings) {
  const LinkTrace* const trace = network.trace(terminal, direction);
  if (trace == nullptr || trace->rate_bps.empty() || settings.new_rate_bps) return std::nullopt;
  return TracedRates{trace->rate_bps, settings.rate, settings.usual_traced};
}

double terminal_rate_bps(const Network& network, const Epoch& epoch, uint32_t terminal, Direction direction,
                         const BucketChanges::Settings& settings, const Look& look) {
  const std::optional<TracedRates> traced = traced_rates(network, terminal, direction, settings);
  if (traced && traced->is_measured(epoch.start)) return traced->mean(epoch.start, epoch.end);
  const double own = settings.bucket.rate_bps * network.terminal_horizon(terminal).rate_fraction(look);
  if (!traced || traced->measured_from() >= epoch.end) return own;
  const double share = to_seconds(epoch.end - traced->measured_from()) / to_seconds(epoch.end - epoch.start);
  return own * (1 - share) + traced->mean(traced->measured_from(), epoch.end) * share;
}

}  // namespace skein
