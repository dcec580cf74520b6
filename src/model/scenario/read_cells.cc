#include <fmt/format.h>

#include <cmath>

#include "base/text.hh"
#include "model/scenario/counted_endpoints.hh"
#include "model/scenario/limits.hh"
#include "model/scenario/link_settings.hh"
#include "model/scenario/reading.hh"

namespace skein {
namespace {

constexpr int64_t kUsualNeighbours = 10;
constexpr double kNeighbourhoodM = 10e3;

Cell::Rate read_cell_rate(Section& section, std::string_view key, QueueLimit queue) {
  Cell::Rate rate;
  if (section.is_list(key)) {
    std::tie(rate.least_bps, rate.most_bps) = section.interval(key, kLinkRates);
  } else {
    rate.least_bps = rate.most_bps = section.quantity(key, kLinkRates);
  }
  check_bucket({rate.least_bps, queue}, section, key);
  return rate;
}

class CellReader {
 public:
  CellReader(Reading& reading, Section& section)
      : reading_(reading), scenario_(reading.scenario), section_(section) {}

  Cell read() {
    cell_.name = read_name(section_, "name", NameUse::kPathPart, fmt::format("cell{}", number_));
    reading_.cells.add(cell_.name, section_.origin("name"));
    for (const std::string& member : section_.texts("members")) add_members(member);
    add_neighbours();
    if (members_ > kMaxCellMembers) {
      section_.refuse("members", fmt::format("the cell has {} terminals, past the limit of {}; use fewer",
                                             members_, kMaxCellMembers));
    }
    cell_.queue = read_queue(section_, "queue", false, "50 ms or 1 packet");
    cell_.up = read_cell_rate(section_, "up_rate", cell_.queue);
    cell_.down = read_cell_rate(section_, "down_rate", cell_.queue);
    cell_.is_fair = section_.choice("sharing", {"fair", "fifo"}) == 0;
    cell_.management = read_management(section_);
    return std::move(cell_);
  }

 private:
  void add_members(const std::string& name) {
    const std::vector<std::string> names = names_meant_by(reading_, name);
    const std::optional<uint32_t> endpoint = reading_.endpoints.find(names.front()),
                                  group = reading_.groups.find(name);
    if (endpoint && group) refuse(name, "is both an endpoint and a group; rename one of them");
    if (!endpoint && !group) refuse(name, "is neither an endpoint nor a group of terminals; check its name");
    if (group) return add_group(*group);
    for (uint32_t index = 0; index < names.size(); ++index) add_endpoint(*endpoint + index);
  }

  void add_endpoint(uint32_t number) {
    Endpoint& endpoint = scenario_.endpoints[number];
    if (endpoint.is_server()) refuse(endpoint.name, "is a server, and has no terminal; remove it");
    if (endpoint.track.empty()) require_near(endpoint.name, endpoint.place, 0);
    if (endpoint.link.is_ground) refuse(endpoint.name, "is a ground link; name a dish");
    if (endpoint.settings.phase || !endpoint.dish.avoids.empty())
      refuse(endpoint.name, "must choose its satellite with the cell; remove its handover.phase or avoid");
    enrol(endpoint.name, endpoint.settings, 1);
    cell_.endpoints.push_back(number);
  }

  void add_group(uint32_t number) {
    TerminalGroup& group = scenario_.terminal_groups[number];
    if (group.layout == TerminalGroup::Layout::kBand)
      refuse(group.name, "is spread round the Earth; give it a place in place of lat_range");
    for (const WeightedPlace& one : group.places) require_near(group.name, one.place, group.radius_m);
    enrol(group.name, group.settings, group.count);
    cell_.groups.push_back(number);
  }

  void add_neighbours() {
    const auto count = static_cast<uint32_t>(
        section_.integer("neighbours", 0, kMaxCellMembers, cell_.groups.empty() ? kUsualNeighbours : 0));
    if (count == 0) return;
    size_t terminals = count;
    for (const TerminalGroup& group : scenario_.terminal_groups) terminals += group.count;
    if (terminals > kMaxTerminals || scenario_.terminal_groups.size() >= kMaxTerminalGroups)
      section_.refuse("neighbours", "the scenario has too many terminals or groups of them; use fewer");
    if (cell_.name == "gateway")
      section_.refuse("name", "traffic uses this word for the nearest gateway; choose another");
    reading_.shells.check_unused(cell_.name, section_.origin("name"));
    reading_.groups.add(cell_.name, section_.origin("name"));
    const toml::table no_keys;
    Section inherited{no_keys, "", {}};
    scenario_.terminal_groups.push_back(
        {.name = cell_.name,
         .layout = TerminalGroup::Layout::kAround,
         .count = count,
         .places = {{centre_ ? *centre_ : scenario_.endpoints[cell_.endpoints.at(0)].place}},
         .radius_m = kNeighbourhoodM,
         .settings = read_group_settings(inherited, reading_.terminal)});
    add_group(static_cast<uint32_t>(scenario_.terminal_groups.size() - 1));
  }

  void require_near(const std::string& name, LatLon place, double radius_m) {
    if (!centre_) centre_ = place;
    const Vec3 apart = site_at(scenario_.earth, place).position - site_at(scenario_.earth, *centre_).position;
    if (std::sqrt(dot(apart, apart)) + radius_m <= kWidestCellM) return;
    refuse(name, fmt::format("reaches over {:g} km from the first member, too far to share a satellite; "
                             "move it, or give it a cell of its own",
                             kWidestCellM / 1e3));
  }

  void enrol(const std::string& name, TerminalSettings& settings, uint32_t terminals) {
    if (settings.cell) refuse(name, "is in a cell already; name it once");
    settings.cell = number_;
    members_ += terminals;
  }

  [[noreturn]] void refuse(const std::string& member, std::string_view problem) const {
    section_.refuse("members", fmt::format("{} {}", excerpt(member), problem));
  }

  Reading& reading_;
  Scenario& scenario_;
  Section& section_;
  const uint32_t number_ = static_cast<uint32_t>(scenario_.cells.size());
  Cell cell_;
  std::optional<LatLon> centre_;
  size_t members_ = 0;
};

}  // namespace

uint32_t read_named_cell(const Reading& reading, Section& section) {
  const std::string name = section.text("cell");
  const std::optional<uint32_t> endpoint = reading.endpoints.find(name);
  if (!endpoint || reading.cells.find(name)) return reading.cells.require(name, section, "cell");
  const std::optional<uint32_t> cell = reading.scenario.endpoints[*endpoint].settings.cell;
  if (!cell) section.refuse("cell", "this endpoint is in no cell; add it to the members of one in [[cells]]");
  return *cell;
}

void read_cells(Reading& reading) {
  const Words keys =
      with_management_keys({"name", "members", "neighbours", "up_rate", "down_rate", "queue", "sharing"});
  for (Section* section : reading.top.tables("cells", keys, kMaxCells))
    reading.scenario.cells.push_back(CellReader{reading, *section}.read());
}

}  // namespace skein
