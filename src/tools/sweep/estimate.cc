#include "tools/sweep/estimate.hh"

#include <fmt/format.h>

#include <algorithm>
#include <boost/math/distributions/students_t.hpp>
#include <numeric>

namespace skein {
namespace {

int decimals_for(double value, int digits) {
  return value == 0 ? 0 : std::max(digits - 1 - static_cast<int>(std::floor(std::log10(std::abs(value)))), 0);
}

// Whether its digits would be hard to count without an exponent.
bool is_extreme(double value) { return value != 0 && !(std::abs(value) >= 1e-9 && std::abs(value) < 1e15); }

}  // namespace

Estimate::Estimate(std::span<const double> values) {
  const auto count = static_cast<double>(values.size());
  mean = std::accumulate(values.begin(), values.end(), 0.0) / count;
  if (values.size() < 2) return;
  double squares = 0;
  for (const double value : values) squares += (value - mean) * (value - mean);
  const double error = std::sqrt(squares / (count - 1) / count);
  const bool is_rounding = error <= 1e-13 * std::abs(mean);
  margin = is_rounding ? 0 : quantile(boost::math::students_t(count - 1), 0.975) * error;
}

std::string Estimate::text() const {
  if (!margin) return significant(mean, 4);
  if (*margin == 0 || is_extreme(*margin))
    return fmt::format("{} ± {}", significant(mean, 4), significant(*margin, 2));
  return fmt::format("{0:.{2}f} ± {1:.{2}f}", mean, *margin, decimals_for(*margin, 2));
}

std::string significant(double value, int digits) {
  if (is_extreme(value)) return fmt::format("{:.{}g}", value, digits);
  return fmt::format("{:.{}f}", value, value == std::round(value) ? 0 : decimals_for(value, digits));
}

}  // namespace skein
