#include "dataplane/queue/endpoint_hop.hh"

#include <cmath>

#include "base/random.hh"
#include "model/topology/link_rates.hh"
#include "model/topology/rate_within_cell.hh"
#include "model/topology/sight_line.hh"

namespace skein {
namespace {

bool has_delays(const Network& network, NodeId node, Direction direction) {
  const LinkTrace* const trace =
      network.is_router(node) ? nullptr : network.trace(network.terminal_of(node), direction);
  return trace != nullptr && !trace->delay_ns.empty();
}

}  // namespace

bool has_traced_delay(const Network& network, const RealPacket& packet) {
  return packet.traced_arrival > RunTime{} || has_delays(network, packet.entry.to, Direction::kDown);
}

uint64_t EndpointHop::key_for(const Entry& entry) {
  const uint64_t key = key_of(network_.draw_key(entry.from), network_.draw_key(entry.to), to_ns(entry.sent));
  const uint64_t own = key_of(key, std::max(entry.tie, 1U) - 1);
  repeats_ = std::exchange(last_key_, own) == own ? repeats_ + 1 : 0;
  return repeats_ == 0 ? own : key_of(key, repeats_);
}

void EndpointHop::note_leaving(Waiting& waiting, RunTime leaves, Nanos jitter) {
  waiting.packet->jitter += jitter;
  if (!is_traced(*waiting.packet)) return;
  add_traced_delay(*waiting.packet, leaves - waiting.packet->time,
                   waiting.added_delay - drawn_delay(network_, index_of(waiting.epoch), endpoint_));
}

void EndpointHop::leave(Waiting& waiting, RunTime leaves, Nanos jitter, RunTime arrival) {
  note_leaving(waiting, leaves, jitter);
  cross(*waiting.packet, waiting.epoch, waiting.route.satellite, waiting.route.delay, arrival);
}

bool EndpointHop::is_traced(const RealPacket& packet) const {
  return has_traced_delay(network_, packet) ||
         has_delays(network_, network_.terminal_node(endpoint_), direction_);
}

// A trace's delay is the whole path's, besides the time in this queue. What events add on its way comes on
// top, and so does another traced endpoint's delay. Each sender's packets keep their order, but wait for no
// other's.
void EndpointHop::add_traced_delay(RealPacket& packet, Nanos in_queue, Nanos by_event, bool is_in_order) {
  const LinkTrace& trace = network_.scenario().endpoints[endpoint_].trace(direction_);
  const StepSeries& delays = trace.delay_ns;
  RunTime arrival = std::max(packet.traced_arrival, packet.entry.sent);
  RunTime& last = last_traced_arrival_[packet.entry.from];
  if (!delays.empty() && !trace.keeps_own_delay(packet.time + in_queue)) {
    arrival += in_queue;
    arrival += Nanos{
        std::llround(delays.at(trace.own_delay ? std::max(arrival, delays.measured_from()) : arrival).value)};
  } else if (by_event == Nanos{0} && !packet.has_routers_delay && arrival >= last) {
    return;
  }
  packet.traced_arrival = std::max(arrival + by_event, is_in_order ? last + Nanos{1} : RunTime{});
  last = std::max(last, packet.traced_arrival);
}

// Jitter, and waiting so as not to overtake, count as time before leaving: a hop's delay is then its fixed
// part.
void EndpointHop::cross(RealPacket& packet, EpochId epoch, NodeId router, Nanos delay,
                        RunTime arrival) const {
  // The last link makes up what the route falls short of a trace's delay.
  if (direction_ == Direction::kDown && arrival < packet.traced_arrival) {
    packet.jitter += packet.traced_arrival - arrival;
    arrival = packet.traced_arrival;
  }
  ++packet.hops;
  if (network_.scenario().record_hops) {
    recorder_.write(Hop{packet.entry.id, packet.hops, packet.node, far_end(router), epoch, packet.reached,
                        arrival - delay, delay});
  }
  packet.propagation += delay;
  packet.node = far_end(router);
  packet.time = arrival;
}

Nanos fixed_delay(const Network& network, const Epoch& epoch, uint32_t endpoint) {
  const Endpoint& spec = network.scenario().endpoints[endpoint];
  const EndpointLink& link = epoch.endpoints[endpoint];
  return link.propagation + link.added_delay + (spec.is_server() ? Nanos{0} : spec.settings.access_delay);
}

LinkSample sample_link(const Network& network, const Epoch& epoch, uint32_t endpoint) {
  const EndpointLink& link = epoch.endpoints[endpoint];
  const Nanos delay = link.propagation == Nanos{0} ? Nanos{0}
                                                   : fixed_delay(network, epoch, endpoint) +
                                                         delay_before_trace(network, epoch, endpoint);
  LinkSample sample{epoch.id,
                    static_cast<EndpointId>(endpoint),
                    link.satellite,
                    link.elevation_deg,
                    delay,
                    rate_within_cell(network, epoch, endpoint, Direction::kUp),
                    rate_within_cell(network, epoch, endpoint, Direction::kDown)};
  sample.azimuth_deg = azimuth_deg_of(network, epoch, endpoint);
  sample.is_obstructed = SightLine{network, endpoint, link.satellite}.is_blocked(epoch.start);
  if (network.is_ground_link(network.terminal_node(endpoint))) {
    sample.is_ground_link_up = !link.down;
    if (link.down) sample.delay = Nanos{0};
  }
  return sample;
}

}  // namespace skein
