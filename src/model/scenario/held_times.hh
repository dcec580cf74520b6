#pragma once

#include <span>

#include "model/scenario/scenario.hh"
#include "model/scenario/section.hh"

// Time is as written or is refused. An event starts with an epoch. An endpoint's outage then
// lasts as long as was written. Other events, slots and the rows of tables last whole epochs, which may
// change a length by 5%.
namespace skein {

struct Reading;

// An event that still has its times as written, and the table that they came from.
struct WrittenEvent {
  Section* section = nullptr;
  Event* event = nullptr;
  bool is_settled = false;  // A run has made it, so it stands whatever lies beside it.
};

// Chooses time.epoch if the scenario sets none, or else refuses one that does not fit. Then gives the events
// and the slots the times that will hold, in the resolved scenario too. Without Rule::kTimesAsWritten it only
// warns.
void hold_times(Reading& reading, std::span<const WrittenEvent> events);

// The same for a change to a run, whose epoch is fixed. Without `has_length`, only its end was given.
void hold_times_in_run(const Scenario& scenario, const WrittenEvent& change, bool has_length);

// Rounding cannot matter to events that begin and end further apart than this.
Nanos rounding_reach(Nanos epoch);
// Refuses a change that rounding would merge with one of the `others` on its subject, or part from it. All
// have their times as written.
void check_beside(const Scenario& scenario, const WrittenEvent& change, std::vector<Event>& others);

// Gives an event these times, in the resolved scenario too.
void move_event(const WrittenEvent& written, RunTime at, RunTime until);

}  // namespace skein
