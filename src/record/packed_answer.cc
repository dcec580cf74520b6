#include "record/packed_answer.hh"

#include <cmath>

#include "base/errors.hh"
#include "record/field_codec.hh"

namespace skein {
namespace {

// Shows each table, with its columns.
void visit_tables(auto& answer, const auto& visit) {
  using Link = SkyOrders::Link;
  using Terminal = SkyOrders::Terminal;
  visit(answer.routes.weights, &LinkWeight::from, &LinkWeight::to, &LinkWeight::weight);
  visit(answer.routes.next_hops, &NextHop::node, &NextHop::destination, &NextHop::next, &NextHop::share);
  visit(answer.orders.links, &Link::a, &Link::b, &Link::is_on);
  visit(answer.orders.terminals, &Terminal::terminal, &Terminal::satellite);
}

void require_fit(bool fits) {
  if (!fits) throw InputError("the controller's answers are damaged, or are not this scenario's");
}

uint64_t take_number(std::string_view& bytes) {
  uint64_t number = 0;
  require_fit(take_varint(bytes, number));
  return number;
}

template <typename Row, typename Cell>
void put_column(std::string& bytes, const std::vector<Row>& rows, Cell Row::*column) {
  if constexpr (std::is_same_v<Cell, float>) {
    for (int shift = 0; shift < 32; shift += 8) {
      for (const Row& row : rows) bytes += static_cast<char>(std::bit_cast<uint32_t>(row.*column) >> shift);
    }
  } else {
    uint64_t last = 0;
    for (const Row& row : rows) {
      const uint64_t word = stored_word(row.*column);
      put_varint(std::back_inserter(bytes), zigzag(word - std::exchange(last, word)));
    }
  }
}

template <typename Row, typename Cell>
void take_column(std::string_view& bytes, std::vector<Row>& rows, Cell Row::*column) {
  if constexpr (std::is_same_v<Cell, float>) {
    require_fit(bytes.size() >= 4 * rows.size());
    for (size_t at = 0; at < rows.size(); ++at) {
      uint32_t bits = 0;
      for (size_t byte = 0; byte < 4; ++byte)
        bits |= uint32_t{static_cast<uint8_t>(bytes[byte * rows.size() + at])} << (8 * byte);
      rows[at].*column = std::bit_cast<float>(bits);
    }
    bytes.remove_prefix(4 * rows.size());
  } else {
    uint64_t word = 0;
    for (Row& row : rows) require_fit(set_from_stored(row.*column, word += unzigzag(take_number(bytes))));
  }
}

void check_rows(const Network& network, const ControllerAnswer& answer) {
  for (const auto& [from, to, weight] : answer.routes.weights) {
    require_fit(network.is_router(from) && network.is_router(to));
    require_fit(weight == LinkWeight::kUsual || weight == LinkWeight::kClosed ||
                (weight >= LinkWeight::kLeast && weight <= LinkWeight::kMost));
  }
  for (const auto& [node, destination, next, share] : answer.routes.next_hops) {
    require_fit(network.is_router(node) && index_of(destination) < network.routers() + network.endpoints());
    require_fit(network.is_router(next) || next == destination || next >= NextHop::kShortest);
    require_fit(share >= 0 && std::isfinite(share) && node != destination);
  }
  for (const SkyOrders::Link& link : answer.orders.links)
    require_fit(network.is_satellite(link.a) && network.is_satellite(link.b) && link.a != link.b);
  for (const auto& [terminal, satellite] : answer.orders.terminals) {
    require_fit(terminal < network.terminals() && !network.is_server(network.terminal_node(terminal)));
    require_fit(satellite == kNoNode || network.is_satellite(satellite));
  }
}

}  // namespace

std::string pack_answer(const ControllerAnswer& answer) {
  std::string bytes;
  if (answer.rows() == 0) return bytes;
  visit_tables(answer, [&](const auto& rows, auto... columns) {
    put_varint(std::back_inserter(bytes), rows.size());
    (put_column(bytes, rows, columns), ...);
  });
  return bytes;
}

ControllerAnswer unpack_answer(const Network& network, std::string_view bytes) {
  ControllerAnswer answer;
  if (bytes.empty()) return answer;
  visit_tables(answer, [&](auto& rows, auto... columns) {
    const uint64_t count = take_number(bytes);
    require_fit(count <= bytes.size());
    rows.resize(count);
    (take_column(bytes, rows, columns), ...);
  });
  require_fit(bytes.empty());
  check_rows(network, answer);
  return answer;
}

}  // namespace skein
