#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace skein {

// How much a host can do. Hosts tell each other before they place satellites.
struct HostPower {
  uint32_t workers = 1;      // That would each have a core.
  double worker_speed = 0;   // From a rehearsal or measure_worker_speed(), or 0 if it was not measured.
  bool has_network = false;  // It finds that some host is on another machine.
  bool is_slow = false;      // It holds the others up, so it gets no endpoint that could be elsewhere.
  bool rests = false;        // Nor any satellite.
  bool has_front = false;    // With a lead, a rehearsal has chosen it for that.
};

// Keeps `workers` threads busy for a moment with work like a hop's, and returns the mean one's steps a
// second. It goes by the wall clock, so other programs on the same cores, or a quota, make it less.
double measure_worker_speed(unsigned workers);

// Each host's speed, in workers of the median host. So short a measurement is noisy, so workers that seem
// nearly as fast as those are taken to be so. If any host has not measured its own, all are.
std::vector<double> host_speeds(std::span<const HostPower> powers);

}  // namespace skein
