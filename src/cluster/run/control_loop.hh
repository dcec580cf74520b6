#pragma once

#include <map>

#include "base/run_clock.hh"
#include "cluster/run/answer_gate.hh"
#include "cluster/run/controller_thread.hh"
#include "cluster/run/run_ports.hh"

namespace skein {

// Puts the controller's views together from every host's loads. Every host does, so any can start the
// controller anew. The first that the log has up asks it, and proposes one entry for each view. For the run's
// thread.
class ControlLoop {
 public:
  struct Parts {
    ControllerSetup controller;
    HostId self{};
    const RunClock* clock = nullptr;  // Null offline, where no answer is late.
    Timeline& timeline;
    const AnswerGate& gate;
    Cores cores;
    Recorder& recorder;
    std::function<void()> wake;
  };

  explicit ControlLoop(Parts parts);

  // Before the run, so that a program's start-up does not make its first answer late.
  void ask_ahead();
  // Whether the controller has yet to answer its last view. An answer that has come is kept for step().
  bool awaits_answer();
  void hear(HostId from, const LoadReport& report);
  // What this host is to propose, if anything.
  std::optional<LoggedAnswer> step(HostSet up, HostSet lost);

  void stop();
  bool has_ended() const { return !thread_ || thread_->has_ended(); }

 private:
  struct OpenView {
    NetworkView view;
    HostSet heard = 0;
  };

  void follow_epochs();
  void ask(OpenView& open);

  const Parts my_;
  const ControlSettings& settings_;
  std::optional<EpochCursor> cursor_;  // Until it stops.
  RunTime next_view_{};                // The first that lacks its epoch.
  std::map<RunTime, OpenView> views_;
  std::optional<ControllerThread> thread_;
  bool is_asking_ = false;
  std::optional<LoggedAnswer> answer_;
  RunTime proposed_{};
  size_t late_told_ = 0;
};

}  // namespace skein
