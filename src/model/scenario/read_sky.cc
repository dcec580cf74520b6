#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/random.hh"
#include "base/text.hh"
#include "model/orbit/element_file.hh"
#include "model/orbit/element_warnings.hh"
#include "model/orbit/listed_grid.hh"
#include "model/scenario/drawn_time.hh"
#include "model/scenario/limits.hh"
#include "model/scenario/reading.hh"
#include "model/scenario/suggest.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

constexpr OrbitTime kStandardStart{std::chrono::sys_days{2026y / 1 / 1}.time_since_epoch()};
constexpr Nanos kLongestOrbitSpan = std::chrono::days{3650};
constexpr Range kInclinations{Dimension::kAngle, "0 deg", "180 deg"};

void read_grid(Section& section, ShellSpec& shell) {
  shell.planes = static_cast<uint32_t>(section.integer("planes", 1, kMaxRouters));
  shell.per_plane = static_cast<uint32_t>(section.integer("per_plane", 1, kMaxRouters));
  shell.phasing = static_cast<uint32_t>(section.integer("phasing", 0, kMaxRouters, 0));
  shell.pattern = static_cast<WalkerPattern>(section.choice("pattern", {"delta", "star"}));
}

WalkerOrbits read_walker(Section& section) {
  section.forbid({"filter"}, "only a shell with elements has objects to filter; remove this");
  return {section.quantity("altitude", {Dimension::kLength, "100 km", "50000 km"}),
          section.quantity("inclination", kInclinations),
          section.quantity("raan", {Dimension::kAngle, "-360 deg", "360 deg"}, "0 deg"),
          section.optional_quantity("raan_spread", {Dimension::kAngle, "0 deg", "360 deg"})};
}

// In a pattern, [DTC] is any one of three letters. It is taken as text where a name in the file holds that
// text.
std::string with_tags_escaped(std::string glob, std::span<const ElementSet> objects) {
  for (size_t open = 0; (open = glob.find_first_of("[\\", open)) != std::string::npos; ++open) {
    if (glob[open] == '\\') {
      ++open;
      continue;
    }
    const size_t close = glob.find(']', open);
    if (close == std::string::npos) break;
    const std::string tag = lower_case(glob.substr(open, close - open + 1));
    const auto has_tag = [&](const ElementSet& object) {
      return lower_case(object.name).find(tag) != std::string::npos;
    };
    open = close;
    if (std::ranges::none_of(objects, has_tag)) continue;
    glob.insert(close + 1 - tag.size(), 1, '\\');
    ++open;
  }
  return glob;
}

ElementFilter read_filter(Section& section, InputFile& file, std::span<const ElementSet> objects) {
  constexpr size_t kLongestGlob = 1000;
  ElementFilter filter;
  if (section.has("name")) filter.name_glob = section.text("name");
  if (filter.name_glob.size() <= kLongestGlob) {
    const std::string escaped = with_tags_escaped(filter.name_glob, objects);
    if (escaped != filter.name_glob && file.applies(Rule::kTagsInFilter)) filter.name_glob = escaped;
  }
  if (section.has("altitude")) {
    std::tie(filter.min_altitude_m, filter.max_altitude_m) =
        section.interval("altitude", {Dimension::kLength, "0 km", "50000 km"});
  }
  if (section.has("inclination")) {
    std::tie(filter.min_inclination_deg, filter.max_inclination_deg) =
        section.interval("inclination", kInclinations);
  }
  return filter;
}

void read_listed_grid(Section& section, InputFile& file, std::span<const ElementSet> objects,
                      ShellSpec& shell) {
  section.forbid({"filter"}, "a grid uses every object of its file; remove this, or planes and per_plane");
  read_grid(section, shell);
  if (size_t{shell.planes} * shell.per_plane != objects.size()) {
    section.refuse("planes",
                   fmt::format("{} planes of {} do not match the file's {} objects; correct them, or remove "
                               "both to have the planes found",
                               shell.planes, shell.per_plane, objects.size()));
  }
  const auto mismatch = check_grid(objects, {shell.planes, shell.per_plane}, shell.pattern);
  if (!mismatch) return;
  const std::string problem = fmt::format(
      "shell {} is linked by planes = {} and per_plane = {}, but {}; correct the shell, or remove both keys "
      "to have the planes found",
      excerpt(shell.name), shell.planes, shell.per_plane, mismatch->problem);
  mismatch->listed ? file.reject(Flaw::kWrongGrid, problem) : file.warn(problem);
}

// Takes the grid that the file's first line declares, if its orbits bear it out.
void adopt_declared_grid(Section& section, InputFile& file, std::span<const ElementSet> objects,
                         ShellSpec& shell) {
  const std::optional<GridSize> grid = declared_grid(file);
  if (!grid) return;
  const std::string unused =
      fmt::format("the planes are found, and its first line's planes = {} and per_plane = {} are not used",
                  grid->planes, grid->per_plane);
  if (section.has("filter")) return file.warn(unused + ", since the shell has a filter");
  if (size_t{grid->planes} * grid->per_plane != objects.size())
    return file.warn(fmt::format("{}, since it has {} objects", unused, objects.size()));
  if (const auto mismatch = check_grid(objects, *grid, shell.pattern))
    return file.warn(fmt::format("{}, since {}", unused, mismatch->problem));
  if (!file.applies(Rule::kDeclaredGrid, unused)) return;
  shell.planes = static_cast<uint32_t>(section.integer("planes", 1, kMaxRouters, grid->planes));
  shell.per_plane = static_cast<uint32_t>(section.integer("per_plane", 1, kMaxRouters, grid->per_plane));
}

ElementOrbits read_elements(Reading& reading, Section& section, ShellSpec& shell) {
  section.forbid({"altitude", "inclination", "raan", "raan_spread"},
                 "the elements give the orbits; remove this, or choose among them with filter");
  return reading.read_file(section, "elements", [&](InputFile& file) {
    ElementOrbits orbits{.objects = parse_elements(file),
                         .may_share_numbers = file.follows(Rule::kSharedNumbers)};
    count_routers(reading, orbits.objects.size(), section, "elements");
    if (section.has("planes") || section.has("per_plane")) {
      read_listed_grid(section, file, orbits.objects, shell);
      return orbits;
    }
    section.forbid({"phasing", "pattern"}, "this describes a grid; add planes and per_plane, or remove it");
    adopt_declared_grid(section, file, orbits.objects, shell);
    if (section.has("filter"))
      orbits.filter =
          read_filter(section.table("filter", {"name", "altitude", "inclination"}), file, orbits.objects);
    return orbits;
  });
}

ShellSpec read_shell(Reading& reading, Section& section) {
  ShellSpec shell;
  shell.name =
      read_name(section, "name", NameUse::kPathPart, fmt::format("shell{}", reading.scenario.shells.size()));
  reading.shells.add(shell.name, section.origin("name"));
  if (section.has("elements")) {
    shell.orbits = read_elements(reading, section, shell);
  } else {
    shell.orbits = read_walker(section);
    read_grid(section, shell);
    if (shell.pattern != WalkerPattern::kStar)
      section.forbid({"raan_spread"}, R"(a delta's planes go all the way round; add pattern = "star")");
    count_routers(reading, size_t{shell.planes} * shell.per_plane, section, "planes");
  }
  shell.has_isl = !names_link_table(section) && section.choice("isl", {"grid", "none"}) == 0;
  shell.cross_plane_max_lat_deg =
      section.optional_quantity("cross_plane_max_lat", {Dimension::kAngle, "0 deg", "90 deg"});
  return shell;
}

OrbitTime standard_start(const std::vector<ShellSpec>& shells) {
  std::vector<ElementSet> objects;
  for (const ShellSpec& shell : shells) {
    const auto* elements = std::get_if<ElementOrbits>(&shell.orbits);
    if (elements != nullptr)
      objects.insert(objects.end(), elements->objects.begin(), elements->objects.end());
  }
  return objects.empty() ? kStandardStart : median_epoch(objects);
}

TimeSettings read_time(Section& section, const Scenario& scenario) {
  TimeSettings time;
  time.start = section.date_time("start", standard_start(scenario.shells));
  constexpr uint64_t kSky = UINT64_MAX;  // No group of terminals has this number.
  time.offset = read_drawn_time(section, "offset", {Dimension::kTime, "-3650 d", "3650 d"},
                                key_of(scenario.seed, Purpose::kPlacement, kSky))
                    .time;
  time.dilation = section.number("dilation", 0, 100'000, 1);
  if (time.dilation * to_seconds(scenario.duration) > to_seconds(kLongestOrbitSpan)) {
    section.refuse("dilation",
                   "the run would cover more than 10 years of orbit time; lower this or the duration");
  }
  time.epoch = section.time("epoch", {Dimension::kTime, "1 ms", "10 s"}, "100 ms");
  if (time.epoch % 1ms != 0ms) section.refuse("epoch", "write a whole number of milliseconds");
  return time;
}

}  // namespace

void count_routers(Reading& reading, size_t more, const Section& section, std::string_view key) {
  reading.routers += more;
  if (reading.routers <= kMaxRouters) return;
  section.refuse(key, fmt::format("this makes {} satellites and gateways, past the limit of {}; use fewer",
                                  reading.routers, kMaxRouters));
}

void read_sky(Reading& reading) {
  Scenario& scenario = reading.scenario;
  Section& time = reading.top.table("time", {"start", "offset", "dilation", "epoch"});
  scenario.earth =
      static_cast<EarthModel>(reading.top.table("earth", {"model"}).choice("model", {"wgs84", "sphere"}));
  const Words keys{
      "name", "raan_spread", "altitude", "inclination", "planes", "per_plane",          "phasing",
      "raan", "pattern",     "elements", "filter",      "isl",    "cross_plane_max_lat"};
  const std::vector<Section*> sections = reading.top.tables("shells", keys, kMaxShells);
  for (Section* section : sections) scenario.shells.push_back(read_shell(reading, *section));
  if (scenario.shells.empty()) {
    reading.top.refuse("shells",
                       R"(there are no satellites; add [[shells]], or presets = ["starlink-gen1"])");
  }
  scenario.time = read_time(time, scenario);
  reading.time = &time;
  const OrbitTime first = scenario.time.orbit_time({}),
                  last = scenario.time.orbit_time(RunTime{scenario.duration});
  for (const ShellSpec& shell : scenario.shells) {
    if (!std::holds_alternative<ElementOrbits>(shell.orbits)) continue;
    for (std::string& warning : element_warnings(shell, first, last)) reading.warn(std::move(warning));
  }
  for (size_t at = 0; at < sections.size(); ++at)
    if (!scenario.shells[at].has_isl && names_link_table(*sections[at]))
      read_link_table(reading, *sections[at], "isl", {&scenario.shells[at], 1});
}

}  // namespace skein
