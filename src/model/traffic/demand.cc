#include "model/traffic/demand.hh"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "base/errors.hh"
#include "base/huge_array.hh"
#include "base/random.hh"
#include "base/thread_pool.hh"
#include "model/scenario/peak_load.hh"
#include "model/topology/matrix_flows.hh"
#include "model/topology/traffic_draws.hh"
#include "model/traffic/gaps.hh"
#include "model/traffic/user_forecast.hh"

namespace skein {

namespace {

enum class Rates : uint8_t { kAsBorn, kWhole };

uint64_t place_in_order(const Network& network, const Flow& flow) {
  const uint64_t terminals = network.terminals();
  if (!network.is_router(flow.from)) return network.terminal_of(flow.from);
  if (network.is_satellite(flow.from)) return 2 * terminals + network.gateways() + index_of(flow.from);
  return network.is_router(flow.to) ? 2 * terminals + (index_of(flow.to) - network.satellites())
                                    : terminals + network.terminal_of(flow.to);
}

void refuse_too_fast(const Network& network, const Flow& flow) {
  constexpr double kMostPacketsPerS = 1e9;
  const Traffic& traffic = network.scenario().traffic[flow.entry];
  const double peak = flow.packets_per_s * OnOff::of(traffic.on, traffic.off).peak_over_mean *
                      weight_of(network.scenario(), traffic);
  if (peak <= kMostPacketsPerS) return;
  throw InputError(
      fmt::format("traffic entry {}: the flow of {} would send {:.3g} packets a second while it is on, "
                  "and the most is one a nanosecond; lower rate or zipf, add terminals, or shorten off",
                  traffic.listed_as + 1, network.name(flow.from), peak));
}

// Puts the row of each flow in `rows`.
std::vector<Flow> flows_of_matrix(const Network& network, uint32_t entry, Rates rates,
                                  std::vector<uint32_t>& rows) {
  const double packet_bits = 8 * mean_lump_bytes(network.scenario(), network.scenario().traffic[entry]);
  const double whole_bits = 8 * mean_packet_bytes(network.scenario().traffic[entry]);
  std::vector<std::pair<Flow, uint32_t>> drawn;
  draw_matrix_flows(network, entry, [&](const MatrixFlow& one) {
    Flow flow{one.from, one.to,       static_cast<uint16_t>(entry),
              false,    Flow::kNoPop, static_cast<float>(one.rate_bps / packet_bits)};
    refuse_too_fast(network, flow);
    if (flow.packets_per_s <= 0) return;
    if (rates == Rates::kWhole) flow.packets_per_s = static_cast<float>(one.rate_bps / whole_bits);
    drawn.emplace_back(flow, one.row);
  });
  std::ranges::sort(drawn, {}, [&](const std::pair<Flow, uint32_t>& one) {
    return std::tuple{place_in_order(network, one.first), one.first.from, one.first.to, one.second};
  });
  std::vector<Flow> flows;
  reserve_huge(flows, drawn.size());
  for (const auto& [flow, row] : drawn) {
    flows.push_back(flow);
    rows.push_back(row);
  }
  return flows;
}

// `room` has a place for each of the entry's terminals or satellites. Returns the part that it has filled.
std::span<Flow> draw_flows(const Network& network, uint32_t entry, Rates rates, std::span<Flow> room) {
  const Traffic& traffic = network.scenario().traffic[entry];
  if (traffic.users) return room.first(0);
  TrafficDraws draws{network, entry};
  const std::vector<uint32_t>& owners = draws.owners;
  const double packets_per_share =
      traffic.rate_bps / (8 * mean_lump_bytes(network.scenario(), traffic)) / draws.all_shares;
  const double whole_per_share = traffic.rate_bps / (8 * mean_packet_bytes(traffic)) / draws.all_shares;

  size_t count = 0;
  for (size_t at = 0; at < owners.size(); ++at) {
    Flow flow{draws.from_satellites ? NodeId{owners[at]} : network.terminal_node(owners[at]),
              draws.other_end(owners[at]),
              static_cast<uint16_t>(entry),
              false,
              Flow::kNoPop,
              static_cast<float>(draws.shares[at] * packets_per_share)};
    if (flow.to == kNoNode) {
      throw InputError(
          fmt::format("traffic entry {}: {} has nobody to send to; add a gateway or a second terminal",
                      entry + 1, network.name(flow.from)));
    }
    refuse_too_fast(network, flow);
    if (draws.from_gateways) std::swap(flow.from, flow.to);
    if (flow.packets_per_s <= 0) continue;
    if (rates == Rates::kWhole) flow.packets_per_s = static_cast<float>(draws.shares[at] * whole_per_share);
    room[count++] = flow;
  }
  return room.first(count);
}

size_t most_flows(const Scenario& scenario, const Traffic& traffic) {
  if (traffic.users) return 0;
  if (!traffic.satellites.empty()) return traffic.satellites.size();
  size_t most = 0;
  for (const uint32_t group : traffic.from.empty() ? traffic.to : traffic.from)
    most += scenario.terminal_groups[group].count;
  return most;
}

using FlowLists = std::vector<std::vector<Flow>>;
using RowLists = std::vector<std::vector<uint32_t>>;  // Likewise, but only for matrices.

// Returns each entry's flows, in order. Of several errors it throws the first entry's.
FlowLists draw_entries(const Network& network, Rates rates, ThreadPool& pool, RowLists& rows) {
  const Scenario& scenario = network.scenario();
  FlowLists drawn(scenario.traffic.size());
  std::vector<std::exception_ptr> errors(drawn.size());
  pool.run(drawn.size(), [&](size_t entry, unsigned) {
    try {
      std::vector<Flow>& flows = drawn[entry];
      if (scenario.traffic[entry].matrix) {
        flows = flows_of_matrix(network, static_cast<uint32_t>(entry), rates, rows[entry]);
        return;
      }
      const size_t most = most_flows(scenario, scenario.traffic[entry]);
      reserve_huge(flows, most);
      flows.resize(most);
      flows.resize(draw_flows(network, static_cast<uint32_t>(entry), rates, flows).size());
    } catch (const InputError&) {
      errors[entry] = std::current_exception();
    }
  });
  for (const std::exception_ptr& error : errors) {
    if (error) std::rethrow_exception(error);
  }
  return drawn;
}

// Puts the flows whose places in the order are from `first` to `end` where they belong among `all`.
void merge_part(const Network& network, const FlowLists& drawn, uint64_t first, uint64_t end, Flow* all) {
  const auto order = [&](const Flow& flow) { return place_in_order(network, flow); };
  std::vector<std::span<const Flow>> parts;
  for (const std::vector<Flow>& flows : drawn) {
    const auto from = std::ranges::lower_bound(flows, first, {}, order);
    const auto to = std::ranges::lower_bound(flows, end, {}, order);
    all += from - flows.begin();
    if (from != to) parts.emplace_back(from, to);
  }
  std::vector<Flow*> starts{all};
  for (const std::span<const Flow> part : parts) starts.push_back(std::ranges::copy(part, starts.back()).out);
  // Merging neighbours in rounds moves each flow once a round, and not once for each later entry.
  for (size_t width = 1; width < parts.size(); width *= 2) {
    for (size_t left = 0; left + width < parts.size(); left += 2 * width) {
      std::inplace_merge(starts[left], starts[left + width], starts[std::min(left + 2 * width, parts.size())],
                         [&](const Flow& a, const Flow& b) { return order(a) < order(b); });
    }
  }
}

std::vector<Flow> draw_all_flows(const Network& network, Rates rates, RowLists& rows) {
  ThreadPool pool{1, setup_threads(network.terminals() / ThreadPool::kRange)};
  std::vector<Flow> flows;
  const FlowLists drawn = draw_entries(network, rates, pool, rows);
  size_t total = 0;
  for (const std::vector<Flow>& some : drawn) total += some.size();
  reserve_huge(flows, total);
  flows.resize(total);
  const uint64_t places = uint64_t{2} * network.terminals() + network.routers(),
                 parts = uint64_t{4} * pool.size();
  pool.run(parts, [&](size_t part, unsigned) {
    merge_part(network, drawn, places * part / parts, places * (part + 1) / parts, flows.data());
  });
  return flows;
}

// Merging has kept each entry's flows in their order.
std::vector<uint32_t> rows_in_table(const Scenario& scenario, std::span<const Flow> flows,
                                    const RowLists& in_matrices) {
  std::vector<uint32_t> rows, taken(in_matrices.size());
  rows.reserve(flows.size());
  for (const Flow& flow : flows) {
    const Traffic& traffic = scenario.traffic[flow.entry];
    rows.push_back(traffic.first_demand +
                   (traffic.matrix ? in_matrices[flow.entry][taken[flow.entry]++] : 0));
  }
  return rows;
}

void refuse_crowded_senders(const Network& network, std::span<const Flow> flows) {
  for (size_t at = kMaxFlowsOfTerminal; at < flows.size() && !network.is_router(flows[at].from); ++at) {
    if (flows[at].from != flows[at - kMaxFlowsOfTerminal].from) continue;
    throw InputError(fmt::format(
        "traffic: {} would send over {} flows; give it fewer demands, or smaller groups to send to",
        network.name(flows[at].from), kMaxFlowsOfTerminal));
  }
}

}  // namespace

Demand::Demand(const Network& network)
    : entries_(network.scenario().traffic),
      size_key_(key_of(network.scenario().seed, Purpose::kSize)),
      first_gateway_(network.satellites()),
      first_terminal_(network.routers()) {
  for (const Traffic& traffic : entries_) {
    only_sizes_.push_back(traffic.sizes.size() == 1 ? static_cast<uint16_t>(traffic.sizes.front().bytes) : 0);
    has_mixed_sizes_ |= traffic.sizes.size() > 1;
    sample_weight_ = std::max(sample_weight_, weights_.emplace_back(weight_of(network.scenario(), traffic)));
  }
  RowLists rows(entries_.size()), same_rows(entries_.size());
  flows_ = draw_all_flows(network, Rates::kAsBorn, rows);
  if (std::ranges::any_of(entries_, [](const Traffic& one) { return one.matrix != nullptr; }))
    refuse_crowded_senders(network, flows_);
  if (network.scenario().record_demands) rows_ = rows_in_table(network.scenario(), flows_, rows);
  if (sample_weight_ != 1 && chooses_whole_flows(network.scenario()))
    whole_flows_ = draw_all_flows(network, Rates::kWhole, same_rows);
  has_whole_entries_ = sample_weight_ != 1 && std::ranges::count(weights_, 1.0) > 0;
  has_whole_beside_sample_ = has_whole_entries_ || !whole_flows_.empty();
  const auto is_from_ground = [&](const Flow& flow) { return !network.is_satellite(flow.from); };
  satellites_flows_ = static_cast<uint32_t>(
      flows_.end() - std::partition_point(flows_.begin(), flows_.end(), is_from_ground));
  const uint64_t later_gateways = network.scenario().gateway_sets.empty() ? 0 : network.gateways() - 1;
  const uint64_t numbers = flows_.size() + later_gateways * satellites_flows_;
  if (numbers > kMaxFlows) {
    throw InputError(
        fmt::format("traffic: a flow from a satellite counts once for each gateway, which makes {}, past the "
                    "limit of {}; use fewer satellites, entries or gateways",
                    numbers, kMaxFlows));
  }
  connections_ = Connections{network, static_cast<uint32_t>(numbers)};
  forecast_ = forecast_flows(network, connections_);
  PeakLoad load;
  for (const std::span<const Flow> flows : all_flows()) {
    for (const Flow& flow : flows) load.add(entries_[flow.entry], flow.packets_per_s);
  }
  for (const Flow& flow : whole_flows_) load.add(entries_[flow.entry], kUsuallyWhole * flow.packets_per_s);
  packets_per_s_ = load.peak();
}

Flow Demand::flow_to_later_gateway(uint32_t number) const {
  const auto first = static_cast<uint32_t>(flows_.size()) - satellites_flows_;
  Flow flow = flows_[first + (number - first) % satellites_flows_];
  flow.to = NodeId{first_gateway_ + (number - first) / satellites_flows_};
  return flow;
}

double mean_packet_bytes(const Traffic& traffic) {
  double mean = 0;
  for (const SizeShare& size : traffic.sizes) mean += size.share * size.bytes;
  return mean;
}

}  // namespace skein
