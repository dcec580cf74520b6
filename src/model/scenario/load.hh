#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "model/scenario/app_image.hh"
#include "model/scenario/scenario.hh"

namespace skein {

// A scenario that needs nothing else: "scenario.toml" with every setting resolved, and "inputs/NAME" for each
// file it names. This is what is stored, sent to hosts and put in the result.
using ScenarioBundle = std::map<std::string, std::string>;
// Also an entry, if any event was rounded. See event_rounding.hh. A result leaves it out.
inline constexpr const char* kRoundingEntry = "event_rounding";

struct Overrides {
  std::vector<std::string> sets;  // Each KEY=VALUE of --set.
  double scale = 1;
  std::vector<std::string> varied;  // Those of a sweep's --vary, which lie over `sets`.
  std::string arm;                  // One of [[arms]], whose settings lie between those two.
  // For endpoints that name none. It is written into the scenario, so all hosts and runs of it have the same.
  std::string congestion_control;
  // Keys of [background] that have options of their own, such as --sample. They count as the last `sets`.
  std::map<std::string, std::string> background;
  // If not, a sample that lists no pairs is given an empty list.
  bool has_real_packets = true;
  // Given if applications are to run. Otherwise no image is opened.
  DigestOfImage digest_of_image;
};

struct LoadedScenario {
  Scenario scenario;
  ScenarioBundle bundle;  // load_bundle gives the same `scenario`, to the bit, but for Event::where.
};

// It is read once, however often it is loaded. All throw as load_scenario does.
class ScenarioFile {
 public:
  explicit ScenarioFile(const std::filesystem::path& file);

  std::vector<std::string> arms() const;
  LoadedScenario load(const Overrides& overrides) const;

 private:
  std::filesystem::path path_;
  std::string bytes_;
};

// All throw InputError with the file, line and remedy.
LoadedScenario load_scenario(const std::filesystem::path& file, const Overrides& overrides = {});
Scenario load_bundle(const ScenarioBundle& bundle);
// Without the cost of reading the rest.
Nanos host_timeout_of(const ScenarioBundle& bundle);

// These never read the disk. Their scenario need not be resolved: it may lean on defaults and presets.
LoadedScenario resolve_bundle(const ScenarioBundle& bundle, const Overrides& overrides = {});
Scenario scenario_from_toml(std::string_view text, const Overrides& overrides = {});

}  // namespace skein
