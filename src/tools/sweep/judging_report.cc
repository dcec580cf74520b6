#include "tools/sweep/judging_report.hh"

#include <fmt/format.h>

#include <algorithm>

#include "results/report/page.hh"

namespace skein {
namespace {

constexpr size_t kMostRowsShown = 2000;

std::string judging_section(std::string_view id, std::string_view title, std::string_view headings,
                            const std::vector<std::string>& rows) {
  const size_t shown = std::min(rows.size(), kMostRowsShown);
  return fmt::format(
      "<section id=\"{0}\"><h2>{1}</h2><table><thead><tr>{2}<tbody>\n{3}</table>"
      "<p class=\"note\">{4} in <a href=\"sweep-{0}.csv\">sweep-{0}.csv</a>.</p></section>\n",
      id, title, headings, fmt::join(std::span{rows}.first(shown), "\n"),
      shown == rows.size() ? "Also" : fmt::format("{} more are", rows.size() - shown));
}

std::string tolerance_text(const Tolerance& tolerance) {
  return fmt::format("{:g}% over {:g} ms", 100 * tolerance.share, 1e3 * to_seconds(tolerance.error));
}

std::string error_cells(const std::optional<RunErrors>& errors) {
  if (!errors) return "<td><td><td><td>";
  return fmt::format("<td>{}<td>{} of {}<td>{:.2f} ms<td>{:.2f} ms", tolerance_text(errors->tolerance),
                     errors->over.late, errors->over.total, 1e3 * to_seconds(errors->p99),
                     1e3 * to_seconds(errors->worst));
}

bool has_errors(const Attempts& attempts) {
  return std::ranges::any_of(attempts.all(), [](const Attempt& each) { return each.errors.has_value(); });
}

bool was_repeated(const Attempts& attempts) { return attempts.all().size() > 1; }

}  // namespace

std::string checks_section(std::span<const Arm> arms, std::span<const CheckOutcome> outcomes) {
  if (outcomes.empty()) return "";
  std::vector<std::string> rows;
  for (const bool passed : {false, true}) {
    for (const CheckOutcome& each : outcomes) {
      if (each.passed() != passed) continue;
      rows.push_back(
          fmt::format("<tr>{}<td>{}<td>{}<td>{}<td>{}<td>{}",
                      passed ? "<td>passed" : R"(<td class="bad">failed)", html_text(arms[each.arm].name),
                      each.seed ? fmt::to_string(*each.seed) : "all", html_text(each.text()),
                      html_text(limit_text(each.check->min)), html_text(limit_text(each.check->max))));
    }
  }
  return judging_section("checks", "Checks", "<th><th>arm<th>seed<th>found<th>min<th>max", rows);
}

std::string attempts_section(const SweepPlan& plan, std::span<const Attempts> attempts) {
  const bool shows_errors = std::ranges::any_of(attempts, has_errors);
  if (!shows_errors && std::ranges::none_of(attempts, was_repeated)) return "";
  std::vector<std::string> rows;
  for (size_t at = 0; at < attempts.size(); ++at) {
    size_t number = 0;
    for (const Attempt& each : attempts[at].all()) {
      std::string link = fmt::to_string(++number);
      if (!each.folder.empty())
        link = fmt::format(R"(<a href="{}/report.html">{}</a>)", html_text(each.folder), number);
      rows.push_back(fmt::format("<tr><td>{}<td>{}<td>{}{}{}<td>{}",
                                 html_text(plan.describe(plan.runs()[at])), link, html_text(each.verdict),
                                 each.counts ? "<td>yes" : R"(<td class="bad">no)",
                                 shows_errors ? error_cells(each.errors) : "", html_text(each.reasons)));
    }
  }
  return judging_section(
      "attempts", "Attempts",
      fmt::format("<th>run<th>attempt<th>verdict<th>counts{}<th>reasons",
                  shows_errors ? "<th>tolerance<th>packets over<th>p99 error<th>worst error" : ""),
      rows);
}

std::string judging_notes(std::span<const RunFigures> figures, std::span<const Attempts> attempts,
                          std::span<const CheckOutcome> outcomes) {
  std::string html;
  if (!outcomes.empty()) {
    const auto passed = std::ranges::count_if(outcomes, &CheckOutcome::passed);
    html += fmt::format(R"(<p class="note{}">{} of {} <a href="#checks">checks</a> passed.</p>)",
                        passed == std::ssize(outcomes) ? "" : " bad", passed, outcomes.size());
  }
  std::map<std::string, size_t> tolerated;
  for (const RunFigures& run : figures) {
    if (run.is_tolerated && run.counts()) ++tolerated[tolerance_text(run.errors.value().tolerance)];
  }
  for (const auto& [tolerance, runs] : tolerated) {
    html +=
        fmt::format(R"(<p class="note">Late runs that count because they are exact, and within the )"
                    R"(scenario's tolerance of {}: {}. See <a href="#attempts">each run's errors</a>.</p>)",
                    tolerance, runs);
  }
  if (const auto repeated = std::ranges::count_if(attempts, was_repeated); repeated > 0) {
    html +=
        fmt::format(R"(<p class="note">Runs that took more than one <a href="#attempts">attempt</a>: {}. )"
                    "The means have only the last result of each.</p>",
                    repeated);
  }
  return html;
}

}  // namespace skein
