#include "apps/api/messages.hh"

#include <cmath>
#include <nlohmann/json.hpp>

#include "model/topology/sight_line.hh"

namespace skein {
namespace {

using Json = nlohmann::ordered_json;

Json name_or_null(const Network& network, NodeId node) {
  return node == kNoNode ? Json() : Json(network.name(node));
}

const char* name_of(Notice::Kind kind) {
  if (kind == Notice::Kind::kPlanned) return "planned";
  return kind == Notice::Kind::kDone ? "done" : "cancelled";
}

void add_delay_and_rates(Json& message, const LinkView& link) {
  message["delay_ns"] = link.is_up ? Json(link.delay.count()) : Json();
  message["up_bps"] = link.has_rates ? Json(std::llround(link.up_bps)) : Json();
  message["down_bps"] = link.has_rates ? Json(std::llround(link.down_bps)) : Json();
}

void name_link(Json& message, const Network& network, EndpointId id) {
  const Endpoint& endpoint = network.scenario().endpoints[index_of(id)];
  message["endpoint"] = endpoint.own_name();
  if (!endpoint.link.name.empty()) message["link"] = endpoint.link.name;
}

std::string as_line(const Json& message) {
  return message.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace

std::string link_message(const Network& network, int64_t start_unix_ns, EndpointId endpoint,
                         const LinkView& link, RunTime now) {
  const NodeId carrier = network.carrier_of(network.endpoint_node(endpoint));
  const char* usable = now < link.outage_end ? "outage" : "up";
  if (SightLine{network, index_of(endpoint), link.satellite}.is_blocked(now)) usable = "obstructed";
  Json message{{"endpoint", network.name(network.endpoint_node(endpoint))},
               {"time_ns", to_ns(now)},
               {"unix_ns", start_unix_ns + to_ns(now)},
               {"state", link.is_up ? usable : "no_link"},
               {"satellite", name_or_null(network, carrier != kNoNode ? carrier : link.satellite)},
               {"elevation_deg", link.satellite == kNoNode ? Json() : Json(link.elevation_deg)},
               {"azimuth_deg", link.satellite == kNoNode ? Json() : Json(link.azimuth_deg)}};
  add_delay_and_rates(message, link);
  name_link(message, network, endpoint);
  return as_line(message);
}

std::string notice_message(const Network& network, int64_t start_unix_ns, Notice::Kind kind,
                           const LinkChange& change) {
  Json message{{"kind", name_of(kind)},
               {"at_unix_ns", start_unix_ns + to_ns(change.at)},
               {"at_ns", to_ns(change.at)},
               {"from", name_or_null(network, change.from)},
               {"to", name_or_null(network, change.next.satellite)},
               {"outage_ns", change.outage.count()}};
  add_delay_and_rates(message, change.next);
  name_link(message, network, change.endpoint);
  return as_line(message);
}

std::string satellites_message(const Network& network, std::optional<int64_t> start_unix_ns,
                               EndpointId endpoint, std::span<const SatelliteInView> satellites,
                               RunTime time) {
  Json list = Json::array();
  for (const SatelliteInView& seen : satellites) {
    list.push_back({{"satellite", network.name(seen.satellite)},
                    {"elevation_deg", seen.elevation_deg},
                    {"azimuth_deg", seen.azimuth_deg},
                    {"delay_ns", seen.delay.count()},
                    {"up_bps", std::llround(seen.up_bps)},
                    {"down_bps", std::llround(seen.down_bps)},
                    {"time_left_ns", seen.time_left ? Json(seen.time_left->count()) : Json()},
                    {"serving", seen.is_serving},
                    {"can_be_chosen", seen.can_be_chosen},
                    {"obstructed", seen.is_obstructed}});
  }
  Json message;
  name_link(message, network, endpoint);
  message["time_ns"] = to_ns(time);
  message["unix_ns"] = start_unix_ns ? Json(*start_unix_ns + to_ns(time)) : Json();
  message["satellites"] = std::move(list);
  return as_line(message);
}

std::string handover_message(const Network& network, int64_t start_unix_ns, NodeId satellite, RunTime at) {
  return as_line({{"satellite", network.name(satellite)},
                  {"at_ns", to_ns(at)},
                  {"at_unix_ns", start_unix_ns + to_ns(at)}});
}

std::optional<std::string> read_handover_request(std::string_view body) {
  const Json request = Json::parse(body, nullptr, false);
  if (request.size() != 1 || !request.contains("satellite") || !request["satellite"].is_string())
    return std::nullopt;
  return request["satellite"].get<std::string>();
}

std::string error_message(std::string_view problem) { return as_line(Json{{"error", problem}}); }

}  // namespace skein
