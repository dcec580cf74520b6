#pragma once

#include <nlohmann/json.hpp>

#include "cluster/capacity/fit.hh"
#include "cluster/capacity/sample_advice.hh"

namespace skein {

// All that can be said of a run beforehand.
struct Preview {
  // Throws InputError for whatever would make a host refuse the run.
  Preview(Scenario scenario, std::vector<HostRoom> host_rooms, SurveyEffort effort);

  // Judges it again, with this speed on every host.
  void go_by(double hop_ns) {
    set_speed(rooms, hop_ns);
    judge_again();
  }
  // Once `rooms` have changed.
  void judge_again();
  // The first call may take seconds.
  const SampleWork& sample_work();

  std::vector<HostRoom> rooms;
  const Network network;
  const Demand demand;
  const Placement placement;
  Survey found;
  std::vector<HostNeeds> needs;
  Fit fit;

 private:
  std::optional<SampleWork> sample_work_;
};

// README.md gives the format. `scale` is the --scale that the scenario was loaded with.
nlohmann::ordered_json preview_json(const Preview& preview, double scale);
// The same for a person.
std::string preview_text(const nlohmann::ordered_json& preview);

}  // namespace skein
