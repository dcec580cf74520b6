#include "model/topology/matrix_flows.hh"

#include "base/random.hh"
#include "model/scenario/demand_matrix.hh"
#include "model/scenario/draw_keys.hh"

namespace skein {
namespace {

using MatrixEnd = DemandMatrix::End;

uint32_t count_at(const Network& network, const MatrixEnd& end) {
  return end.is_group() ? network.scenario().terminal_groups[end.number].count : 0;
}

NodeId peer_of(const Network& network, uint32_t terminal, const MatrixEnd& end, Random& random) {
  if (end.kind == MatrixEnd::Kind::kNearestGateway) return network.nearest_gateway(terminal);
  if (end.kind == MatrixEnd::Kind::kGateway) return network.gateway_node(end.number);
  uint32_t peer = terminal;
  while (peer == terminal)
    peer = network.first_terminal_of_group(end.number) + random.below(count_at(network, end));
  return network.terminal_node(peer);
}

}  // namespace

void draw_matrix_flows(const Network& network, uint32_t entry,
                       const std::function<void(const MatrixFlow&)>& visit) {
  const Traffic& traffic = network.scenario().traffic[entry];
  const DemandMatrix& matrix = *traffic.matrix;
  for (const uint32_t number : traffic.rows) {
    const DemandMatrix::Row& row = matrix.rows[number];
    const MatrixEnd &from = matrix.ends[row.from], &to = matrix.ends[row.to];
    if (!from.is_group() && !to.is_group()) {
      visit({network.gateway_node(from.number), network.gateway_node(to.number), row.rate_bps, number});
      continue;
    }
    const bool senders_draw = count_at(network, from) >= count_at(network, to);
    const MatrixEnd &larger = senders_draw ? from : to, &other = senders_draw ? to : from;
    const uint32_t first = network.first_terminal_of_group(larger.number),
                   end = first + count_at(network, larger);
    double weights = 0;
    for (uint32_t terminal = first; terminal < end; ++terminal) weights += network.terminal_weight(terminal);
    // By name, so that a pair keeps its peers from one span of time to the next.
    Random random{
        key_of(network.scenario().seed, Purpose::kPeer, key_of_name(from.name), key_of_name(to.name))};
    for (uint32_t terminal = first; terminal < end; ++terminal) {
      MatrixFlow flow{network.terminal_node(terminal), peer_of(network, terminal, other, random),
                      row.rate_bps * network.terminal_weight(terminal) / weights, number};
      if (!senders_draw) std::swap(flow.from, flow.to);
      visit(flow);
    }
  }
}

}  // namespace skein
