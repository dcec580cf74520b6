#include "model/routing/share_fit.hh"

#include <algorithm>
#include <cmath>
#include <utility>

namespace skein {
namespace {

// The share of all draws below which the traffic is nearest to `bps`. It keeps clear of any flow's own draw,
// since a row's share is rounded.
double border_for(double bps, std::span<const DrawnFlow> flows, double rest_bps) {
  double best = 0, least_error = HUGE_VAL, below = 0, from = 0;
  for (size_t next = 0; next <= flows.size(); ++next) {
    const double to = next < flows.size() ? flows[next].draw / double{UINT32_MAX} : 1;
    const double margin = std::min((to - from) / 4, 1e-4);
    const double border = std::clamp((bps - below) / std::max(rest_bps, 1.0), from + margin, to - margin);
    if (const double error = std::abs(below + border * rest_bps - bps); error < least_error) {
      least_error = error;
      best = border;
    }
    if (next < flows.size()) below += flows[next].bps;
    from = to;
  }
  return best;
}

}  // namespace

std::vector<double> fit_shares(std::span<const double> wanted, std::span<const DrawnFlow> flows,
                               double rest_bps) {
  double total_bps = rest_bps, so_far = 0, last_border = 0;
  for (const DrawnFlow& flow : flows) total_bps += flow.bps;
  std::vector<double> shares;
  for (const double share : wanted.first(wanted.size() - 1)) {
    so_far += share;
    const double border = std::max(last_border, border_for(so_far * total_bps, flows, rest_bps));
    shares.push_back(border - std::exchange(last_border, border));
  }
  shares.push_back(1 - last_border);
  return shares;
}

}  // namespace skein
