#pragma once

#include <span>

#include "model/scenario/study.hh"
#include "tools/sweep/arms.hh"

namespace skein {

inline constexpr int kCheckFailedStatus = 8;

// One check, held against one run or one arm.
struct CheckOutcome {
  const MeasureCheck* check = nullptr;
  size_t arm = 0;
  std::optional<uint64_t> seed;  // For a check of each run.
  std::optional<double> value;
  std::string unit;
  std::string failure;  // Empty if it passed.

  bool passed() const { return failure.empty(); }
  // Such as "a → b: delay p95 is 92.10 ms, over 80 ms".
  std::string text() const;
};

std::string_view name_of(MeasureCheck::Of of);
// As it was written, or "".
std::string limit_text(const std::optional<MeasureCheck::Limit>& limit);
// Nothing if the two units do not measure the same. Only 0 needs no unit.
std::optional<double> limit_in(const MeasureCheck::Limit& limit, std::string_view unit);
// Whether one of them holds the same number to a limit.
bool is_among(const MeasureCheck& check, std::span<const MeasureCheck> checks);

// Each arm's checks. One passes only if every run that it covers counts, and has the number. The first arm
// leaves a difference to the later arms, and fails it if none of them checks it.
std::vector<CheckOutcome> judge_checks(std::span<const Arm> arms);

}  // namespace skein
