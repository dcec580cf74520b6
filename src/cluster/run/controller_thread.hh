#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "apps/launcher/controller_program.hh"
#include "base/cores.hh"
#include "record/recorder.hh"

namespace skein {

// Runs the scenario's controller, a view at a time, so that the run's thread never waits for it. It records
// how the controller ended.
class ControllerThread {
 public:
  // `wake` is called when there is something to take.
  ControllerThread(ControllerSetup setup, const Cores& cores, Recorder& recorder, std::function<void()> wake);

  // The view's loads need not be added up yet. The last answer must have been taken.
  void ask(NetworkView view);
  // The answer to that, if it has come.
  std::optional<LoggedAnswer> take();

  void stop() { thread_.request_stop(); }
  bool has_ended() const { return has_ended_; }

 private:
  void run(const std::stop_token& stop);
  void serve(Controller& controller, const std::stop_token& stop);
  void give(LoggedAnswer answer);

  const ControllerSetup setup_;
  Recorder& recorder_;
  const std::function<void()> wake_;
  uint64_t bytes_ = 0;
  std::atomic<bool> has_ended_{false};

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::optional<NetworkView> view_;
  std::optional<LoggedAnswer> answer_;
  std::jthread thread_;
};

}  // namespace skein
