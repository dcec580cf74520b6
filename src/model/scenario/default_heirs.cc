#include "model/scenario/default_heirs.hh"

#include <fmt/format.h>

#include "model/scenario/counted_endpoints.hh"
#include "model/scenario/layers.hh"
#include "model/scenario/link_settings.hh"
#include "model/scenario/trace_file.hh"
#include "model/scenario/undone_settings.hh"

namespace skein {
namespace {

struct Heir {
  std::vector<const toml::table*> own;  // The tables that lie over the defaults. Any may be null.
  const Endpoint* traced = nullptr;     // If the file gives it a trace.

  bool undoes(std::string_view key) const {
    const auto has_own = [&](const toml::table* table) {
      return table != nullptr && settles(*table, key) &&
             !(table->contains(key) && is_typed(*table->get(key)));
    };
    if (std::ranges::any_of(own, has_own)) return true;
    return traced != nullptr &&
           (trace_hides(*traced, key) ||
            (!traced->up_trace.delay_ns.empty() && !traced->up_trace.own_delay &&
             !traced->down_trace.own_delay && std::ranges::count(keys_of_access_delay(), key) > 0));
  }
};

std::vector<const toml::table*> tables_under(const toml::table& outer, std::string_view key) {
  std::vector<const toml::table*> tables;
  if (const toml::array* const list = outer[key].as_array()) {
    for (const toml::node& entry : *list) tables.push_back(entry.as_table());
  }
  return tables;
}

// By the name of their table of defaults.
std::map<std::string_view, std::vector<Heir>> heirs_in(const Reading& reading, const toml::table& whole) {
  std::map<std::string_view, std::vector<Heir>> heirs;
  const auto add_terminal = [&](const toml::table& outer, const toml::table& own, const std::string& name) {
    const auto traced =
        own.contains("trace") && !is_typed(*own.get("trace")) ? reading.endpoints.find(name) : std::nullopt;
    heirs["terminal"].push_back({{&outer, &own}, traced ? &reading.scenario.endpoints[*traced] : nullptr});
    heirs["handover"].push_back({{outer["handover"].as_table(), own["handover"].as_table()}});
  };
  const std::vector<const toml::table*> groups = tables_under(whole, "terminals");
  for (const toml::table* group : groups) add_terminal(*group, *group, "");
  // Any other group is of a cell's neighbours, which have no keys.
  if (reading.scenario.terminal_groups.size() > groups.size()) {
    heirs["terminal"].emplace_back();
    heirs["handover"].emplace_back();
  }
  for (const toml::table* endpoint : tables_under(whole, "endpoints")) {
    const std::string name = (*endpoint)["name"].value_or("");
    const auto has = [&](std::string_view key) { return endpoint->contains(key); };
    heirs["endpoint"].push_back({{endpoint}});
    if (has("links")) heirs.try_emplace("terminal");  // Ground links look like heirs, and are none.
    if (std::ranges::none_of(Words{"gateway", "pop", "satellite", "links"}, has))
      add_terminal(*endpoint, *endpoint, has("count") ? name_in_count(name, 0) : name);
    for (const toml::table* link : tables_under(*endpoint, "links")) {
      if (!(*link)["ground"].value_or(false))
        add_terminal(*endpoint, *link, name + '.' + (*link)["name"].value_or(""));
    }
  }
  return heirs;
}

}  // namespace

void require_heirs_of_defaults(Reading& reading, const toml::table& whole) {
  for (const auto& [name, heirs] : heirs_in(reading, whole)) {
    const toml::table* const defaults = whole[name].as_table();
    if (defaults == nullptr) continue;
    for (const auto& [toml_key, value] : *defaults) {
      const std::string_view key = toml_key.str();
      // Gateways follow the phase too.
      if (key == "phase" || !std::ranges::all_of(heirs, [&](const Heir& heir) { return heir.undoes(key); }))
        continue;
      const std::string problem = fmt::format(
          "{}: {}.{}: all that could take this have their own, or a trace's; set it on one of them",
          origin_of(value), name, key);
      if (note_undone(reading, value, problem)) reading.reject(Flaw::kUndoneSetting, problem);
    }
  }
}

}  // namespace skein
