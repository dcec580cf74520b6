#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "model/scenario/load.hh"
#include "tools/sweep/app_measures.hh"
#include "tools/sweep/grid.hh"
#include "tools/sweep/shared_cuts.hh"

namespace skein {

// Such as seed3-5f2c81d09a4e. It follows from the resolved scenario, the files that it names and --offline,
// so a result under this name is a result of this very run.
std::string run_name(const LoadedScenario& loaded, bool offline);
bool is_planned_name(const std::string& name);

// What a run's applications tell the sweep.
struct PlannedApps {
  std::set<std::string> inputs;  // As ListedFile has paths.
  std::set<std::string>
      images;  // Likewise. A run is held to their digests, so they need no watch and no copy.
  NamedMeasures measures;
};

struct PlannedRun {
  std::vector<std::string> values;  // One for each axis.
  uint64_t seed = 0;
  std::string name;
  std::set<std::string> named_hosts;                // By its endpoints.
  std::map<std::string, const std::string*> files;  // Held by the plan.
  std::shared_ptr<const PlannedApps> apps;          // Null if none will run.
  std::shared_ptr<const Study> study;               // One for all runs of an arm.
  // Those that other runs have and this one does not, and kAllPairs if it has none. Held by the plan.
  const std::set<std::string>* absent_endpoints = nullptr;
  bool has_exact_background = true;

  ScenarioBundle bundle() const;
  // Offline, the check against the exact model is the whole answer.
  ScenarioBundle bundle_to_run(bool offline) const;
};

// Every run of a sweep, resolved at once: a mistake in the last shows before the first starts, and a file
// that is edited meanwhile changes nothing.
class SweepPlan {
 public:
  // With no seeds it uses the scenario's, and with no `arms` all that it has. `hosts` are each run's,
  // if that is known yet. `earlier_cuts` are the cuts() of the last plan in its folder. Throws InputError.
  SweepPlan(const std::filesystem::path& scenario, const Overrides& overrides, std::vector<GridAxis> axes,
            const std::vector<uint64_t>& seeds, bool offline, std::vector<std::string> arms = {},
            std::optional<unsigned> hosts = 1, std::string_view earlier_cuts = {});
  SweepPlan(const SweepPlan&) = delete;

  // Its first scenario's.
  const std::string& name() const { return name_; }
  // The scenario's file, with the overrides that all runs share.
  const std::string& origin() const { return origin_; }
  const std::filesystem::path& file() const { return file_; }
  // Where its applications start.
  const std::filesystem::path& working_folder() const { return working_folder_; }
  // The first is "arm", if the scenario has [[arms]].
  const std::vector<GridAxis>& axes() const { return axes_; }
  // A seed at a time, so that an unfinished sweep has whole pairs.
  const std::vector<PlannedRun>& runs() const { return runs_; }
  size_t arms() const { return study_of_arm_.size(); }
  bool has_run(const std::string& name) const { return run_named_.contains(name); }
  // Such as "seed=3 handover.policy=sticky".
  std::string describe(const PlannedRun& run) const;
  // Which cut each run with slack has, as text. Empty if none has slack.
  std::string cuts() const { return cuts_.notes(); }
  // Of any of its scenarios.
  const std::set<std::string>& warnings() const { return warnings_; }

 private:
  void add(const LoadedScenario& loaded, const std::vector<std::string>& values, bool offline);
  void find_absent_endpoints();

  std::string name_, origin_;
  std::filesystem::path file_, working_folder_;
  std::vector<GridAxis> axes_;
  SharedCuts cuts_;
  std::vector<PlannedRun> runs_;
  std::set<std::string> warnings_;
  std::map<std::string, size_t> run_named_;
  std::map<std::vector<std::string>, std::shared_ptr<const Study>> study_of_arm_;
  std::map<std::set<std::string>, std::set<std::string>> absent_beside_;  // By a run's own endpoints.
  std::set<std::string> texts_;  // Runs share their large input files.
};

}  // namespace skein
