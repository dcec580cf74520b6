#pragma once

#include <cmath>
#include <optional>
#include <span>
#include <string>

namespace skein {

// A mean, and half the width of its 95% confidence interval, which takes two values or more.
struct Estimate {
  double mean = 0;
  std::optional<double> margin;

  // There must be a value.
  explicit Estimate(std::span<const double> values);

  bool leaves_out_zero() const { return margin && std::abs(mean) > *margin; }
  // Such as "12.34 ± 0.56": two significant digits of the margin, and the mean to the same place.
  std::string text() const;
};

// With at least so many significant digits, and all of those before the point.
std::string significant(double value, int digits);

}  // namespace skein
