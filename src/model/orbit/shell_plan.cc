#include "model/orbit/shell_plan.hh"

#include <fmt/format.h>

#include <set>

#include "base/errors.hh"
#include "model/orbit/grid_links.hh"
#include "model/orbit/plane_links.hh"
#include "model/orbit/screening.hh"
#include "model/orbit/shell_finder.hh"

namespace skein {
namespace {

std::string grid_name(const ShellSpec& spec, uint32_t place) {
  return fmt::format("{}/{}/{}", spec.name, place / spec.per_plane, place % spec.per_plane);
}

const ElementSet& object_of(const ShellSpec& spec, const Track& track) {
  return std::get<ElementOrbits>(spec.orbits).objects[track.object];
}

ShellPlan plan_orbits(const ShellSpec& spec, std::string name, const FoundShell& found,
                      std::span<const Track> in_order) {
  std::vector<Sgp4> orbits;
  orbits.reserve(in_order.size());
  for (const Track& track : in_order) orbits.emplace_back(object_of(spec, track));
  return {{.name = std::move(name), .altitude_m = found.altitude_m, .inclination_deg = found.inclination_deg},
          std::move(orbits)};
}

// An object that does not fly leaves a hole, and the others keep their names and links.
ShellPlan plan_listed_grid(const ShellSpec& spec, const Screened& screened) {
  if (screened.chosen.size() != uint64_t{spec.planes} * spec.per_plane) {
    throw InputError(
        fmt::format("shell \"{}\" has {} objects, not {} planes of {}; correct planes and per_plane, or "
                    "remove them to have the planes found",
                    spec.name, screened.chosen.size(), spec.planes, spec.per_plane));
  }
  ShellPlan plan = plan_orbits(spec, spec.name, shell_of(screened.flying), screened.flying);
  plan.shell.plane_sizes.resize(spec.planes);
  constexpr uint32_t kHole = UINT32_MAX;
  std::vector<uint32_t> satellite_at(screened.chosen.size(), kHole);
  for (uint32_t place = 0, next = 0; next < screened.flying.size(); ++place) {
    if (screened.chosen[place] != screened.flying[next].object) continue;
    satellite_at[place] = next++;
    plan.names.push_back(grid_name(spec, place));
    ++plan.shell.plane_sizes[place / spec.per_plane];
  }
  std::erase(plan.shell.plane_sizes, 0);
  for (const LinkPair& link : grid_links(spec)) {
    const LinkPair moved{satellite_at[link.a], satellite_at[link.b], link.cross_plane};
    if (moved.a != kHole && moved.b != kHole) plan.links.push_back(moved);
  }
  return plan;
}

ShellPlan plan_found_shell(const ShellSpec& spec, const Screened& screened, std::string name,
                           const FoundShell& found) {
  const PlaneSet set = find_planes(found.members, found.strays);
  ShellPlan plan = plan_orbits(spec, std::move(name), found, set.tracks);
  std::set<uint32_t> strays;
  for (const Track& track : found.strays) strays.insert(track.object);
  for (const Track& track : set.tracks) {
    plan.drifters.push_back({track.inclination_deg, strays.contains(track.object)});
    plan.names.push_back(screened.names[track.object]);
  }
  for (const OrbitPlane& plane : set.planes) {
    plan.shell.plane_sizes.push_back(plane.size);
    plan.shell.stragglers += plane.size - static_cast<uint32_t>(plane.ring.size());
  }
  plan.links = link_planes(set).pairs;
  return plan;
}

}  // namespace

ShellPlan plan_walker_shell(const ShellSpec& spec, EarthModel earth, OrbitTime start) {
  const auto& orbits = std::get<WalkerOrbits>(spec.orbits);
  ShellPlan plan{{.name = spec.name,
                  .plane_sizes = std::vector(spec.planes, spec.per_plane),
                  .altitude_m = orbits.altitude_m,
                  .inclination_deg = orbits.inclination_deg},
                 WalkerShell(spec, earth, start)};
  for (uint32_t place = 0; place < spec.planes * spec.per_plane; ++place)
    plan.names.push_back(grid_name(spec, place));
  plan.links = grid_links(spec);
  return plan;
}

std::vector<ShellPlan> plan_element_shells(const ShellSpec& spec, OrbitTime first_seen,
                                           std::vector<LeftOut>& left_out) {
  const Screened screened = screen(spec, first_seen);
  refuse_if_empty(spec, screened, first_seen);
  left_out.insert(left_out.end(), screened.left_out.begin(), screened.left_out.end());
  if (spec.planes != 0) return {plan_listed_grid(spec, screened)};

  const FoundShells found = find_shells(screened.flying);
  const bool alone = found.shells.size() == 1 && found.loose.empty();
  std::vector<ShellPlan> plans;
  for (const FoundShell& shell : found.shells) {
    const std::string name =
        fmt::format("{}-{:.0f}deg-{:.0f}km", spec.name, shell.inclination_deg, shell.altitude_m / 1000);
    plans.push_back(plan_found_shell(spec, screened, alone ? spec.name : name, shell));
  }
  if (!found.loose.empty())
    plans.push_back(plan_found_shell(spec, screened, spec.name + "-other", shell_of(found.loose)));
  return plans;
}

std::vector<LinkPair> link_again(std::span<const Sgp4> orbits, std::span<const Drifter> drifters,
                                 OrbitTime time) {
  std::vector<Track> members, strays;
  for (uint32_t satellite = 0; satellite < orbits.size(); ++satellite) {
    const Sgp4::Mean mean = orbits[satellite].mean_at(time);
    if (mean.status != Sgp4::Status::kFlying || orbits[satellite].fate_by(time) != Sgp4::Status::kFlying)
      continue;
    (drifters[satellite].is_stray ? strays : members)
        .push_back(track_of(satellite, mean, drifters[satellite].inclination_deg));
  }
  if (members.empty()) members.swap(strays);
  if (members.empty()) return {};
  const PlaneSet set = find_planes(members, strays);
  std::vector<LinkPair> links = link_planes(set).pairs;
  for (LinkPair& link : links)
    link = {set.tracks[link.a].object, set.tracks[link.b].object, link.cross_plane};
  return links;
}

}  // namespace skein
