#include "tools/sweep/checks.hh"

#include <fmt/format.h>

#include <algorithm>

#include "tools/sweep/estimate.hh"
#include "tools/sweep/measure_units.hh"

namespace skein {
namespace {

// A run's number for a check, or why it has none.
struct CheckedNumber {
  double value = 0;
  std::string unit, lack;
};

CheckedNumber number_for(const MeasureCheck& check, const RunFigures& run) {
  for (const auto& [measure, value] : run.values) {
    if (measure->name == check.measure && measure->subject == check.subject) return {value, measure->unit};
  }
  for (const UnsureNumber* unsure : run.unsure) {
    if (unsure->file != check.subject || unsure->name != check.measure) continue;
    return {.lack = fmt::format("has no number, since {}{}{}", unsure->doubt,
                                unsure->line.empty() ? "" : "; if each row is a sample, add ", unsure->line)};
  }
  return {.lack = "has no number"};
}

// Over the arm's runs, each less that of `base` with the same seed, if there is a base.
CheckedNumber mean_for(const MeasureCheck& check, const Arm& arm, const Arm* base) {
  std::vector<double> values;
  std::optional<std::string> unit;
  for (const auto& [seed, run] : arm.runs) {
    if (base != nullptr && !base->runs.contains(seed)) continue;
    const CheckedNumber own = number_for(check, *run);
    const CheckedNumber less =
        base == nullptr ? CheckedNumber{0, own.unit} : number_for(check, *base->runs.at(seed));
    if (!own.lack.empty()) return {.lack = fmt::format("with seed {} {}", seed, own.lack)};
    if (!less.lack.empty()) return {.lack = fmt::format("with the first arm's seed {} {}", seed, less.lack)};
    if (less.unit != own.unit || unit.value_or(own.unit) != own.unit)
      return {.lack = "has units that cannot be converted"};
    unit = own.unit;
    values.push_back(own.value - less.value);
  }
  if (!unit) return {.lack = "has no run that counts"};
  return {Estimate(values).mean, *unit};
}

std::string breach_of(const MeasureCheck& check, const CheckedNumber& number) {
  // Converting a unit must not put a number that is at its limit past it.
  constexpr double kRounding = 1e-12;
  for (const auto& [limit, sign] : {std::pair{&check.min, -1}, {&check.max, 1}}) {
    if (!*limit) continue;
    const std::optional<double> bound = limit_in(**limit, number.unit);
    if (!bound) return fmt::format("which cannot be compared with {}", limit_text(*limit));
    if (!(sign * (number.value - *bound) <= kRounding * std::abs(*bound)))
      return fmt::format("{} {}", sign > 0 ? "over" : "under", limit_text(*limit));
  }
  return "";
}

CheckOutcome outcome_of(const MeasureCheck& check, size_t arm, std::optional<uint64_t> seed,
                        const CheckedNumber& number, const std::string& doubt = "") {
  if (!number.lack.empty()) return {.check = &check, .arm = arm, .seed = seed, .failure = number.lack};
  const std::string breach = breach_of(check, number);
  return {&check, arm, seed, number.value, number.unit, breach.empty() ? doubt : breach};
}

std::string doubt_about(const RunFigures& run) {
  return run.counts() ? "" : fmt::format("but the run does not count ({})", run.outcome());
}

// The runs that a mean leaves out may be the very ones that would take it past its limit.
std::string doubt_about(const Arm& arm, const Arm* base) {
  if (!arm.left_out.empty()) return "but it leaves out " + arm.left_out.front();
  if (base == nullptr || base->left_out.empty()) return "";
  return "but it leaves out the first arm's " + base->left_out.front();
}

}  // namespace

std::string CheckOutcome::text() const {
  std::string words =
      fmt::format("{}: {}{}", check->subject, check->measure,
                  check->of == MeasureCheck::Of::kRun ? "" : fmt::format(" ({})", name_of(check->of)));
  if (!value) return words + ' ' + failure;
  words += fmt::format(" is {:.6g}{}{}", *value, unit.empty() ? "" : " ", unit);
  return passed() ? words : words + ", " + failure;
}

std::string_view name_of(MeasureCheck::Of of) {
  return std::array<std::string_view, 3>{"run", "mean", "difference"}.at(static_cast<size_t>(of));
}

std::string limit_text(const std::optional<MeasureCheck::Limit>& limit) {
  return limit ? fmt::format("{}{}{}", limit->number, limit->unit.empty() ? "" : " ", limit->unit) : "";
}

std::optional<double> limit_in(const MeasureCheck::Limit& limit, std::string_view unit) {
  if (limit.unit == unit || (limit.number == 0 && limit.unit.empty())) return limit.number;
  const std::optional<Quantity> from = size_of_unit(limit.unit), to = size_of_unit(unit);
  if (!from || !to || from->dimension != to->dimension) return std::nullopt;
  return limit.number * from->value / to->value;
}

bool is_among(const MeasureCheck& check, std::span<const MeasureCheck> checks) {
  const auto key = [](const MeasureCheck& each) { return std::tie(each.subject, each.measure, each.of); };
  return std::ranges::count(checks, key(check), key) > 0;
}

std::vector<CheckOutcome> judge_checks(std::span<const Arm> arms) {
  std::vector<CheckOutcome> outcomes;
  for (size_t at = 0; at < arms.size(); ++at) {
    const Arm& arm = arms[at];
    for (const MeasureCheck& check : arm.checks) {
      if (check.of == MeasureCheck::Of::kRun) {
        for (const auto& [seed, run] : arm.all_runs)
          outcomes.push_back(outcome_of(check, at, seed, number_for(check, *run), doubt_about(*run)));
      } else if (const bool is_mean = check.of == MeasureCheck::Of::kMean; is_mean || at > 0) {
        const Arm* const base = is_mean ? nullptr : arms.data();
        outcomes.push_back(outcome_of(check, at, {}, mean_for(check, arm, base), doubt_about(arm, base)));
      } else if (std::ranges::none_of(arms.subspan(1),
                                      [&](const Arm& later) { return is_among(check, later.checks); })) {
        outcomes.push_back(outcome_of(check, at, {}, {.lack = "has no earlier arm to differ from"}));
      }
    }
  }
  return outcomes;
}

}  // namespace skein
