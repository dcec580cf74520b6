#include <fmt/format.h>

#include <cmath>

#include "base/errors.hh"
#include "base/text.hh"
#include "model/scenario/fibre.hh"
#include "model/scenario/limits.hh"
#include "model/scenario/place_file.hh"
#include "model/scenario/reading.hh"

namespace skein {
namespace {

// How an entry's PoPs are joined to gateways.
struct Joining {
  std::vector<uint32_t> gateways;  // If none, those within the radius, or else the nearest.
  double radius_m = 0, detour = 0;
};

Joining read_joining(const Reading& reading, Section& section) {
  Joining joining;
  if (section.has("gateways")) {
    section.forbid({"radius"}, "gateways says which are joined already; keep one or the other");
    for (const std::string& name : section.texts("gateways")) {
      const uint32_t gateway = reading.gateways.require(name, section, "gateways");
      if (std::ranges::count(joining.gateways, gateway) > 0)
        section.refuse("gateways", "name each gateway once");
      joining.gateways.push_back(gateway);
    }
  } else {
    joining.radius_m = section.quantity("radius", {Dimension::kLength, "0 km", "20000 km"}, "2000 km");
  }
  joining.detour = section.quantity("detour", {Dimension::kFraction, "0 %", "1000 %"}, "50 %");
  return joining;
}

double distance_m(LatLon a, LatLon b) {
  return great_circle_m(site_at(EarthModel::kSphere, a).up, site_at(EarthModel::kSphere, b).up);
}

std::vector<Fibre> lay_fibres(const std::vector<Gateway>& gateways, LatLon place, const Joining& joining) {
  std::vector<std::pair<double, uint32_t>> joined;
  const auto join = [&](uint32_t gateway) {
    joined.emplace_back(distance_m(place, gateways[gateway].place), gateway);
  };
  std::ranges::for_each(joining.gateways, join);
  for (uint32_t gateway = 0; joining.gateways.empty() && gateway < gateways.size(); ++gateway) join(gateway);
  std::ranges::sort(joined);

  std::vector<Fibre> fibres;
  for (const auto& [length_m, gateway] : joined) {
    if (joining.gateways.empty() && !fibres.empty() && length_m > joining.radius_m) break;
    fibres.push_back({gateway, time_in_fibre(length_m, joining.detour)});
  }
  return fibres;
}

std::optional<std::string> warn_if_remote(const std::vector<Gateway>& gateways, const Pop& pop,
                                          const Joining& joining) {
  const Gateway& nearest = gateways[pop.fibres.front().gateway];
  const double length_m = distance_m(pop.place, nearest.place);
  if (!joining.gateways.empty() || length_m <= joining.radius_m) return std::nullopt;
  return fmt::format(
      "the PoP {} has no gateway within {:g} km, so its servers are behind {:.1f} ms of fibre to {}, {:.0f} "
      "km "
      "away; add a nearer one to [[gateways]], or name this one in the PoP's gateways",
      excerpt(pop.name), joining.radius_m / 1000, to_seconds(pop.fibres.front().delay) * 1000,
      excerpt(nearest.name), length_m / 1000);
}

}  // namespace

void read_pops(Reading& reading) {
  Scenario& scenario = reading.scenario;
  const Words keys{"name", "lat", "lon", "city", "file", "columns", "gateways", "radius", "detour"};
  for (Section* section : reading.top.tables("pops", keys, kMaxPops)) {
    const std::string_view key = section->has("file") ? "file" : "name";
    if (scenario.gateways.empty()) {
      section->refuse(key, R"(a PoP needs gateways; add [[gateways]], or the preset "starlink-gateways")");
    }
    std::vector<ListedGateway> sites = read_sites(reading, *section);
    if (scenario.pops.size() + sites.size() > kMaxPops)
      section->refuse(key, fmt::format("this passes the limit of {} PoPs; use fewer", kMaxPops));
    const Joining joining = read_joining(reading, *section);
    for (auto& [site, origin] : sites) {
      if (site.name.empty() && section->has("file")) site.name = fmt::format("pop{}", scenario.pops.size());
      if (const auto problem = name_problem(site.name, NameUse::kLabel))
        throw InputError(fmt::format("{}: {}", origin, *problem));
      reading.pops.add(site.name, origin);
      scenario.pops.push_back({site.name, site.place, lay_fibres(scenario.gateways, site.place, joining)});
      if (auto warning = warn_if_remote(scenario.gateways, scenario.pops.back(), joining))
        reading.remote_pops.emplace(scenario.pops.size() - 1, std::move(*warning));
    }
  }
}

}  // namespace skein
