#include "model/orbit/screening.hh"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <fnmatch.h>

#include <array>
#include <cmath>
#include <map>
#include <set>
#include <unordered_map>

#include "base/errors.hh"
#include "model/orbit/element_file.hh"

namespace skein {
namespace {

bool passes(const ElementFilter& filter, const ElementSet& object, double altitude_m) {
  const auto within = [](double value, std::optional<double> lowest, std::optional<double> highest) {
    return value >= lowest.value_or(value) && value <= highest.value_or(value);
  };
  return (filter.name_glob.empty() ||
          ::fnmatch(filter.name_glob.c_str(), object.name.c_str(), FNM_CASEFOLD) == 0) &&
         within(altitude_m, filter.min_altitude_m, filter.max_altitude_m) &&
         within(object.inclination_deg, filter.min_inclination_deg, filter.max_inclination_deg);
}

const char* reason_for(Sgp4::Status status) {
  if (status == Sgp4::Status::kDeepSpace) return "deep-space";
  return status == Sgp4::Status::kDecayed ? "decayed" : "diverged";
}

// For each catalogue number, the set whose epoch is nearest to `time`.
std::unordered_map<uint32_t, const ElementSet*> freshest_sets(std::span<const ElementSet> objects,
                                                              OrbitTime time) {
  std::unordered_map<uint32_t, const ElementSet*> freshest;
  for (const ElementSet& object : objects) {
    const ElementSet*& best = freshest[object.catalogue_number];
    if (best == nullptr || abs(object.epoch - time) < abs(best->epoch - time)) best = &object;
  }
  return freshest;
}

// Two fits of one object at one epoch differ by thousandths of a degree.
bool is_elsewhere(const ElementSet& a, const ElementSet& b) {
  const auto differ = [](double one, double other) {
    return std::fabs(std::remainder(one - other, 360)) > 0.1;
  };
  return differ(a.raan_deg, b.raan_deg) || differ(a.inclination_deg, b.inclination_deg) ||
         differ(a.perigee_argument_deg + a.mean_anomaly_deg, b.perigee_argument_deg + b.mean_anomaly_deg) ||
         differ(a.mean_motion_rev_day, b.mean_motion_rev_day);
}

// Tells a second element set of one object from a different object that has the same number.
class Duplicates {
 public:
  Duplicates(const ElementOrbits& orbits, OrbitTime time)
      : may_share_(orbits.may_share_numbers), freshest_(freshest_sets(orbits.objects, time)) {}

  // Ask once for each set, in the file's order.
  bool repeats(const ElementSet& object) {
    const ElementSet& freshest = *freshest_.at(object.catalogue_number);
    if (&freshest == &object) return false;
    // A generator may give every satellite one number, but nothing is in two places at once.
    if (!may_share_ || freshest.epoch != object.epoch || !is_elsewhere(freshest, object)) return true;
    return !places_
                .insert({static_cast<double>(object.catalogue_number), object.raan_deg,
                         object.inclination_deg, object.perigee_argument_deg + object.mean_anomaly_deg,
                         object.mean_motion_rev_day})
                .second;
  }

 private:
  bool may_share_;
  std::unordered_map<uint32_t, const ElementSet*> freshest_;
  std::set<std::array<double, 5>> places_;
};

}  // namespace

std::string day_of(OrbitTime time) {
  return fmt::format("{:%F}", fmt::gmtime(floor<std::chrono::seconds>(time.time_since_epoch()).count()));
}

void refuse_if_empty(const ShellSpec& spec, const Screened& screened, OrbitTime time) {
  if (!screened.flying.empty()) return;
  std::map<std::string, size_t> counts;
  for (const LeftOut& object : screened.left_out) ++counts[object.reason];
  std::string reasons;
  for (const auto& [reason, count] : counts) reasons += fmt::format("; {} {}", count, reason);
  const auto& objects = std::get<ElementOrbits>(spec.orbits).objects;
  const std::string remedy =
      screened.chosen.empty()
          ? "widen its filter"
          : fmt::format("use near-Earth orbits and a time.start near {}", day_of(median_epoch(objects)));
  throw InputError(fmt::format("shell \"{}\" has nothing that flies on {}{}: {}", spec.name, day_of(time),
                               reasons, remedy));
}

Screened screen(const ShellSpec& spec, OrbitTime time) {
  const auto& orbits = std::get<ElementOrbits>(spec.orbits);
  Duplicates duplicates{orbits, time};
  std::unordered_map<uint32_t, uint32_t> flying_with_number;
  std::map<uint32_t, const char*> absent;  // A duplicate is not: it flies by another set.
  Screened screened;
  for (uint32_t at = 0; at < orbits.objects.size(); ++at) {
    const ElementSet& object = orbits.objects[at];
    screened.names.push_back(fmt::format("{}/{}", spec.name, object.catalogue_number));
    const auto leave_out = [&](const char* reason) {
      screened.left_out.push_back({spec.name, object.name, object.catalogue_number, reason});
      if (reason != std::string_view{"duplicate"}) absent.emplace(at, reason);
    };
    const Sgp4 orbit(object);
    if (!passes(orbits.filter, object, orbit.epoch_altitude_m())) {
      leave_out("filtered");
      continue;
    }
    screened.chosen.push_back(at);
    // A grid goes by its order, and not by numbers.
    if (spec.planes == 0 && duplicates.repeats(object)) {
      leave_out("duplicate");
    } else if (const Sgp4::Status status = orbit.fate_by(time); status != Sgp4::Status::kFlying) {
      leave_out(reason_for(status));
    } else {
      screened.flying.push_back(track_of(at, orbit.mean_at(time), object.inclination_deg));
      if (const uint32_t nth = ++flying_with_number[object.catalogue_number]; nth > 1 && spec.planes == 0)
        screened.namesakes.emplace(at, nth);
    }
  }
  for (const auto& [at, nth] : screened.namesakes) screened.names[at] += fmt::format("-{}", nth);
  for (const auto& [at, reason] : absent) {
    if (flying_with_number.contains(orbits.objects[at].catalogue_number))
      screened.names[at] += fmt::format(" ({})", reason);
  }
  return screened;
}

}  // namespace skein
