#include "model/scenario/track_end.hh"

#include <fmt/format.h>

#include <cmath>

#include "model/scenario/endpoint_track.hh"
#include "model/scenario/file_start.hh"

namespace skein {
namespace {

// A minute of fixes, one a second, has its last at 59 s.
constexpr Nanos kLastFixLasts = std::chrono::seconds{1};
constexpr double kWidestJoinM = 1000;
constexpr int64_t kMostPoints = 2'000'000;

void add_laps(const Section& section, EarthModel earth, Nanos run_end, std::vector<Waypoint>& track) {
  const Nanos first = track.front().time, last = track.back().time;
  const Vec3 join = site_on_track(earth, track, last).position - site_on_track(earth, track, first).position;
  if (const double metres = std::sqrt(dot(join, join)); metres > kWidestJoinM) {
    section.refuse("track_end",
                   fmt::format("the track ends {:.1f} km from its start; add the way back", metres / 1e3));
  }
  const int64_t laps = (run_end - first) / (last - first), legs = std::ssize(track) - 1;
  if (laps > kMostPoints / legs)
    section.refuse("track_end", fmt::format("its laps have over {} points; keep fewer of them", kMostPoints));
  for (int64_t at = 1; at <= laps * legs; ++at) {
    Waypoint point = track[static_cast<size_t>(at)];
    point.time += last - first;
    track.push_back(point);
  }
}

}  // namespace

void cover_run(Reading& reading, Section& section, const std::string& file_name, Nanos run_end,
               std::vector<Waypoint>& track) {
  const FileEnd end = read_file_end(section, "track_end");
  if (track.size() == 1) return;
  if (end == FileEnd::kRepeat) add_laps(section, reading.scenario.earth, run_end, track);
  if (end == FileEnd::kUnstated && run_end > track.back().time + kLastFixLasts)
    reject_early_end(reading, file_name, "track_end", track.back().time, run_end);
}

}  // namespace skein
