#include <fmt/format.h>

#include "base/errors.hh"
#include "base/text.hh"
#include "model/scenario/counted_endpoints.hh"
#include "model/scenario/draw_keys.hh"
#include "model/scenario/limits.hh"
#include "model/scenario/link_reader.hh"
#include "model/scenario/link_settings.hh"
#include "model/scenario/place_file.hh"
#include "model/scenario/presets.hh"
#include "model/scenario/read_obstructions.hh"
#include "model/scenario/read_on_board.hh"
#include "model/scenario/reading.hh"
#include "model/scenario/stack_settings.hh"
#include "model/scenario/suggest.hh"
#include "model/scenario/trace_file.hh"

namespace skein {
namespace {

using Layout = TerminalGroup::Layout;

void add_gateway(Reading& reading, Gateway gateway, const std::string& origin) {
  std::optional<std::string> problem = name_problem(gateway.name, NameUse::kLabel);
  const size_t slash = gateway.name.find('/');
  const std::string prefix = gateway.name.substr(0, slash);
  if (slash != std::string::npos && (reading.shells.find(prefix) || reading.groups.find(prefix))) {
    problem = fmt::format("the name {} could be a satellite's or a terminal's; choose another",
                          excerpt(gateway.name));
  }
  if (problem) throw InputError(fmt::format("{}: {}", origin, *problem));
  reading.gateways.add(gateway.name, origin);
  reading.scenario.gateways.push_back(std::move(gateway));
}

// `own` is the column that follows lat and lon: name or weight.
ColumnChoice read_columns(Section& entry, std::string_view own) {
  constexpr int64_t kMostColumns = 16'384;
  ColumnChoice choice;
  if (!entry.has("columns")) return choice;
  const Words roles{own, "lat", "lon"};
  Section& section = entry.table("columns", roles);
  size_t positions = 0, headings = 0;
  for (const std::string_view role : roles) {
    if (!section.has(role)) continue;
    if (!section.has_text(role)) {
      choice.emplace(role, static_cast<size_t>(section.integer(role, 1, kMostColumns)));
      ++positions;
      continue;
    }
    const std::string heading = section.text(role);
    if (heading.empty() && role != own)
      section.refuse(role, "a place needs this; give its heading or position");
    choice.emplace(role, heading);
    headings += heading.empty() ? 0 : 1;
  }
  if (positions > 0 && (headings > 0 || !section.has("lat") || !section.has("lon")))
    entry.refuse("columns", "give only headings, or only positions with both lat and lon among them");
  for (const auto& [role, column] : choice) {
    if (std::ranges::count(choice, column, &ColumnChoice::value_type::second) > 1)
      section.refuse(role, "this column is given twice; choose another");
  }
  return choice;
}

void read_gateways(Reading& reading, Section& section) {
  std::vector<ListedGateway> rows = read_sites(reading, section);
  if (!section.has("file")) {
    count_routers(reading, 1, section, "name");
    return add_gateway(reading, std::move(rows[0].gateway), rows[0].origin);
  }
  count_routers(reading, rows.size(), section, "file");
  for (auto& [gateway, origin] : rows) {
    if (gateway.name.empty()) gateway.name = fmt::format("gateway{}", reading.scenario.gateways.size());
    try {
      reading.gateways.check_unused(gateway.name, origin);
    } catch (const InputError& error) {
      throw InputError(fmt::format(R"({}, or have gateways numbered with columns.name = "")", error.what()));
    }
    add_gateway(reading, std::move(gateway), origin);
  }
}

std::vector<WeightedPlace> read_places(Reading& reading, Section& section, std::string_view key) {
  const ColumnChoice columns = read_columns(section, "weight");
  return reading.read_file(section, key, [&](InputFile& file) { return parse_places(file, columns); });
}

void read_layout(Reading& reading, Section& section, TerminalGroup& group) {
  if (section.has("file")) {
    section.forbid(
        {"count", "around", "radius", "lat", "lon", "city", "lat_range"},
        "file puts one terminal at each row; remove this, or use count, around and radius instead");
    group.places = read_places(reading, section, "file");
    group.count = static_cast<uint32_t>(group.places.size());
    return;
  }
  if (!section.has("around"))
    section.forbid({"columns"}, "this describes a file; add file or around, or remove it");
  group.count = static_cast<uint32_t>(section.integer("count", 1, kMaxTerminals));
  if (section.has("lat_range")) {
    section.forbid({"around", "radius", "lat", "lon", "city"},
                   "lat_range places the group already; keep one or the other");
    group.layout = Layout::kBand;
    std::tie(group.min_lat_deg, group.max_lat_deg) = section.interval("lat_range", kLatitudes);
    return;
  }
  group.layout = Layout::kAround;
  if (section.has("around")) {
    section.forbid({"lat", "lon", "city"}, "around places the group already; keep one or the other");
    group.places = read_places(reading, section, "around");
  } else if (section.has("lat") || section.has("lon") || section.has("city")) {
    group.places = {{read_place(section)}};
  } else {
    section.refuse("count", "the group has no place; add around, city, lat and lon, or lat_range");
  }
  group.radius_m = section.quantity("radius", {Dimension::kLength, "0 km", "20000 km"}, "100 km");
}

TerminalGroup read_group(Reading& reading, Section& section) {
  TerminalGroup group;
  group.name = read_name(section, "name", NameUse::kPathPart);
  if (group.name == "gateway")
    section.refuse("name", "traffic uses this word for the nearest gateway; choose another");
  reading.shells.check_unused(group.name, section.origin("name"));
  reading.groups.add(group.name, section.origin("name"));
  read_layout(reading, section, group);
  group.settings = read_group_settings(section, reading.terminal);
  read_obstructions(reading, section, group.settings);
  return group;
}

void place_server(Reading& reading, Section& section, Endpoint& server) {
  if (!section.has("pop")) {
    server.gateway = reading.gateways.require(section.text("gateway"), section, "gateway");
    server.place = reading.scenario.gateways[*server.gateway].place;
    return;
  }
  section.forbid({"gateway"}, "a server at a PoP uses all its gateways; keep gateway or pop");
  if (reading.scenario.pops.empty())
    section.refuse("pop", R"(there are no PoPs; add [[pops]], or the preset "starlink-pops")");
  server.pop = reading.pops.require(section.text("pop"), section, "pop");
  const Pop& pop = reading.scenario.pops[*server.pop];
  server.gateway = pop.fibres.front().gateway;
  server.place = pop.place;
  if (reading.remote_pops.contains(*server.pop)) reading.warn(reading.remote_pops[*server.pop]);
}

Endpoint read_endpoint(Reading& reading, Section& section, Names& host_names) {
  Endpoint endpoint;
  endpoint.name = read_name(section, "name", NameUse::kHost);
  reading.gateways.check_unused(endpoint.name, section.origin("name"));
  host_names.add(lower_case(endpoint.name), section.origin("name"));
  if (section.has("count"))
    section.forbid({"links"}, "count cannot repeat an endpoint with links; give each its own entry");
  else
    reading.endpoints.add(endpoint.name, section.origin("name"));
  if (!section.has("track"))
    section.forbid({"track_offset", "track_end"}, "this is for a track; add track, or remove it");
  if (!section.has("trace"))
    section.forbid({"trace_offset", "trace_holes", "trace_step", "trace_times", "trace_end"},
                   "this is for a trace; add trace, or remove it");
  if (section.has("gateway") || section.has("pop")) {
    section.forbid(with_terminal_keys({"lat", "lon", "city", "track", "trace", "handover", "links", "shells",
                                       "notice_gaps"}),
                   section.has("pop")
                       ? "a server sits at its PoP and has no terminal; remove this, or pop"
                       : "a server sits behind its gateway and has no terminal; remove this, or gateway");
    place_server(reading, section, endpoint);
    endpoint.ground_delay = section.time("ground_delay", kDelays, "0 ms");
    endpoint.settings = reading.terminal;
  } else {
    section.forbid({"ground_delay"}, "only a server has this; add gateway or pop, or use access_delay");
    read_dish_shells(section, endpoint.dish);
    if (!section.has("links"))
      read_place_and_link(reading, section, section, reading.terminal, {key_of_name(endpoint.name)},
                          endpoint);
  }
  if (section.has("host")) endpoint.host = read_name(section, "host", NameUse::kLabel);
  return endpoint;
}

}  // namespace

std::vector<ListedGateway> read_sites(Reading& reading, Section& section) {
  if (!section.has("file")) {
    section.forbid({"columns"}, "this describes a file; add file, or remove it");
    return {{{section.text("name"), read_place(section)}, section.origin("name")}};
  }
  section.forbid({"name", "lat", "lon", "city"},
                 "the file gives names and places; remove this, or give it its own entry");
  const ColumnChoice columns = read_columns(section, "name");
  return reading.read_file(section, "file", [&](InputFile& file) { return parse_gateways(file, columns); });
}

LatLon read_place(Section& section) {
  if (!section.has("city")) {
    return {section.quantity("lat", kLatitudes),
            wrap_longitude(section.quantity("lon", {Dimension::kAngle, "-180 deg", "360 deg"}))};
  }
  section.forbid({"lat", "lon"}, "city gives the place already; keep one or the other");
  const std::string city = section.text("city");
  LatLon place;
  try {
    place = find_city(city);
  } catch (const InputError& error) {
    section.refuse("city", error.what());
  }
  section.resolve("city", {});
  section.resolve("lat", fmt::to_string(place.lat_deg));
  section.resolve("lon", fmt::format("{}  # {}", place.lon_deg, toml_string(city)));
  return place;
}

void read_ground(Reading& reading) {
  Scenario& scenario = reading.scenario;
  size_t terminals = 0, places = 0;
  const Words group_keys = with_terminal_keys({"name", "file", "columns", "count", "around", "radius", "lat",
                                               "lon", "city", "lat_range", "handover"});
  for (Section* section : reading.top.tables("terminals", group_keys, kMaxTerminalGroups)) {
    const TerminalGroup& group = scenario.terminal_groups.emplace_back(read_group(reading, *section));
    terminals += group.count;
    places += group.places.size();
    if (std::max(terminals, places) <= kMaxTerminals) continue;
    section->refuse("count",
                    fmt::format("this makes {} terminals at {} places, past the limit of {}; use fewer",
                                terminals, places, kMaxTerminals));
  }
  for (Section* section :
       reading.top.tables("gateways", {"name", "lat", "lon", "city", "file", "columns"}, kMaxRouters)) {
    read_gateways(reading, *section);
  }
  read_pops(reading);
  if (reading.top.has("fibre")) {
    Section& fibre = reading.top.table("fibre", {"detour", "between_servers"});
    scenario.fibre = {fibre.quantity("detour", {Dimension::kFraction, "0 %", "1000 %"}, "50 %"),
                      fibre.flag("between_servers", false)};
  }
  Names host_names{"endpoint"};  // They resolve in any letter case.
  const Words endpoint_keys = with_stack_keys(with_terminal_keys(
      {"name",         "lat",         "lon",          "city",        "gateway",    "pop",
       "ground_delay", "host",        "devices",      "nat",         "notices_of", "track",
       "track_offset", "trace",       "trace_offset", "trace_holes", "trace_step", "trace_times",
       "trace_end",    "track_end",   "notice_gaps",  "handover",    "links",      "shells",
       "satellite",    "board_delay", "count"}));
  SatellitePatterns satellites{scenario};
  std::vector<LinkReader> link_readers;
  std::vector<Section*> endpoints;  // The entry of each.
  for (Section* section : reading.top.tables("endpoints", endpoint_keys, kMaxEndpoints)) {
    if (section->has("satellite")) {
      read_on_board(reading, *section, endpoint_keys, satellites, host_names);
    } else {
      section->forbid({"board_delay"},
                      "only an endpoint on a satellite has this; add satellite, or remove it");
      Endpoint endpoint = read_endpoint(reading, *section, host_names);
      if (section->has("links")) link_readers.emplace_back(reading, *section, host_names, endpoint);
      if (section->has("count"))
        add_counted(reading, *section, host_names, std::move(endpoint));
      else
        scenario.endpoints.push_back(std::move(endpoint));
    }
    endpoints.resize(scenario.endpoints.size(), section);
    if (endpoints.size() <= kMaxEndpoints) continue;
    section->refuse(section->has("count") ? "count" : "name",
                    fmt::format("this makes {} endpoints, past the limit of {}; use fewer", endpoints.size(),
                                kMaxEndpoints));
  }
  read_stack_settings(reading, endpoints);
  for (LinkReader& reader : link_readers) reader.add_later_links();
  read_devices_and_readers(reading, endpoints, host_names);
  warn_of_traced_outages(reading);
}

}  // namespace skein
