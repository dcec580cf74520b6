#pragma once

#include <optional>
#include <string>

#include "cluster/capacity/cost_model.hh"

namespace skein {

// Whether a scenario fits its hosts, and what to change if it does not.
struct Fit {
  std::vector<std::string> problems;  // One for each resource that falls short. None if it fits.
  // The most by which --scale could be multiplied, with as many workers as there are cores for. 0 if no scale
  // would fit, and infinite without traffic.
  double headroom = 0;
  unsigned workers = 0;             // For each host, in the remedy.
  bool needs_more_workers = false;  // The plan has fewer.
  // If `headroom` is below 1: as in SampleAdvice.
  std::optional<double> sample;
  std::string obstacle;
  bool advises_lead = false;  // It would keep the network and other hosts' stalls from real packets.
  std::optional<double> exact_check_s;  // If the background, as given or advised, needs that check.

  bool fits() const { return problems.empty(); }
  // The highest --scale that fits, rounded down to two figures, given the present one.
  double most_scale(double scale) const;
  // Requires a problem. It is never a lower --scale, which changes what real packets meet.
  std::string remedy() const;
};

Fit judge_fit(const Survey& found, std::span<const HostRoom> rooms, std::span<const HostNeeds> needs);

}  // namespace skein
