#include "apps/api/on_board.hh"

#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <nlohmann/json.hpp>

#include "apps/api/link_view.hh"
#include "base/errors.hh"
#include "model/topology/contacts.hh"

namespace skein {
namespace {

class BoardAnswer {
 public:
  using Json = nlohmann::ordered_json;

  BoardAnswer(const Network& network, const Epoch& epoch, const BoardQuestion& question)
      : network_(network),
        epoch_(epoch),
        question_(question),
        satellite_(network.carrier_of(network.endpoint_node(question.endpoint))) {}

  Json whole() const {
    if (satellite_ == kNoNode)
      throw InputError("only an endpoint on a satellite has this; use /link or /satellites");
    Json answer{{"endpoint", network_.name(network_.endpoint_node(question_.endpoint))},
                {"time_ns", to_ns(epoch_.start)},
                {"unix_ns", question_.start_unix_ns + to_ns(epoch_.start)},
                {"satellite", network_.name(satellite_)},
                {"state", epoch_.slot->is_up[index_of(satellite_)] != 0 ? "up" : "down"}};
    if (question_.path == "/position") add_position(answer);
    if (question_.path == "/neighbours") answer["neighbours"] = neighbours();
    if (question_.path == "/contacts") answer["contacts"] = contacts();
    return answer;
  }

 private:
  Json describe(NodeId node) const {
    const char* const on_ground = network_.is_router(node) ? "gateway" : "terminal";
    return {{"name", network_.name(node)}, {"kind", network_.is_satellite(node) ? "satellite" : on_ground}};
  }

  void add_position(Json& answer) const {
    const EarthModel earth = network_.scenario().earth;
    const Vec3 position = epoch_.positions[index_of(satellite_)];
    for (const char* const key : {"lat_deg", "lon_deg", "altitude_m", "ecef_m"}) answer[key] = nullptr;
    if (!is_flying(position)) return;
    const LatLon place = place_below(earth, position);
    answer["lat_deg"] = place.lat_deg;
    answer["lon_deg"] = place.lon_deg;
    answer["altitude_m"] = Look{site_at(earth, place), position}.height_m;
    answer["ecef_m"] = {position.x, position.y, position.z};
  }

  Json endpoints_on(NodeId satellite) const {
    Json names = Json::array();
    for (const Endpoint& endpoint : network_.scenario().endpoints) {
      if (endpoint.satellite == index_of(satellite)) names.push_back(endpoint.name);
    }
    return names;
  }

  Json neighbours() const {
    Json list = Json::array();
    const auto add = [&](NodeId node, Nanos delay, double rate_bps) {
      Json& entry = list.emplace_back(describe(node));
      entry["delay_ns"] = delay.count();
      entry["rate_bps"] = std::llround(rate_bps);
      entry["endpoints"] = network_.is_router(node) ? endpoints_on(node) : Json::array({network_.name(node)});
    };
    const Slot& slot = *epoch_.slot;
    const uint32_t own = index_of(satellite_);
    for (uint32_t link = slot.first_link[own]; link < slot.first_link[own + 1]; ++link)
      add(slot.links[link].to, Nanos{epoch_.delay_ns[link]}, epoch_.link_limiter(link).rate_bps());
    for (uint32_t endpoint = 0; endpoint < network_.endpoints(); ++endpoint) {
      if (slot.satellite_of[endpoint] != satellite_) continue;
      const LinkView link = view_link(network_, epoch_, EndpointId{endpoint});
      add(network_.terminal_node(endpoint), link.delay, link.down_bps);
    }
    return list;
  }

  uint64_t epochs_ahead() const {
    constexpr std::string_view kKey = "within_s=";
    constexpr uint64_t kUsualPartOfDay = 12;
    const TimeSettings& time = network_.scenario().time;
    const uint64_t most = most_epochs_to_contact(time);
    const std::string_view query = question_.query;
    if (query.empty()) return most / kUsualPartOfDay;
    const double most_s = to_seconds(network_.epoch_start(most).time_since_epoch());
    const char* const end = query.data() + query.size();
    double seconds = -1;
    if (!query.starts_with(kKey) || std::from_chars(query.data() + kKey.size(), end, seconds).ptr != end ||
        !(seconds >= 0 && seconds <= most_s))
      throw InputError(fmt::format("write ?within_s=SECONDS, from 0 to {:g}", most_s));
    return network_.epoch_at(run_time(std::llround(seconds * 1e9)));
  }

  Json contacts() const {
    const uint64_t now = index_of(epoch_.id);
    Json list = Json::array();
    for (const Contact& contact : find_contacts(network_, satellite_, now, now + epochs_ahead())) {
      Json& entry = list.emplace_back(describe(contact.station));
      const auto add_time = [&](const std::string& name, std::optional<uint64_t> epoch) {
        const int64_t ns = to_ns(network_.epoch_start(epoch.value_or(0)));
        entry[name + "_ns"] = epoch ? Json(ns) : Json();
        entry[name + "_unix_ns"] = epoch ? Json(question_.start_unix_ns + ns) : Json();
      };
      add_time("start", contact.first_epoch);
      add_time("end", contact.end_epoch);
    }
    return list;
  }

  const Network& network_;
  const Epoch& epoch_;
  const BoardQuestion& question_;
  NodeId satellite_;
};

}  // namespace

std::string answer_on_board(const Network& network, const Epoch& epoch, const BoardQuestion& question) {
  return BoardAnswer{network, epoch, question}.whole().dump(-1, ' ', false,
                                                            BoardAnswer::Json::error_handler_t::replace) +
         '\n';
}

}  // namespace skein
