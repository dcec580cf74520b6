#include "model/scenario/counted_endpoints.hh"

#include <fmt/format.h>

#include "model/scenario/limits.hh"
#include "model/scenario/suggest.hh"

namespace skein {

std::string name_in_count(std::string_view entry, uint32_t index) {
  return fmt::format("{}-{}", entry, index);
}

void add_counted(Reading& reading, Section& section, Names& host_names, Endpoint model) {
  const auto count = static_cast<uint32_t>(section.integer("count", 1, kMaxEndpoints));
  const std::string entry = model.name, origin = section.origin("name");
  for (uint32_t index = 0; index < count; ++index) {
    model.name = name_in_count(entry, index);
    model.index = index;
    if (const std::optional<std::string> problem = name_problem(model.name, NameUse::kHost))
      section.refuse("name", fmt::format("with its number after it, {}", *problem));
    reading.gateways.check_unused(model.name, origin);
    host_names.add(lower_case(model.name), origin);
    reading.endpoints.add(model.name, origin);
    reading.scenario.endpoints.push_back(model);
  }
}

std::vector<std::string> names_meant_by(const Reading& reading, const std::string& name) {
  std::vector<std::string> names;
  for (uint32_t index = 0;; ++index) {
    const std::optional<uint32_t> found = reading.endpoints.find(name_in_count(name, index));
    if (!found || reading.scenario.endpoints[*found].index != index) break;
    names.push_back(reading.scenario.endpoints[*found].name);
  }
  return names.empty() ? std::vector{name} : names;
}

}  // namespace skein
