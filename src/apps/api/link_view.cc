#include "apps/api/link_view.hh"

#include "model/topology/epoch.hh"
#include "model/topology/link_rates.hh"
#include "model/topology/rate_within_cell.hh"
#include "model/topology/sight_line.hh"

namespace skein {

LinkView view_link(const Network& network, const Epoch& epoch, EndpointId endpoint) {
  const EndpointLink& link = epoch.endpoints[index_of(endpoint)];
  const Endpoint& settings = network.scenario().endpoints[index_of(endpoint)];
  const RunTime tail_end =
      epoch.slot->version.calendar->tail_end(network.endpoint_node(endpoint), index_of(epoch.id));
  if (settings.is_server())
    return {.is_up = !link.down, .delay = link.propagation + link.added_delay, .outage_end = tail_end};
  if (settings.link.is_ground ? link.down : link.satellite == kNoNode) return {};
  return {.satellite = link.satellite,
          .is_up = true,
          .elevation_deg = link.elevation_deg,
          .azimuth_deg = azimuth_deg_of(network, epoch, index_of(endpoint)),
          .delay = link.propagation + link.added_delay + settings.settings.access_delay +
                   delay_before_trace(network, epoch, index_of(endpoint)),
          .up_bps = rate_within_cell(network, epoch, index_of(endpoint), Direction::kUp),
          .down_bps = rate_within_cell(network, epoch, index_of(endpoint), Direction::kDown),
          .outage_end = std::max(epoch.slot->outage_end(index_of(endpoint)), tail_end),
          .has_rates = true};
}

}  // namespace skein
