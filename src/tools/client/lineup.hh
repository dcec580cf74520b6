#pragma once

#include <functional>

#include "cluster/protocol/protocol.hh"
#include "model/placement/relief.hh"
#include "model/scenario/scenario.hh"

// Which hosts a run gets, by rehearsals.
namespace skein {

// What one rehearsal showed. A HostId is a position in `hosts`.
struct Showing {
  std::vector<HostSpec> hosts;
  std::vector<Rehearsed> reports;  // The last.
  Pace pace;
  std::vector<double> speeds;  // None under a light load.
  std::vector<Laggard> laggards;
};

struct Lineup {
  std::vector<HostSpec> hosts;
  std::vector<HostForm> forms;  // One for each, if they have rehearsed.
  std::vector<std::string> left_out;
  std::vector<std::string> notes;  // What a user should know, a sentence each. None if all is well.
  std::vector<Showing> showings;
};

// Rehearses on all the hosts, and again without any that hold the rest up. Those that the rest do better
// without are left out, or else rest if they `must_stay`. If `all_work`, it rehearses once and drops none.
Lineup choose_lineup(const std::vector<HostSpec>& hosts,
                     const std::function<Showing(const std::vector<HostSpec>&)>& rehearse,
                     const std::function<bool(const HostSpec&)>& must_stay, bool all_work = false);

// With a lead no stall holds the others up, so every host stays. The quietest gets the front, unless the
// scenario's endpoints ask for another. That host rests if it can be spared.
Lineup choose_lineup_for_lead(Showing showing, const Scenario& scenario);

}  // namespace skein
