#include "model/topology/antenna_demand.hh"

namespace skein {

std::vector<std::pair<NodeId, double>> unusual_rates_in(const Network& network, const Calendar& calendar,
                                                        uint64_t epoch) {
  std::vector<std::pair<NodeId, double>> rates;
  for (const BucketChanges::Subject& subject : calendar.changes().subjects()) {
    if (!network.is_satellite(subject.first) || subject.second != kNoNode) continue;
    rates.emplace_back(subject.first,
                       calendar.changes().in(epoch, network.scenario().satellite, subject).bucket.rate_bps);
  }
  return rates;
}

// As for seats, the rates are those at the stretch's start.
AntennaDemand::AntennaDemand(const Network& network, const Sky& sky, uint64_t epoch, const Slot* before)
    : network_(network),
      sky_(sky),
      before_(before),
      taken_(network.satellites()),
      rates_bps_(network.satellites(), network.scenario().satellite.rate_bps) {
  const uint64_t start = sky.calendar->stretch_start(epoch);
  for (const auto& [satellite, bps] : before != nullptr && epoch != start
                                          ? before->unusual_rates
                                          : unusual_rates_in(network, *sky.calendar, start))
    rates_bps_[index_of(satellite)] = bps;
}

void AntennaDemand::rank(uint32_t gateway, std::span<AntennaChoice> choices) const {
  constexpr double kLeastRoom = 0.05, kStays = 1e12;
  std::vector<double> reached(choices.size());
  double most = 0;
  for (const uint32_t terminal : sky_.loads->of_gateway[gateway].samples) {
    const Site site = network_.terminal_site(terminal);
    const Horizon& horizon = network_.terminal_horizon(terminal);
    for (size_t at = 0; at < choices.size(); ++at) {
      if (sky_.holds(site, horizon, choices[at].satellite)) most = std::max(most, ++reached[at]);
    }
  }
  for (size_t at = 0; at < choices.size(); ++at) {
    if (reached[at] == 0) continue;
    const uint32_t satellite = choices[at].satellite;
    const double slots = 1 + sky_.tracks[satellite].slots_in_view(network_.gateway_site(gateway).up,
                                                                  network_.gateway_horizon());
    // To turn an antenna away moves all its terminals.
    const bool stays = before_ != nullptr && 2 * reached[at] >= most &&
                       before_->find_link(network_.gateway_node(gateway), NodeId{satellite}) != kNoSuchLink;
    const double worth = reached[at] * slots * std::max(1 - taken_[satellite], kLeastRoom);
    choices[at].rank = 1 + (stays ? kStays : 1) * worth;
  }
}

void AntennaDemand::take(uint32_t gateway, std::span<const AntennaChoice> chosen) {
  const Scenario& scenario = network_.scenario();
  const TerminalLoads::Crowd& crowd = sky_.loads->of_gateway[gateway];
  for (const AntennaChoice& one : chosen) {
    const double satellites =
        std::max(crowd.bps / rates_bps_[one.satellite], crowd.terminals / scenario.handover.max_terminals);
    taken_[one.satellite] += satellites / static_cast<double>(chosen.size());
  }
}

}  // namespace skein
