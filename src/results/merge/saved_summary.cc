#include "results/merge/saved_summary.hh"

#include <nlohmann/json.hpp>

namespace skein {
namespace {

using Json = nlohmann::ordered_json;

void restore(Json& value, const Json& saved) {
  if (value.is_object() && saved.is_object()) {
    for (const auto& item : saved.items()) restore(value[item.key()], item.value());
  } else if (value.is_array() && saved.is_array() && value.size() == saved.size()) {
    for (size_t at = 0; at < saved.size(); ++at) restore(value[at], saved[at]);
  } else {
    value = saved;
  }
}

}  // namespace

void restore_host_states(Summary& summary, std::string_view saved) {
  if (saved.empty()) return;
  const Json hosts = Json::parse(saved).at("hosts");
  for (size_t host = 0; host < summary.hosts.size(); ++host)
    summary.hosts[host].down = hosts.at(host).at("state") == "down";
}

std::string to_json_as_saved(const Summary& summary, std::string_view saved) {
  if (saved.empty()) return to_json(summary);
  Json json = Json::parse(to_json(summary));
  restore(json, Json::parse(saved));
  // Keys that are no longer written would come in another order.
  if (nlohmann::json(json) == nlohmann::json::parse(saved)) return std::string{saved};
  return json.dump(2) + '\n';
}

}  // namespace skein
