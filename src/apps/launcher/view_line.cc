#include <fmt/compile.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "apps/launcher/controller_lines.hh"

namespace skein {
namespace {

// A tree of JSON values would take several times as long, for a view of many megabytes.
class ViewWriter {
 public:
  ViewWriter(const Network& network, const NetworkView& view)
      : network_(network), view_(view), slot_(*view.epoch.slot) {
    for (uint32_t router = 0; router < network.routers(); ++router)
      routers_.push_back(quoted(NodeId{router}));
  }

  std::string line() {
    std::vector<int64_t> late;
    std::ranges::transform(view_.late, std::back_inserter(late), to_ns);
    fmt::format_to(out(), R"({{"time_ns":{},"span_ns":{},"holds_from_ns":{},"late":[{}])",
                   to_ns(view_.epoch.start), view_.span.count(), to_ns(view_.holds_from),
                   fmt::join(late, ","));
    add_list("nodes", network_.routers(), &ViewWriter::add_node);
    add_list("links", slot_.links.size(), &ViewWriter::add_link);
    add_list("terminals",
             network_.scenario().control.shows_terminals ? network_.terminals() : network_.endpoints(),
             &ViewWriter::add_terminal);
    fmt::format_to(out(), "}}\n");
    return fmt::to_string(text_);
  }

 private:
  fmt::appender out() { return fmt::appender{text_}; }
  std::string quoted(NodeId node) const { return nlohmann::json(network_.name(node)).dump(); }

  void add_list(std::string_view key, size_t count, void (ViewWriter::*add)(uint32_t)) {
    fmt::format_to(out(), R"(,"{}":[)", key);
    for (uint32_t number = 0; number < count; ++number) {
      if (number > 0) text_.push_back(',');
      text_.push_back('{');
      (this->*add)(number);
      text_.push_back('}');
    }
    text_.push_back(']');
  }

  void add_place(std::string_view name, Vec3 position) {
    const EarthModel earth = network_.scenario().earth;
    if (!is_flying(position)) {
      fmt::format_to(out(), R"("name":{},"lat":null,"lon":null,"altitude_m":null)", name);
      return;
    }
    const LatLon place = place_below(earth, position);
    const Site below = site_at(earth, place);
    fmt::format_to(out(), FMT_COMPILE(R"("name":{},"lat":{},"lon":{},"altitude_m":{})"), name,
                   std::round(1e5 * place.lat_deg) / 1e5, std::round(1e5 * place.lon_deg) / 1e5,
                   std::llround(dot(position - below.position, below.up)));
  }

  void add_load(NodeId from, NodeId to, const Limiter& limiter) {
    const LinkLoad load = view_.load_of(from, to);
    fmt::format_to(
        out(),
        FMT_COMPILE(R"(,"rate_bps":{},"packets":{},"bytes":{},"drops":{},"dropped_bytes":{},"queue_ns":{})"),
        std::llround(limiter.rate_bps()), load.tally.packets, load.tally.bytes, load.tally.drops,
        load.tally.dropped_bytes, load.queue.count());
  }

  void add_node(uint32_t number) {
    const NodeId node{number};
    const uint64_t epoch = index_of(view_.epoch.id);
    const bool is_satellite = network_.is_satellite(node);
    add_place(routers_[number], network_.router_position(node, view_.epoch.positions));
    fmt::format_to(
        out(), FMT_COMPILE(R"(,"kind":"{}","up":{})"), is_satellite ? "satellite" : "gateway",
        is_satellite ? slot_.is_up[number] != 0 : !slot_.version.calendar->is_down(node, epoch, epoch));
    if (is_satellite) add_load(node, node, view_.epoch.satellite_limiter(node));
  }

  void add_link(uint32_t number) {
    const Link& link = slot_.links[number];
    fmt::format_to(out(), FMT_COMPILE(R"("from":{},"to":{},"delay_ns":{})"), routers_[index_of(link.from)],
                   routers_[index_of(link.to)], view_.epoch.delay_ns[number]);
    add_load(link.from, link.to, view_.epoch.link_limiter(number));
  }

  void add_terminal(uint32_t terminal) {
    const NodeId node = network_.terminal_node(terminal), carrier = network_.carrier_of(node);
    const bool is_on_board = carrier != kNoNode;
    add_place(quoted(node), is_on_board
                                ? network_.router_position(carrier, view_.epoch.positions)
                                : network_.terminal_site(terminal, index_of(view_.epoch.id)).position);
    const NodeId satellite = is_on_board ? carrier : slot_.satellite_of[terminal];
    fmt::format_to(out(), R"(,"satellite":{})",
                   satellite == kNoNode ? "null" : routers_[index_of(satellite)].c_str());
  }

  const Network& network_;
  const NetworkView& view_;
  const Slot& slot_;
  std::vector<std::string> routers_;  // Their names, quoted.
  fmt::memory_buffer text_;
};

}  // namespace

std::string view_line(const Network& network, const NetworkView& view) {
  return ViewWriter{network, view}.line();
}

}  // namespace skein
