#include "model/topology/antenna_demand.hh"

namespace skein {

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
  const double satellites =
      std::max(crowd.bps / scenario.satellite.rate_bps, crowd.terminals / scenario.handover.max_terminals);
  for (const AntennaChoice& one : chosen)
    taken_[one.satellite] += satellites / static_cast<double>(chosen.size());
}

}  // namespace skein
