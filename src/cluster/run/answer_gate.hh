#pragma once

#include <deque>

#include "cluster/protocol/protocol.hh"
#include "model/scenario/changes.hh"
#include "model/timeline/timeline.hh"
#include "record/part_file.hh"

namespace skein {

// A replay has the answers of its run, unless its load is another. A run that is given a table of packets has
// none.
inline bool starts_controller(const RunPlan& plan, const Scenario& scenario) {
  return scenario.control.has_controller() &&
         (!plan.replay || plan.replay->run.empty() || plan.replay->balances_afresh);
}

// Gives the timeline the controller's answers: those of the agreed log, or in a replay those of its run. Each
// has a fixed time. Offline the packets wait where it is to become known, until it has come. For the run's
// thread.
class AnswerGate {
 public:
  // From which the timeline must be held as it is made, if at all.
  static std::optional<uint64_t> first_hold(const RunPlan& plan, const Network& network);

  AnswerGate(const RunPlan& plan, const Network& network, Timeline& timeline);

  // When the next answer holds, or kNever if there will be none.
  RunTime awaited() const { return awaited_; }
  // When those that were late would have held.
  const std::vector<RunTime>& late() const { return late_; }
  // How many of them came before a view that has been answered, and so were listed by then.
  size_t late_listed() const { return late_listed_; }
  // The links that the answers so far have ordered. A replay keeps none.
  const StandingOrders& ordered() const { return ordered_; }

  // During a hold, for a decision whose changes hold from `epoch`. Returns what the log is to have.
  std::optional<LoggedAnswer> take(LoggedAnswer answer, uint64_t epoch, const ChangeReader& changes);
  // In a replay, takes the next answer if the run has come near it, and returns it.
  std::optional<LoggedAnswer> take_recorded(RunTime progress);
  // From now on it awaits none.
  void open() { await(kNever); }

 private:
  void await(RunTime time) { await(time, time - lead_); }
  void await(RunTime time, RunTime known);
  void await_recorded();
  void steer(const LoggedAnswer& answer);

  const Network& network_;
  Timeline& timeline_;
  const bool is_offline_;
  const Nanos lead_;
  RunTime awaited_ = kNever, known_from_ = kNever;
  std::vector<RunTime> late_;
  size_t late_listed_ = 0;
  StandingOrders ordered_;

  std::optional<PartFile> recording_;
  BlockDecoder decoder_;
  uint64_t offset_ = 0;
  std::deque<LoggedAnswer> recorded_;
};

}  // namespace skein
