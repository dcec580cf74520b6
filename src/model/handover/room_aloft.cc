#include "model/handover/room_aloft.hh"

namespace skein {

RoomAloft::RoomAloft(const Network& network, const Sky& sky, uint64_t epoch, const Slot& slot)
    : network_(network),
      slot_(slot),
      loads_(sky.loads->of_terminal),
      most_terminals_(network.scenario().handover.max_terminals),
      first_antenna_(slot.first_link[network.satellites()]) {
  constexpr double kRoundingOfLoads = 1 + 1e-6;
  const Scenario& scenario = network.scenario();
  const auto whole_bps = [](double bps) { return static_cast<int64_t>(bps * kRoundingOfLoads); };
  satellites_.assign(network.satellites(), {whole_bps(scenario.satellite.rate_bps)});
  for (const auto& [satellite, bps] : slot.unusual_rates) satellites_[index_of(satellite)] = {whole_bps(bps)};
  for (const Link& link : std::span{slot.links}.subspan(first_antenna_)) {
    const Look look{network.gateway_site(index_of(link.from) - network.satellites()),
                    sky.at_start[index_of(link.to)]};
    const BucketChanges::Settings settings = sky.calendar->changes().in(
        epoch, scenario.gateway.bucket, {link.from, kNoNode}, {link.to, link.from});
    antennas_.push_back({settings.bucket.rate_bps * network.gateway_horizon().rate_fraction(look)});
  }
}

}  // namespace skein
