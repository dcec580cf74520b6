#include "cluster/capacity/bucket_load.hh"

#include <cmath>
#include <numbers>

namespace skein {
namespace {

struct Overflow {
  double lost = 0;  // A share of what is offered.
  double time = 0;  // The share of the time in which the rate is exceeded.
};

// Exact for one flow, steady or on and off: the load is either nothing or its peak.
Overflow overflow_of_few(double rate_bps, const BucketLoad& load) {
  const double peak_bps = load.mean_bps + load.variance / load.mean_bps;
  // Behind a full bucket of the same rate, a load is that rate, to within what a solver leaves unsettled.
  constexpr double kUnsettled = 1e-3;
  const double lost = std::max(1 - rate_bps / peak_bps, 0.0);
  return {lost, lost > kUnsettled ? 1.0 : 0.0};
}

// The load is normal.
Overflow overflow_of_many(double rate_bps, const BucketLoad& load) {
  constexpr double kNegligible = 5;
  const double deviation = std::sqrt(load.variance);
  const double margin = (rate_bps - load.mean_bps) / deviation;
  if (margin > kNegligible) return {};
  const double tail = std::erfc(margin / std::numbers::sqrt2) / 2;
  const double density = std::exp(-margin * margin / 2) * std::numbers::inv_sqrtpi / std::numbers::sqrt2;
  return {deviation * (density - margin * tail) / load.mean_bps, tail};
}

}  // namespace

double rate_bps_of(const Limiter& limiter) { return limiter.rate_bps(); }

Passage pass_through(const Limiter& limiter, const BucketLoad& load) {
  if (load.mean_bps <= 0) return {};
  const double rate_bps = rate_bps_of(limiter);
  // The normal curve is no use where its part below zero matters.
  const bool is_few =
      load.variance == 0 || 2 * load.variance > load.mean_bps * load.mean_bps || load.mean_bps > 2 * rate_bps;
  const Overflow overflow = is_few ? overflow_of_few(rate_bps, load) : overflow_of_many(rate_bps, load);
  return {1 - overflow.lost, overflow.time * std::chrono::duration<double>{limiter.queue}.count()};
}

}  // namespace skein
