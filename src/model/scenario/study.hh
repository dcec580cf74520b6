#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.hh"

// How a scenario's results are judged. None of it changes a run.
namespace skein {

// At most `share` of the real packets may be off by more than `error`.
struct Tolerance {
  Nanos error{0};
  double share = 0;
};

// An entry of `checks`.
struct MeasureCheck {
  enum class Of : uint8_t { kRun, kMean, kDifference };
  struct Limit {
    double number = 0;
    std::string unit;  // As written. An application may have units of its own.
  };

  std::string where;  // "FILE:LINE".
  std::string subject, measure;
  Of of = Of::kRun;
  std::optional<Limit> min, max;
};

struct Study {
  std::optional<Tolerance> tolerance;
  std::vector<MeasureCheck> checks;
};

// Between the two endpoints of a subject.
inline constexpr std::string_view kPairArrow = " → ";

}  // namespace skein
