#pragma once

#include <span>
#include <vector>

#include "model/topology/ground_track.hh"
#include "model/topology/site_tree.hh"
#include "model/topology/terminal_loads.hh"

namespace skein {

class Calendar;

// Satellites' positions at both ends of a stretch (see Calendar). An extra slot that an event starts uses the
// same positions, so only the links that the event names can change.
struct Sky {
  std::span<const Vec3> at_start, at_end;
  const Calendar* calendar = nullptr;
  std::vector<uint8_t> is_up;                  // Flying, and not taken down.
  std::vector<uint32_t> up;                    // The same, as an ascending list.
  std::vector<GroundTrack> tracks;             // Only for the policies `longest` and `capacity`.
  std::vector<uint32_t> km_to_ground;          // For each router. Only for the policy `ground`.
  std::shared_ptr<const TerminalLoads> loads;  // Only for the policy `capacity`.

  // Whether the satellite is in the site's reach at both ends of the stretch.
  bool holds(const Site& site, const Horizon& horizon, uint32_t satellite) const {
    return horizon.admits({site, at_start[satellite]}) && horizon.admits({site, at_end[satellite]});
  }
};

// The step of a SiteTree search that drops satellites out of every site's reach.
class InReach {
 public:
  void aim(const Sky& sky, const Horizon& horizon);

  size_t operator()(const Patch& patch, std::span<const uint32_t> from, uint32_t* to) const {
    size_t kept = 0;
    for (const uint32_t satellite : from) {
      const Ball& ball = balls_[satellite];
      const Vec3 offset = ball.centre - patch.centre.position;
      const double limit = ball.radius_m + patch.radius_m;
      to[kept] = satellite;
      kept += dot(offset, offset) <= limit * limit;
    }
    return kept;
  }

 private:
  // Holds every site that can use the satellite at both ends of the slot.
  struct Ball {
    Vec3 centre;
    double radius_m = 0;
  };
  std::vector<Ball> balls_;
};

}  // namespace skein
