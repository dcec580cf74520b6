#pragma once

#include <map>
#include <string>
#include <vector>

#include "model/topology/network.hh"

namespace skein {

// Where the satellites are at a few instants about the present. The browser moves them in between.
class SkyFrames {
 public:
  explicit SkyFrames(Scenario scenario);

  const std::vector<Shell>& shells() const { return network_.constellation().shells(); }
  // The endpoints that have no satellite.
  std::vector<std::string> servers() const;
  std::vector<std::string> ground_links() const;
  // The node of each endpoint that is on a satellite, and that satellite's.
  std::vector<std::pair<uint32_t, uint32_t>> carried() const;
  // When the next regular slot starts.
  RunTime next_slot(RunTime time) const;
  // The same for each dish that has a phase of its own.
  std::map<std::string, int64_t> next_own_slots_ns(RunTime time) const;
  // A reel is the frames that cover a few seconds. Returns the number of the one for `time`. It changes at
  // most once a second.
  int64_t reel_at(RunTime time) const { return time.time_since_epoch() / reel_; }
  // Three doubles: the first frame's run time and the step, in ns, and the unit of length, in Earth radii.
  // Then, frame by frame, each satellite's Earth-fixed x, y and z as 16-bit integers.
  std::string encode(int64_t reel) const;

 private:
  RunTime next_slot(const Calendar& grid, RunTime time) const;

  TimeSettings time_;
  double earth_radius_m_;
  Network network_;  // With no synthetic terminals and no events.
  Nanos step_, reel_;
};

}  // namespace skein
