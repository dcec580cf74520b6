#include "tools/sweep/sweep_plan.hh"

#include <fmt/format.h>
#include <fnmatch.h>
#include <toml++/toml.h>
#include <xxhash.h>

#include <algorithm>
#include <iterator>
#include <sstream>

#include "base/errors.hh"
#include "base/text.hh"
#include "model/scenario/app_image.hh"
#include "model/scenario/read_slack.hh"
#include "model/scenario/replayed.hh"
#include "model/topology/sky_check.hh"
#include "tools/client/working_folder.hh"
#include "tools/sweep/file_list.hh"
#include "tools/sweep/possible_checks.hh"

namespace skein {
namespace {

// Without what changes no run: comments, how it is judged, and what is measured.
std::string what_runs(std::string_view resolved) {
  toml::table table = toml::parse(resolved);
  for (const char* key : {"tolerance", "checks"}) table.erase(key);
  if (toml::array* apps = table["apps"].as_array()) {
    for (toml::node& app : *apps) app.as_table()->erase("measures");
  }
  std::ostringstream text;
  text << table;
  return text.str();
}

PlannedApps planned_apps(const Scenario& scenario, const std::filesystem::path& folder) {
  PlannedApps planned{.measures = named_measures_of(scenario)};
  const auto add_inputs = [&](std::string_view program, const std::vector<std::string>& inputs) {
    for (const std::string& input : inputs) {
      std::error_code out_of_reach;
      if (!planned.inputs.insert(listed_path(folder, input)).second || exists(folder / input, out_of_reach))
        continue;
      throw InputError(
          fmt::format("{}: inputs: there is no {} on this machine; give a path from the scenario's "
                      "folder, or a whole one",
                      program, without_controls((folder / input).string())));
    }
  };
  for (const App& app : scenario.apps) {
    add_inputs(app.name, app.inputs);
    if (app.image) planned.images.insert(listed_path(folder, app.image->path));
  }
  add_inputs("routing", scenario.control.inputs);
  return planned;
}

void check_sky_of(const Scenario& scenario, bool is_later_seed) try {
  check_against_sky(scenario);
} catch (const InputError& error) {
  if (!is_later_seed) throw;
  throw InputError(fmt::format("with seed {}: {}", scenario.seed, error.what()));
}

}  // namespace

std::string run_name(const LoadedScenario& loaded, bool offline) {
  uint64_t digest = offline ? 1 : 0;
  const auto fold = [&](std::string_view text) {
    digest = XXH3_64bits_withSeed(text.data(), text.size(), digest);
  };
  for (const auto& [path, text] : loaded.bundle) {
    if (path == kRoundingEntry) continue;
    fold(path);
    fold(path == "scenario.toml" ? what_runs(text) : text);
  }
  return fmt::format("seed{}-{:012x}", loaded.scenario.seed, digest >> 16);
}

bool is_planned_name(const std::string& name) {
  return name.rfind('-') + 13 == name.size() &&
         ::fnmatch("seed+([0-9])-+([0-9a-f])", name.c_str(), FNM_EXTMATCH) == 0;
}

ScenarioBundle PlannedRun::bundle() const {
  ScenarioBundle bundle;
  for (const auto& [path, text] : files) bundle[path] = *text;
  return bundle;
}

ScenarioBundle PlannedRun::bundle_to_run(bool offline) const {
  return offline && !has_exact_background ? with_exact_background(bundle()) : bundle();
}

SweepPlan::SweepPlan(const std::filesystem::path& scenario, const Overrides& overrides,
                     std::vector<GridAxis> axes, const std::vector<uint64_t>& seeds, bool offline,
                     std::vector<std::string> arms, std::optional<unsigned> hosts,
                     std::string_view earlier_cuts)
    : origin_(scenario.filename()),
      file_(std::filesystem::absolute(scenario)),
      working_folder_(working_folder_of(scenario)),
      axes_(std::move(axes)),
      cuts_(hosts, earlier_cuts) {
  for (const std::string& set : overrides.sets) origin_ += " --set " + set;
  if (overrides.scale != 1) origin_ += fmt::format(" --scale {}", overrides.scale);
  for (const auto& [key, value] : overrides.background) origin_ += fmt::format(" --{} {}", key, value);
  if (offline) origin_ += " --offline";
  const ScenarioFile source(scenario);
  // Differences are from the first arm, so the scenario's order holds.
  const std::vector<std::string> listed = source.arms();
  if (arms.empty()) arms = listed;
  std::ranges::stable_sort(arms, {}, [&](const std::string& arm) { return std::ranges::find(listed, arm); });
  const bool has_arms = !arms.empty();
  if (has_arms) axes_.insert(axes_.begin(), {"arm", std::move(arms)});
  const size_t rounds = std::max<size_t>(seeds.size(), 1);
  const std::vector<std::vector<std::string>> choices = combinations(axes_, rounds);
  std::set<Nanos> offsets;  // A seed may draw them.
  std::set<Nanos> epochs;
  const auto overrides_of = [&](const std::vector<std::string>& values, size_t round) {
    Overrides own = overrides;
    if (has_arms) own.arm = values.front();
    for (size_t axis = has_arms ? 1 : 0; axis < axes_.size(); ++axis)
      own.varied.push_back(fmt::format("{}={}", axes_[axis].key, values[axis]));
    if (!seeds.empty()) own.varied.push_back(fmt::format("seed={}", seeds[round]));
    return own;
  };
  for (size_t round = 0; round < rounds; ++round) {
    cuts_.begin_seed();
    for (size_t at = 0; !earlier_cuts.empty() && at < choices.size(); ++at)
      cuts_.recall(run_name(source.load(overrides_of(choices[at], round)), offline));
    for (const std::vector<std::string>& values : choices) {
      Overrides own = overrides_of(values, round);
      LoadedScenario loaded = source.load(own);
      if (const Background& background = loaded.scenario.background;
          !offline && background.has_slack() && background.cuts.empty()) {
        own.background["cuts"] = cuts_.value_for(loaded.scenario, run_name(loaded, offline));
        loaded = source.load(own);
      }
      const bool is_new_sky = offsets.insert(loaded.scenario.time.offset).second;
      if (round == 0 || is_new_sky || !loaded.scenario.events.empty())
        check_sky_of(loaded.scenario, round > 0);
      add(loaded, values, offline);
      epochs.insert(loaded.scenario.time.epoch);
    }
  }
  find_absent_endpoints();
  std::vector<const Study*> later_arms;
  for (size_t at = 1; at < choices.size(); ++at) later_arms.push_back(runs_[at].study.get());
  for (std::string& warning : warn_of_differences(*runs_.front().study, later_arms))
    warnings_.insert(std::move(warning));
  const auto varies_time = [](const GridAxis& axis) {
    return axis.key == "time" || axis.key == "time.epoch";
  };
  if (epochs.size() > 1 && std::ranges::none_of(axes_, varies_time)) {
    warnings_.insert(
        fmt::format("the runs have epochs from {:g} to {:g} ms, chosen to fit their times; set time.epoch to "
                    "give them one",
                    to_seconds(*epochs.begin()) * 1e3, to_seconds(*epochs.rbegin()) * 1e3));
  }
}

void SweepPlan::add(const LoadedScenario& loaded, const std::vector<std::string>& values, bool offline) {
  PlannedRun run{.values = values, .seed = loaded.scenario.seed};
  run.name = run_name(loaded, offline);
  if (const auto [twin, is_new] = run_named_.emplace(run.name, runs_.size()); !is_new) {
    throw InputError(fmt::format("({}) and ({}) are the same scenario; leave one of those values out",
                                 describe(runs_[twin->second]), describe(run)));
  }
  std::shared_ptr<const Study>& study = study_of_arm_[values];
  if (!study) {
    refuse_impossible_checks(loaded.scenario);
    study = std::make_shared<Study>(loaded.scenario.study);
  }
  if (!offline) check_slack_with_real_packets(loaded.scenario.background);
  run.study = study;
  run.has_exact_background = loaded.scenario.background.is_exact();
  std::set<std::string> endpoints;
  for (const Endpoint& endpoint : loaded.scenario.endpoints) {
    endpoints.insert({endpoint.name, endpoint.own_name(), kAllPairs});
    if (!endpoint.host.empty()) run.named_hosts.insert(endpoint.host);
  }
  for (const Fleet& fleet : loaded.scenario.fleets) endpoints.insert(fleet.name);
  run.absent_endpoints = &absent_beside_[std::move(endpoints)];
  for (const auto& [path, text] : loaded.bundle) run.files[path] = &*texts_.insert(text).first;
  if ((!offline && !loaded.scenario.apps.empty()) || !loaded.scenario.control.command.empty())
    run.apps = std::make_shared<PlannedApps>(planned_apps(loaded.scenario, working_folder_));
  warnings_.insert(loaded.scenario.warnings.begin(), loaded.scenario.warnings.end());
  if (runs_.empty()) name_ = loaded.scenario.name;
  runs_.push_back(std::move(run));
}

void SweepPlan::find_absent_endpoints() {
  std::set<std::string> all;
  for (const auto& [own, absent] : absent_beside_) all.insert(own.begin(), own.end());
  for (auto& [own, absent] : absent_beside_)
    std::ranges::set_difference(all, own, std::inserter(absent, absent.end()));
}

std::string SweepPlan::describe(const PlannedRun& run) const {
  std::string words = fmt::format("seed={}", run.seed);
  for (size_t axis = 0; axis < axes_.size(); ++axis)
    words += fmt::format(" {}={}", axes_[axis].key, run.values[axis]);
  return words;
}

}  // namespace skein
