#pragma once

#include <nlohmann/json_fwd.hpp>

#include "tools/cli/command.hh"
#include "tools/sweep/checks.hh"

namespace skein {

// What a scenario's `tolerance` and `checks` make of a single run.
class RunJudgement {
 public:
  // Throws InputError for a check that cannot pass, and warns of any that will not be judged.
  RunJudgement(const Scenario& scenario, bool strict);
  RunJudgement(const RunJudgement&) = delete;

  bool needs_files() const { return study_.tolerance || !study_.checks.empty(); }
  // Until this is called, every check has failed.
  void judge(const std::filesystem::path& result);

  // A failed check takes the place only of success.
  ExitStatus status(ExitStatus of_run) const;
  std::string text() const;
  void add_to(nlohmann::ordered_json& json) const;

 private:
  void hold_to_checks(const RunFigures& figures);

  Study study_;
  const bool strict_;
  const NamedMeasures named_;
  std::optional<RunErrors> errors_;
  std::vector<CheckOutcome> outcomes_;
};

}  // namespace skein
