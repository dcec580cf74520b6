#include "model/scenario/draw_keys.hh"

#include <xxhash.h>

namespace skein {
namespace {

bool is_first_dish(const Scenario& scenario, const Endpoint& endpoint) {
  if (endpoint.link.is_ground) return false;
  if (!endpoint.link.first) return true;
  if (!scenario.endpoints[*endpoint.link.first].link.is_ground) return false;
  for (const Endpoint& other : scenario.endpoints)
    if (other.link.first == endpoint.link.first && !other.link.is_ground) return other.name == endpoint.name;
  return true;
}

}  // namespace

uint64_t key_of_name(std::string_view name) { return XXH3_64bits(name.data(), name.size()); }

uint64_t key_of_endpoint(const Scenario& scenario, const Endpoint& endpoint) {
  return key_of_name(is_first_dish(scenario, endpoint) ? endpoint.own_name() : endpoint.name);
}

}  // namespace skein
