#include <fmt/format.h>

#include <charconv>
#include <nlohmann/json.hpp>

#include "apps/launcher/controller_lines.hh"
#include "base/errors.hh"
#include "base/text.hh"
#include "model/topology/route_plan.hh"

namespace skein {
namespace {

using Json = nlohmann::json;

struct AnswerColumn {
  std::string_view name;
  bool is_optional = false;
};
// As a file's row would have them. A null is an empty cell.
using AnswerCells = std::array<std::string, 4>;

struct AnswerTable {
  std::string_view name;
  std::vector<AnswerColumn> columns;
  void (*add)(const Network&, const AnswerCells&, ControllerAnswer&);
};

NodeId satellite_named(const Network& network, std::string_view name) {
  const std::optional<NodeId> node = network.find(name);
  if (!node) throw InputError(network.explain_unknown(name));
  if (!network.is_satellite(*node)) throw InputError(fmt::format("{} is no satellite", excerpt(name)));
  return *node;
}

uint32_t terminal_named(const Network& network, std::string_view name) {
  if (const std::optional<NodeId> node = network.find(name)) {
    if (network.is_router(*node) || network.is_server(*node) || network.is_ground_link(*node))
      throw InputError(fmt::format("{} has no dish, so it cannot be given a satellite", excerpt(name)));
    return network.terminal_of(*node);
  }
  const std::vector<TerminalGroup>& groups = network.scenario().terminal_groups;
  const size_t slash = name.rfind('/');
  const auto group = std::ranges::find(groups, name.substr(0, slash), &TerminalGroup::name);
  uint32_t number = UINT32_MAX;
  if (std::from_chars(name.data() + (slash + 1), name.data() + name.size(), number).ptr !=
          name.data() + name.size() ||
      group == groups.end() || number >= group->count)
    throw InputError(fmt::format("no terminal is named {}", excerpt(name)));
  return network.first_terminal_of_group(static_cast<uint32_t>(group - groups.begin())) + number;
}

void add_weight(const Network& network, const AnswerCells& cells, ControllerAnswer& answer) {
  answer.routes.weights.push_back(read_weight(network, cells[0], cells[1], cells[2]));
}

void add_next_hop(const Network& network, const AnswerCells& cells, ControllerAnswer& answer) {
  answer.routes.next_hops.push_back(read_next_hop(network, cells[0], cells[1], cells[2], cells[3]));
}

void add_link(const Network& network, const AnswerCells& cells, ControllerAnswer& answer) {
  if (cells[0] == cells[1]) throw InputError("a link needs two different satellites");
  if (!cells[2].empty() && cells[2] != "true" && cells[2] != "false")
    throw InputError("up must be true or false");
  answer.orders.links.push_back(
      {satellite_named(network, cells[0]), satellite_named(network, cells[1]), cells[2] != "false"});
}

void add_terminal(const Network& network, const AnswerCells& cells, ControllerAnswer& answer) {
  answer.orders.terminals.push_back(
      {terminal_named(network, cells[0]), cells[1].empty() ? kNoNode : satellite_named(network, cells[1])});
}

template <typename Named>
size_t position_of(const std::vector<Named>& all, std::string_view key) {
  const auto found = std::ranges::find(all, key, &Named::name);
  if (found != all.end()) return static_cast<size_t>(found - all.begin());
  std::vector<std::string_view> names;
  std::ranges::transform(all, std::back_inserter(names), &Named::name);
  throw InputError(fmt::format("there is no key {}; the keys are {}", excerpt(key), fmt::join(names, ", ")));
}

std::string cell_of(const Json& value) {
  if (value.is_structured()) throw InputError("a row holds no list and no object");
  if (value.is_string()) return value.get<std::string>();
  if (value.is_number()) return fmt::to_string(value.get<double>());
  return value.is_null() ? "" : fmt::to_string(value.get<bool>());
}

AnswerCells cells_of(const Json& row, const std::vector<AnswerColumn>& columns) {
  if (!row.is_object()) throw InputError("a row must be an object");
  AnswerCells cells;
  for (const auto& [key, value] : row.get_ref<const Json::object_t&>())
    cells[position_of(columns, key)] = cell_of(value);
  // Elsewhere a null undoes a row, so it must not pass for an `up` that is left out, which makes the link.
  if (const auto up = row.find("up"); up != row.end() && up->is_null())
    throw InputError("up must be true or false");
  for (size_t at = 0; at < columns.size(); ++at) {
    if (cells[at].empty() && !columns[at].is_optional && !row.contains(columns[at].name))
      throw InputError(fmt::format("it has no {}", columns[at].name));
  }
  return cells;
}

}  // namespace

ControllerAnswer read_answer_line(const Network& network, std::string_view line) {
  static const std::vector<AnswerTable> tables{
      {"weights", {{"from"}, {"to"}, {"weight"}}, add_weight},
      {"next_hops", {{"node"}, {"destination"}, {"next"}, {"share", true}}, add_next_hop},
      {"links", {{"a"}, {"b"}, {"up", true}}, add_link},
      {"terminals", {{"terminal"}, {"satellite"}}, add_terminal}};
  const Json json = Json::parse(line, nullptr, false);
  if (json.is_discarded() && line.starts_with('{') &&
      std::min(line.find("Infinity"), line.find("NaN")) != std::string_view::npos)
    throw InputError(R"(JSON has no Infinity and no NaN; to close a link, give it the weight "inf")");
  if (!json.is_object())
    throw InputError(
        fmt::format("{} is not a JSON object; print anything else to standard error", excerpt(line)));
  ControllerAnswer answer;
  for (const auto& [key, rows] : json.get_ref<const Json::object_t&>()) {
    const AnswerTable& table = tables[position_of(tables, key)];
    if (!rows.is_array()) throw InputError(fmt::format("{} must be a list of rows", key));
    if (answer.rows() + rows.size() > ControllerAnswer::kMostRows)
      throw InputError(fmt::format("it passes the limit of {} rows", ControllerAnswer::kMostRows));
    for (size_t at = 0; at < rows.size(); ++at) {
      try {
        table.add(network, cells_of(rows[at], table.columns), answer);
      } catch (const InputError& error) {
        throw InputError(fmt::format("{}[{}]: {}", key, at, error.what()));
      }
    }
  }
  check_agreement(network, answer.routes);
  return answer;
}

}  // namespace skein
