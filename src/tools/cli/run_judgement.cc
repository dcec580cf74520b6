#include "tools/cli/run_judgement.hh"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "results/report/report_data.hh"
#include "tools/cli/options.hh"
#include "tools/client/progress.hh"
#include "tools/sweep/possible_checks.hh"

namespace skein {

static_assert(kCheckFailedStatus == static_cast<int>(ExitStatus::kCheckFailed));

RunJudgement::RunJudgement(const Scenario& scenario, bool strict)
    : study_(scenario.study), strict_(strict), named_(named_measures_of(scenario)) {
  refuse_impossible_checks(scenario);
  print_warnings(warn_of_differences(study_));
  std::erase_if(study_.checks,
                [](const MeasureCheck& each) { return each.of == MeasureCheck::Of::kDifference; });
  for (MeasureCheck& check : study_.checks) check.of = MeasureCheck::Of::kRun;  // It is its own mean.
  hold_to_checks({});
}

void RunJudgement::hold_to_checks(const RunFigures& figures) {
  const Arm only{.all_runs = {{0, &figures}}, .checks = study_.checks};
  outcomes_ = judge_checks({&only, 1});
}

void RunJudgement::judge(const std::filesystem::path& result) {
  const nlohmann::json summary = read_summary(result);
  if (study_.checks.empty()) {
    if (study_.tolerance) errors_ = measure_errors(result, summary, *study_.tolerance);
    return;
  }
  MeasurePool pool;
  RunFigures figures = read_figures(result, named_, {strict_, study_.tolerance}, pool);
  errors_ = figures.errors;
  // Nothing else shows what an application's files reported.
  if (figures.exit_status == static_cast<int>(ExitStatus::kAppFailed))
    print_warnings({printable(figures.cell("reasons"))});
  if (const nlohmann::json& stop = summary.at("stopped"); !stop.is_null() && stop.at("reason") == "asked") {
    figures.verdict = "stopped";
    figures.exit_status = static_cast<int>(ExitStatus::kIncomplete);
  }
  hold_to_checks(figures);
  // These say why a file gave no number.
  if (std::ranges::any_of(outcomes_, [](const CheckOutcome& each) { return !each.value; })) {
    for (const std::string& note : figures.unread) print_warnings({printable(note)});
  }
}

ExitStatus RunJudgement::status(ExitStatus of_run) const {
  const bool has_passed = std::ranges::all_of(outcomes_, &CheckOutcome::passed);
  return of_run == ExitStatus::kOk && !has_passed ? ExitStatus::kCheckFailed : of_run;
}

std::string RunJudgement::text() const {
  std::string text = errors_ ? printable(errors_->text()) + '\n' : "";
  for (const CheckOutcome& each : outcomes_)
    text += fmt::format("check {}: {}\n", each.passed() ? "passed" : "failed", printable(each.text()));
  return text;
}

void RunJudgement::add_to(nlohmann::ordered_json& json) const {
  using Ordered = nlohmann::ordered_json;
  json["tolerance"] = errors_ ? Ordered(errors_as_json(*errors_)) : Ordered();
  json["checks"] = Ordered::array();
  for (const CheckOutcome& each : outcomes_) {
    json["checks"].push_back({{"subject", each.check->subject},
                              {"measure", each.check->measure},
                              {"value", each.value ? Ordered(*each.value) : Ordered()},
                              {"unit", each.unit},
                              {"passed", each.passed()},
                              {"text", each.text()}});
  }
}

}  // namespace skein
