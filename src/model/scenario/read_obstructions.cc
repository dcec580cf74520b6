#include "model/scenario/read_obstructions.hh"

#include "model/scenario/obstruction_map.hh"

namespace skein {
namespace {

constexpr Range kCompass{Dimension::kAngle, "-360 deg", "360 deg"};
constexpr Range kAboveHorizon{Dimension::kAngle, "0 deg", "90 deg"};

SectorList::Sector read_sector(Section& section) {
  SectorList::Sector sector;
  if (section.has("azimuth") || !section.has("elevation")) {
    const auto [from, to] =
        section.two_ends("azimuth", kCompass, "its two sides, clockwise from north, like [330, 20]");
    sector.from_deg = from;
    sector.width_deg = to < from ? to - from + 360 : to - from;
    if (sector.width_deg <= 0 || sector.width_deg > 360)
      section.refuse("azimuth",
                     "a sector is over 0 and up to 360 degrees wide; leave this out for all round");
  }
  if (section.is_list("elevation")) {
    std::tie(sector.bottom_deg, sector.top_deg) = section.interval("elevation", kAboveHorizon);
  } else if (section.has("elevation")) {
    sector.top_deg = section.quantity("elevation", kAboveHorizon);
  }
  return sector;
}

// Endpoints that name one file, and point one way, share its map.
std::shared_ptr<const Obstructions> read_sky_map(Reading& reading, Section& section, std::string_view key) {
  std::optional<std::pair<double, double>> aim;
  if (section.has("boresight_azimuth") || section.has("boresight_elevation"))
    aim = {section.quantity("boresight_azimuth", kCompass),
           section.quantity("boresight_elevation", kAboveHorizon)};
  return reading.read_file(section, key, [&](InputFile& file) {
    std::shared_ptr<const Obstructions>& known = reading.sky_maps[{file.name, aim}];
    if (known) return known;
    MapFile map = parse_obstruction_map(file);
    if (map.is_in_dish_frame.value_or(aim.has_value()) != aim.has_value()) {
      section.refuse(key,
                     aim ? "this map is in the Earth's frame, wherever the dish points; remove the boresight"
                         : "this map is in the dish's own frame, so say where that points, as its status "
                           R"(does: obstructions = { map = "FILE", boresight_azimuth = 5, )"
                           "boresight_elevation = 70 }");
    }
    if (aim) map.picture.boresight = {aim->first, aim->second};
    return known = std::make_shared<SkyMap>(std::move(map.picture));
  });
}

}  // namespace

void read_obstructions(Reading& reading, Section& section, TerminalSettings& settings) {
  constexpr std::string_view kKey = "obstructions";
  constexpr size_t kMostSectors = 360;
  if (section.has_text(kKey)) {
    settings.obstructions = read_sky_map(reading, section, kKey);
  } else if (section.is_list(kKey)) {
    std::vector<SectorList::Sector> sectors;
    for (Section* entry : section.tables(kKey, {"azimuth", "elevation"}, kMostSectors))
      sectors.push_back(read_sector(*entry));
    if (sectors.empty()) section.resolve(kKey, "[]");
    settings.obstructions = sectors.empty() ? nullptr : std::make_shared<SectorList>(std::move(sectors));
  } else if (section.has(kKey)) {
    Section& table = section.table(kKey, {"map", "boresight_azimuth", "boresight_elevation"});
    settings.obstructions = read_sky_map(reading, table, "map");
  }
}

}  // namespace skein
