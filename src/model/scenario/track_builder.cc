#include "model/scenario/track_builder.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/errors.hh"
#include "base/text.hh"
#include "model/scenario/place_file.hh"

namespace skein {
namespace {

// In m/s. A made-up track may outrun any vehicle, so the first is well past a rocket's.
constexpr double kTopSpeed = 20'000, kAirlinerSpeed = 400, kRoadSpeed = 50, kSteepestClimb = 100;
constexpr double kGpsErrorM = 1000;
// No vehicle goes this many times faster for one leg alone.
constexpr double kSuddenFactor = 5;

}  // namespace

double TrackBuilder::Leg::speed() const {
  return metres < kGpsErrorM ? 0 : (metres - kGpsErrorM) / std::max(seconds, 1e-12);
}

void TrackBuilder::add(size_t number, Nanos time, LatLon place, std::optional<double> altitude_m,
                       bool jumps) {
  place.lon_deg = wrap_longitude(place.lon_deg);
  const Waypoint next{time, place, altitude_m.value_or(track_.empty() ? 0 : track_.back().altitude_m)};
  if (!track_.empty()) {
    const Waypoint last = track_.back();
    if (time < last.time)
      fail(number, "is timed before the one above it; keep to one track, in order of time");
    const Site from = site_at(EarthModel::kWgs84, last.place), to = site_at(EarthModel::kWgs84, place);
    const Vec3 step = to.position - from.position;
    const Leg leg{number, step, std::sqrt(dot(step, step)), to_seconds(time - last.time),
                  has_altitude_ ? next.altitude_m - last.altitude_m : 0};
    check_speed(leg, last, next);
    if (dot(to.up, from.up) < 0)
      fail(number, "is over 10,000 km from the row before; add a row between them");
    if (time == last.time) return skip(number);
    legs_.push_back(leg);
    if (jumps && time - last.time > Nanos{1})
      track_.push_back({time - Nanos{1}, last.place, last.altitude_m});
  }
  if (altitude_m && !has_altitude_) fill_first_altitudes(number, next);
  track_.push_back(next);
}

void TrackBuilder::check_speed(const Leg& leg, const Waypoint& from, const Waypoint& to) {
  const auto is_null = [](const Waypoint& point) {
    return point.place.lat_deg == 0 && point.place.lon_deg == 0;
  };
  const bool may_have_no_fix = is_null(from) || is_null(to);
  if (has_doubt_ || leg.metres < kGpsErrorM + leg.seconds * (may_have_no_fix ? kAirlinerSpeed : kTopSpeed))
    return;
  file_.reject(
      Flaw::kImpossibleSpeed,
      fmt::format("{} {} is {:.0f} km from the row before, in {:g} s; {}", noun_, leg.number,
                  leg.metres / 1e3, leg.seconds,
                  may_have_no_fix ? "remove the rows at 0, 0, where a GPS had no fix"
                  : leg.seconds == 0
                      ? "two places have the same time, so keep to one track, and give each point its own"
                      : "remove the row that is wrong, or check the times' unit"));
  has_doubt_ = true;
}

// The points that come before any altitude are on the ground, unless nothing could climb from there in time.
void TrackBuilder::fill_first_altitudes(size_t number, const Waypoint& first) {
  has_altitude_ = true;
  if (track_.empty() || first.altitude_m == 0) return;
  const std::string those = fmt::format("{} {} has the first altitude, and those above it", noun_, number);
  if (first.altitude_m <= kSteepestClimb * to_seconds(first.time - track_.back().time))
    return file_.warn(those + " are at 0 m");
  if (!file_.applies(Rule::kFirstAltitude, those)) return;
  file_.warn(those + " take it too");
  for (Waypoint& point : track_) point.altitude_m = first.altitude_m;
}

// Whether these legs are fast, and far faster than those on either side.
bool TrackBuilder::is_sudden(size_t first, size_t last) const {
  const auto pace = [&](size_t leg) { return legs_[leg].metres / legs_[leg].seconds; };
  const double around =
      std::max(first > 0 ? pace(first - 1) : 0, last + 1 < legs_.size() ? pace(last + 1) : 0);
  return std::min(legs_[first].speed(), legs_[last].speed()) > std::max(kRoadSpeed, kSuddenFactor * around);
}

bool TrackBuilder::goes_back(size_t leg) const {
  if (leg + 1 == legs_.size()) return false;
  const Vec3 net = legs_[leg].step + legs_[leg + 1].step;
  return std::sqrt(dot(net, net)) <= std::min(legs_[leg].metres, legs_[leg + 1].metres) / 2;
}

// Whether this leg and the next go out and come back, as no vehicle could.
bool TrackBuilder::is_stray(size_t leg) const {
  constexpr double kBriefSeconds = 120;
  if (!goes_back(leg)) return false;
  const Leg &out = legs_[leg], &back = legs_[leg + 1];
  return std::min(out.speed(), back.speed()) > kAirlinerSpeed ||
         (is_sudden(leg, leg + 1) && std::max(out.seconds, back.seconds) <= kBriefSeconds);
}

std::string TrackBuilder::told(const Leg& leg) const {
  return fmt::format("{} {} is {:.0f} km from the row before, in {:g} s", noun_, leg.number, leg.metres / 1e3,
                     leg.seconds);
}

// What a recorded vehicle could do, but hardly would.
std::optional<std::string> TrackBuilder::doubt_about(size_t leg) const {
  const Leg& own = legs_[leg];
  if (std::abs(own.climb_m) > kGpsErrorM + kSteepestClimb * own.seconds) {
    return fmt::format("{} {} is {:.0f} m above or below the row before, in {:g} s; check its altitude",
                       noun_, own.number, std::abs(own.climb_m), own.seconds);
  }
  const size_t last = goes_back(leg) ? leg + 1 : leg;
  if (last - leg + 1 == legs_.size() || !is_sudden(leg, last)) return std::nullopt;
  return told(own) + ", which is far faster than the rows around it; check its place and its time";
}

// A made-up track may do anything, so only a recorded one is refused.
void TrackBuilder::check_leaps(bool is_recorded) {
  if (has_doubt_ || legs_.empty()) return;
  for (size_t leg = 0; leg < legs_.size(); ++leg) {
    if (!is_stray(leg)) continue;
    const std::string problem =
        told(legs_[leg]) +
        ", and the next is back again; remove the stray fix, or keep to one vehicle's rows";
    return is_recorded ? file_.reject(Flaw::kStrayFix, problem) : file_.warn(problem);
  }
  const Leg fastest = std::ranges::max(legs_, {}, &Leg::speed);
  const auto slow_legs = std::ranges::count_if(
      legs_, [&](const Leg& leg) { return kSuddenFactor * leg.speed() < fastest.speed(); });
  if (fastest.speed() > kAirlinerSpeed && (is_recorded || 2 * slow_legs >= std::ssize(legs_)))
    return file_.warn(told(fastest) + ", which is faster than an airliner; check its place and its time");
  for (size_t leg = 0; is_recorded && leg < legs_.size(); ++leg) {
    if (const std::optional<std::string> doubt = doubt_about(leg)) return file_.warn(*doubt);
  }
}

FileTrack TrackBuilder::finish(std::optional<DateSpan> dates) {
  if (track_.empty()) throw InputError(fmt::format("{}: no {} has a place", file_.name, noun_));
  check_leaps(dates.has_value());
  if (!skipped_.empty())
    file_.warn(fmt::format("{}s that have no place, or repeat a time, are left out ({})", noun_,
                           first_few(skipped_)));
  return {std::move(track_), dates};
}

void TrackBuilder::fail(size_t number, std::string_view problem) const {
  throw InputError(fmt::format("{}: {} {} {}", file_.name, noun_, number, problem));
}

std::string_view take_coordinate(std::string_view& rest, std::string_view separators) {
  const std::string_view first = rest.substr(0, rest.find_first_of(separators));
  rest = trimmed(rest.substr(std::min(first.size() + 1, rest.size())));
  return trimmed(first);
}

}  // namespace skein
