#include "tools/sweep/sweep_report.hh"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/math/distributions/students_t.hpp>
#include <cmath>
#include <numeric>
#include <optional>
#include <vector>

#include "results/report/page.hh"
#include "tools/sweep/arms.hh"

namespace skein {
namespace {

struct Measure {
  std::string_view title, unit;
  std::optional<double> (*of)(const RunFigures&);
};

constexpr std::array<Measure, 5> kMeasures{{
    {"Real packets lost", "%", [](const RunFigures& run) { return run.percent_lost("real"); }},
    {"Real packets' mean delay", "ms", [](const RunFigures& run) { return run.mean_delay_ms("real"); }},
    {"Synthetic packets lost", "%", [](const RunFigures& run) { return run.percent_lost("synthetic"); }},
    {"Synthetic packets' mean delay", "ms",
     [](const RunFigures& run) { return run.mean_delay_ms("synthetic"); }},
    {"Handovers", "all terminals", [](const RunFigures& run) { return run.number("handovers.total"); }},
}};

// A mean, and half the width of its 95% confidence interval, which takes two values or more.
struct Estimate {
  double mean = 0;
  std::optional<double> margin;

  explicit Estimate(const std::vector<double>& values) {
    const auto count = static_cast<double>(values.size());
    mean = std::accumulate(values.begin(), values.end(), 0.0) / count;
    if (values.size() < 2) return;
    double squares = 0;
    for (const double value : values) squares += (value - mean) * (value - mean);
    margin = quantile(boost::math::students_t(count - 1), 0.975) * std::sqrt(squares / (count - 1) / count);
  }
};

// With `base`, each is less the value of its run of the same seed.
std::vector<double> values_of(const Measure& measure, const Arm& arm, const Arm* base = nullptr) {
  std::vector<double> values;
  for (const auto& [seed, run] : arm.runs) {
    std::optional<double> less = 0;
    if (base != nullptr) less = base->runs.contains(seed) ? measure.of(*base->runs.at(seed)) : std::nullopt;
    if (const std::optional<double> value = measure.of(*run); value && less) values.push_back(*value - *less);
  }
  return values;
}

std::string estimate_text(const std::vector<double>& values, bool is_difference) {
  if (values.empty()) return "";
  const Estimate estimate(values);
  const int decimals = std::abs(estimate.mean) >= 1000 ? 0 : 3;
  std::string text =
      fmt::format("{}{:.{}f}", is_difference && estimate.mean > 0 ? "+" : "", estimate.mean, decimals);
  if (!estimate.margin) return text;
  const bool is_clear = is_difference && std::abs(estimate.mean) > *estimate.margin;
  return fmt::format("<{0}>{1} ± {2:.{3}f}</{0}>", is_clear ? "b" : "span", text, *estimate.margin, decimals);
}

// A dot for each run, and the mean with its interval, on a scale from `least` to `most`.
std::string picture(const std::vector<double>& values, double least, double most) {
  if (values.empty()) return "";
  const auto x = [&](double value) {
    return most > least ? 10 + 380 * (value - least) / (most - least) : 200;
  };
  std::string shapes;
  for (const double value : values)
    shapes += fmt::format(R"(<circle cx="{:.1f}" cy="10" r="3" fill="#e69f00" opacity="0.6"/>)", x(value));
  const Estimate estimate(values);
  const double margin = estimate.margin.value_or(0);
  return fmt::format(
      R"(<svg width="400" height="20">{}<path d="M{:.1f},6v8m0,-4H{:.1f}m0,-4v8M{:.1f},2v16" stroke="#0072b2" stroke-width="1.5"/></svg>)",
      shapes, x(estimate.mean - margin), x(estimate.mean + margin), x(estimate.mean));
}

std::string section(const Measure& measure, const std::vector<Arm>& arms, const std::string& keys) {
  double least = INFINITY, most = -INFINITY;
  for (const Arm& arm : arms) {
    std::vector<double> values = values_of(measure, arm);
    if (values.empty()) continue;
    const Estimate estimate(values);
    values.insert(values.end(),
                  {estimate.mean - estimate.margin.value_or(0), estimate.mean + estimate.margin.value_or(0)});
    least = std::min(least, std::ranges::min(values));
    most = std::max(most, std::ranges::max(values));
  }
  if (least > most) return "";
  std::string rows;
  for (const Arm& arm : arms) {
    const std::vector<double> values = values_of(measure, arm);
    const std::string difference =
        &arm == arms.data() ? "" : estimate_text(values_of(measure, arm, arms.data()), true);
    rows += fmt::format("<tr><td>{}<td>{}<td>{}<td>{}<td>{}\n", html_text(arm.name), values.size(),
                        estimate_text(values, false), difference, picture(values, least, most));
  }
  return fmt::format(
      "<section><h2>{} <span>({})</span></h2><table><thead><tr><th>{}<th>runs<th>mean<th>less the first arm"
      "<th class=\"scale\"><span>{:.5g}</span>{:.5g}<tbody>\n{}</table></section>\n",
      measure.title, measure.unit, keys, least, most, rows);
}

// An arm that lost more runs than another may have lost its hardest ones.
std::string verdicts_section(const std::vector<Arm>& arms, const std::string& keys) {
  std::string rows;
  for (const Arm& arm : arms) {
    std::vector<std::string> verdicts;
    for (const auto& [outcome, count] : arm.outcomes)
      verdicts.push_back(fmt::format("{} {}", count, outcome));
    rows += fmt::format("<tr><td>{}<td>{}<td>{}\n", html_text(arm.name),
                        html_text(fmt::to_string(fmt::join(verdicts, "; "))),
                        html_text(fmt::to_string(fmt::join(arm.left_out, ", "))));
  }
  return fmt::format(
      "<section><h2>Verdicts</h2><table><thead><tr><th>{}<th>runs<th>left out<tbody>\n{}</table></section>\n",
      keys, rows);
}

}  // namespace

std::string sweep_report(const SweepPlan& plan, std::span<const RunFigures> figures) {
  const std::vector<Arm> arms = arms_of(plan, figures);
  std::vector<std::string> keys;
  for (const GridAxis& axis : plan.axes()) keys.push_back(html_text(axis.key));
  const std::string heading = fmt::to_string(fmt::join(keys, ", "));
  std::string sections = verdicts_section(arms, heading);
  for (const Measure& measure : kMeasures) sections += section(measure, arms, heading);
  const auto valid = std::ranges::count_if(figures, &RunFigures::counts);
  return fill_page(web_assets().at("sweep.html"), {{"state", valid == std::ssize(figures) ? "valid" : "late"},
                                                   {"valid", fmt::to_string(valid)},
                                                   {"runs", fmt::to_string(figures.size())},
                                                   {"sections", sections}});
}

}  // namespace skein
