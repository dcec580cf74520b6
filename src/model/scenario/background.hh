#pragma once

#include <cstdint>
#include <vector>

#include "base/time.hh"
#include "model/scenario/cut.hh"

namespace skein {

// [background]: the settings that give up exactness of the synthetic load for speed. Each is off by default,
// and docs/background.md says what it gives up. A run's header and summary have them too.
struct Background {
  static constexpr double kLeastSample = 0.001;

  // The share of the open-loop packets that is born, which lets a small machine carry any load at true link
  // rates. It is 1 because those packets come in lumps. Lower it if a run does not fit: journal/a-sample.md.
  double sample = 1;

  // How far the synthetic packets run ahead of the real ones, which then wait for no worker. It is 0 because
  // real packets no longer alter the background far from where they meet. Set it if stalls or bursts of load
  // make a run late: journal/a-lead.md.
  Nanos lead{0};
  double hot = 0.8;  // With a lead: the load from which real packets meet a bucket's background exactly.

  // The longest for which a synthetic packet is parked as it changes host, so that hosts wait less for each
  // other. It is 0 because the answer then depends on the cut. Set it to 20 ms for a large offline run on
  // several machines: journal/slack.md.
  Nanos slack{0};
  std::vector<TimedCut> cuts;  // With slack. If there are none, the run chooses them. No header has them.

  bool has_slack() const { return slack > Nanos{0}; }
  bool has_lead() const { return lead > Nanos{0}; }
  bool is_exact() const { return sample == 1 && !has_lead() && !has_slack(); }
  bool operator==(const Background&) const = default;
};

}  // namespace skein
