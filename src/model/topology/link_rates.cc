#include "model/topology/link_rates.hh"

#include "base/random.hh"

namespace skein {
namespace {

Limiter limiter_from(const Network& network, const BucketChanges::Settings& settings, double fraction = 1) {
  const auto epochs_that_fit = static_cast<uint64_t>(Ticks::max() / network.scenario().time.epoch);
  if (settings.end_epoch > epochs_that_fit) return Limiter::of(settings.bucket, fraction);
  return Limiter::of(settings.bucket, fraction, network.epoch_start(settings.end_epoch));
}

// Events on either the station or its link to this satellite change a ground link.
BucketChanges::Settings ground_settings(KnownNetwork known, uint64_t epoch, const Epoch* sky,
                                        const BucketSpec& usual, NodeId station, NodeId satellite) {
  BucketChanges::Settings settings =
      known.calendar.changes().in(epoch, usual, {station, kNoNode}, {satellite, station});
  if (sky != nullptr && index_of(sky->id) == epoch) settings.end_epoch = epoch + 1;
  return settings;
}

// Adds the link's draws for the regular slot. An event's rate wins over the drawn one.
void vary_by_slot(KnownNetwork known, uint64_t epoch, uint32_t terminal, Direction direction,
                  BucketChanges::Settings& settings) {
  const TerminalSettings& usual = known.network.terminal_settings(terminal);
  const auto draw = [&](auto... purpose) {
    return Random{
        key_of(known.network.scenario().seed, purpose..., terminal, known.calendar.regular_slot(epoch))}
        .uniform();
  };
  settings.added_delay += std::chrono::duration_cast<Nanos>(usual.delay_spread * draw(Purpose::kSlotDelay));
  const double spread_bps = usual.noise(direction).rate_spread_bps;
  if (spread_bps == 0 || settings.new_rate_bps) return;
  settings.bucket.rate_bps += spread_bps * draw(Purpose::kSlotRate, direction);
  settings.end_epoch = std::min(settings.end_epoch, known.calendar.regular_slot_end(epoch));
}

}  // namespace

Limiter satellite_limiter(KnownNetwork known, uint64_t epoch, NodeId satellite) {
  const Network& network = known.network;
  const BucketChanges& changes = known.calendar.changes();
  return limiter_from(network, changes.in(epoch, network.scenario().satellite, {satellite, kNoNode}));
}

Limiter isl_limiter(KnownNetwork known, uint64_t epoch, NodeId a, NodeId b) {
  const Network& network = known.network;
  const BucketChanges& changes = known.calendar.changes();
  return limiter_from(network, changes.in(epoch, network.scenario().isl, std::minmax(a, b)));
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
  if (traced_rates(network, terminal, direction, changed) != nullptr) return limiter_from(network, changed);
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
  BucketChanges::Settings settings = known.calendar.changes().of_terminal(
      epoch, usual.bucket(direction), direction, node, satellite, known.calendar.areas().around(node));
  if (usual.varies_by_slot() && !known.network.is_server(node))
    vary_by_slot(known, epoch, terminal, direction, settings);
  return settings;
}

const StepSeries* traced_rates(const Network& network, uint32_t terminal, Direction direction,
                               const BucketChanges::Settings& settings) {
  const LinkTrace* const trace = network.trace(terminal, direction);
  return trace == nullptr || trace->rate_bps.empty() || settings.new_rate_bps ? nullptr : &trace->rate_bps;
}

double terminal_rate_bps(const Network& network, const Epoch& epoch, uint32_t terminal, Direction direction,
                         const BucketChanges::Settings& settings, const Look& look) {
  const StepSeries* const traced = traced_rates(network, terminal, direction, settings);
  return traced != nullptr
             ? traced->mean(epoch.start, epoch.end)
             : settings.bucket.rate_bps * network.terminal_horizon(terminal).rate_fraction(look);
}

}  // namespace skein
