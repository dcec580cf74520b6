#include "model/topology/route_plan.hh"

#include <fmt/format.h>

#include <map>
#include <unordered_set>

#include "base/errors.hh"
#include "model/scenario/link_table.hh"
#include "model/scenario/route_file.hh"
#include "model/topology/event_epochs.hh"
#include "model/topology/network.hh"
#include "model/topology/route_rules.hh"

namespace skein {
namespace {

NodeId node_in_row(const Network& network, std::string_view name) {
  if (const std::optional<NodeId> node = network.find(name)) return *node;
  if (std::ranges::count(network.scenario().terminal_groups, name, &TerminalGroup::name) > 0)
    throw InputError(fmt::format("{} is a group; name the satellites that serve its terminals", name));
  throw InputError(network.explain_unknown(name));
}

NodeId next_in_row(const Network& network, std::string_view name) {
  if (name.empty()) return NextHop::kShortest;
  return name == "drop" && !network.find(name) ? NextHop::kNowhere : node_in_row(network, name);
}

void require_router(const Network& network, NodeId node) {
  if (network.is_router(node)) return;
  throw InputError(fmt::format(
      "{} is an endpoint, which routes nothing; name a satellite or a gateway, or give it a handover_to",
      network.name(node)));
}

void require_link_ends(const Network& network, NodeId from, NodeId to) {
  require_router(network, from);
  require_router(network, to);
  if (from == to) throw InputError(fmt::format("{} has no link to itself", network.name(from)));
  if (!network.is_satellite(std::min(from, to))) {
    throw InputError(fmt::format("{} and {} are both gateways, which only satellites join",
                                 network.name(from), network.name(to)));
  }
}

// Gives a file's rows their nodes. Each name and each link is looked up once.
class RowReader {
 public:
  RowReader(const Network& network, const RouteFile& file)
      : network_(network),
        file_(file),
        nodes_(file.is_hypatias ? 0 : file.names.size(), kNoNode),
        may_link_(link_test(network)) {
    if (file.is_hypatias) number_nodes();
  }

  void read(const RouteFile::Row& written, LinkWeight& row) {
    row = {node(written.nodes[0]), node(written.nodes[1]), written.value};
    check_row(network_, row);
    require_link(row.from, row.to);
  }
  void read(const RouteFile::Row& written, NextHop& row) {
    row = {node(written.nodes[0]), node(written.nodes[1]), next(written.nodes[2]), written.value};
    check_row(network_, row);
    if (network_.is_router(row.next)) require_link(row.node, row.next);
  }

 private:
  // A catalogue's satellites are not in their file's order, and some may have been left out.
  void number_nodes() {
    const Scenario& scenario = network_.scenario();
    for (const std::string& name : numbered_satellites(scenario.shells, scenario.time.orbit_time({})))
      nodes_.push_back(network_.find(name).value_or(kNoNode));
    for (uint32_t gateway = 0; gateway < network_.gateways(); ++gateway)
      nodes_.push_back(network_.gateway_node(gateway));
  }
  NodeId node(uint32_t written) {
    if (!file_.is_hypatias) {
      if (nodes_[written] == kNoNode) nodes_[written] = node_in_row(network_, file_.names[written]);
      return nodes_[written];
    }
    if (written < nodes_.size() && nodes_[written] != kNoNode) return nodes_[written];
    throw InputError(
        fmt::format("there is no node {} among {} satellites and {} gateways; give the scenario Hypatia's "
                    "satellites, and all its ground stations as gateways, in their order",
                    written, network_.satellites(), network_.gateways()));
  }
  NodeId next(uint32_t written) {
    if (file_.is_hypatias) return written == UINT32_MAX ? NextHop::kNowhere : node(written);
    return nodes_[written] != kNoNode ? nodes_[written] : next_in_row(network_, file_.names[written]);
  }
  void require_link(NodeId a, NodeId b) {
    if (!links_.insert(uint64_t{index_of(a)} << 32 | index_of(b)).second || may_link_(a, b)) return;
    throw InputError(
        fmt::format("{} and {} never have a link; name two neighbours", network_.name(a), network_.name(b)));
  }

  const Network& network_;
  const RouteFile& file_;
  std::vector<NodeId> nodes_;
  std::function<bool(NodeId, NodeId)> may_link_;
  std::unordered_set<uint64_t> links_;
};

// For the rows of one time and key.
void check_together(const Network& network, std::span<const LinkWeight> rows) {
  if (std::ranges::count(rows, rows.front()) == std::ssize(rows)) return;
  throw InputError(fmt::format("the link from {} to {} has another weight at this time; remove one",
                               network.name(rows.front().from), network.name(rows.front().to)));
}

void check_together(const Network& network, std::span<const NextHop> rows) {
  if (std::ranges::count(rows, 0.0F, &NextHop::share) == std::ssize(rows))
    throw InputError("every share of this node, destination and time is 0; to drop its packets, write drop");
  const auto stands_alone = [&](const NextHop& row) { return row.stands_alone(network.routers()); };
  if (rows.size() > 1 && std::ranges::any_of(rows, stands_alone)) {
    throw InputError(
        "a row whose next is empty or an endpoint takes every packet; remove the others of its node, "
        "destination and time");
  }
}

template <typename Row>
void check_each_key(const Network& network, const std::vector<Row>& rows, std::string_view table) {
  std::vector<Row> sorted = rows;
  std::ranges::sort(sorted, {}, &Row::key);
  for (auto first = sorted.cbegin(), end = first; first != sorted.cend(); first = end) {
    while (end != sorted.cend() && end->key() == first->key()) ++end;
    try {
      check_together(network, std::span<const Row>{first, end});
    } catch (const InputError& error) {
      const auto blamed = std::ranges::find(rows, first->key(), &Row::key);
      throw InputError(fmt::format("{}[{}]: {}", table, blamed - rows.begin(), error.what()));
    }
  }
}

// Within an epoch, the rows of a key's last time replace the others. Returns where those were written.
template <typename Row>
std::vector<const RouteFile::Row*> plan_rows(const Network& network, const RouteFile& file,
                                             std::vector<Row> RouteRows::*kind,
                                             std::map<uint64_t, RouteRows>& plan) {
  using Read = std::pair<Row, const RouteFile::Row*>;
  RowReader reader{network, file};
  const RouteFile::Row* blamed = nullptr;
  std::vector<Read> read;
  std::vector<Row> together;
  std::vector<const RouteFile::Row*> sources;
  try {
    for (auto written = file.rows.begin(); written != file.rows.end() && file.start_of(*written) != kNever;
         read.clear()) {
      const uint64_t epoch = first_epoch_from(file.start_of(*written), network.scenario().time.epoch);
      for (; written != file.rows.end() && file.start_of(*written) <= network.epoch_start(epoch); ++written)
        reader.read(*written, read.emplace_back(Row{}, blamed = &*written).first);
      std::ranges::stable_sort(read, {}, [](const Read& one) { return one.first.key(); });
      std::vector<Row>& rows = plan[epoch].*kind;
      for (size_t at = 0; at < read.size(); ++at) {
        together.push_back(read[at].first);
        blamed = read[at].second;
        const bool key_goes_on = at + 1 < read.size() && read[at + 1].first.key() == together.back().key();
        if (key_goes_on && read[at + 1].second->time == blamed->time) continue;
        check_together(network, std::span<const Row>{together});
        for (size_t kept = at + 1 - together.size(); kept <= at && !key_goes_on; ++kept) {
          rows.push_back(read[kept].first);
          sources.push_back(read[kept].second);
        }
        together.clear();
      }
    }
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", file.origin(*blamed), error.what()));
  }
  return sources;
}

// Its rows point the gateways' antennas too: see RouterLinks.
void require_antennas(const Network& network, const RouteFile& file,
                      const std::map<uint64_t, RouteRows>& plan) {
  std::unordered_map<uint64_t, NodeId> in_force;
  std::vector<std::map<NodeId, int>> uses(network.gateways());
  const auto count = [&](NodeId node, NodeId next, int more) {
    const auto [low, high] = std::minmax(node, next);
    if (network.is_satellite(high) || !network.is_router(high)) return;
    std::map<NodeId, int>& own = uses[index_of(high) - network.satellites()];
    if ((own[low] += more) == 0) own.erase(low);
  };
  size_t most = 0;
  for (const auto& [epoch, rows] : plan) {
    for (const NextHop& row : rows.next_hops) {
      count(row.node, row.next, 1);
      count(row.node, std::exchange(in_force.try_emplace(row.key(), kNoNode).first->second, row.next), -1);
    }
    for (const auto& own : uses) most = std::max(most, own.size());
  }
  if (most <= network.scenario().gateway.antennas) return;
  throw InputError(fmt::format(
      "{0}: a ground station uses {1} satellites at once; set gateway.antennas = {1}", file.name, most));
}

}  // namespace

RoutePlan::RoutePlan(const Network& network) {
  const RoutingSettings& routing = network.scenario().routing;
  std::map<uint64_t, RouteRows> plan;
  if (routing.weights) plan_rows(network, *routing.weights, &RouteRows::weights, plan);
  next_hops_file_ = routing.next_hops.get();
  if (routing.next_hops) sources_ = plan_rows(network, *routing.next_hops, &RouteRows::next_hops, plan);
  if (routing.next_hops && routing.next_hops->is_hypatias)
    require_antennas(network, *routing.next_hops, plan);
  size_t sources = 0;
  for (auto& [epoch, rows] : plan) {
    first_source_.push_back(std::exchange(sources, sources + rows.next_hops.size()));
    epochs_.push_back(epoch);
    rows_.push_back(std::move(rows));
  }
}

const RouteRows* RoutePlan::rows_at(uint64_t epoch) const {
  const auto found = std::ranges::lower_bound(epochs_, epoch);
  if (found == epochs_.end() || *found != epoch) return nullptr;
  return &rows_[static_cast<size_t>(found - epochs_.begin())];
}

std::optional<std::string> RoutePlan::origin_of(const NextHop& row, uint64_t epoch) const {
  for (auto at = static_cast<size_t>(std::ranges::upper_bound(epochs_, epoch) - epochs_.begin()); at-- > 0;) {
    const std::span<const NextHop> all = rows_[at].next_hops;
    for (const NextHop& given : rows_with_key(all, row.key())) {
      if (given == row)
        return next_hops_file_->origin(
            *sources_[first_source_[at] + static_cast<size_t>(&given - all.data())]);
    }
  }
  return std::nullopt;
}

void check_row(const Network& network, const LinkWeight& row) {
  require_link_ends(network, row.from, row.to);
}

void check_row(const Network& network, const NextHop& row) {
  require_router(network, row.node);
  const bool is_behind_it = network.is_server(row.destination) &&
                            network.pop_of(row.destination) == nullptr &&
                            network.gateway_of_server(row.destination) == row.node;
  if (row.node == row.destination || (is_behind_it && !row.stands_alone(network.routers()))) {
    throw InputError(fmt::format("a packet for {} goes no further once it is at {}; remove the row",
                                 network.name(row.destination), network.name(row.node)));
  }
  if (row.next == NextHop::kShortest || row.next == NextHop::kNowhere) return;
  if (network.is_router(row.next) || row.next != row.destination)
    require_link_ends(network, row.node, row.next);
}

void check_agreement(const Network& network, const RouteRows& rows) {
  check_each_key(network, rows.weights, "weights");
  check_each_key(network, rows.next_hops, "next_hops");
}

LinkWeight read_weight(const Network& network, std::string_view from, std::string_view to,
                       std::string_view weight) {
  const LinkWeight row{node_in_row(network, from), node_in_row(network, to), weight_from(weight)};
  check_row(network, row);
  return row;
}

NextHop read_next_hop(const Network& network, std::string_view node, std::string_view destination,
                      std::string_view next, std::string_view share) {
  const NextHop row{node_in_row(network, node), node_in_row(network, destination), next_in_row(network, next),
                    share_from(share)};
  check_row(network, row);
  return row;
}

}  // namespace skein
