#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "base/task.hh"
#include "dataplane/exchange/engine_setup.hh"
#include "dataplane/exchange/watermarks.hh"
#include "model/timeline/timeline.hh"
#include "record/waits.hh"

namespace skein {

// Finds whom a host waits for, by looking a few times a millisecond at what holds back its hindmost worker.
class WaitMeter final : public Task {
 public:
  // How long each of the scheduler's threads has had work so far.
  using BusyTimes = std::function<std::vector<Nanos>()>;

  WaitMeter(const EngineSetup& setup, const Watermarks& watermarks, Timeline& timeline, BusyTimes busy_times);

  // Closes the present second, once no thread takes turns.
  void finish();
  // Any thread. The seconds that have been closed since the last call.
  std::vector<Waits> take();

 private:
  bool is_called(RunTime now) const noexcept override;
  RunTime turn(RunTime now) override;
  Nanos& cause_of_wait(RunTime progress);
  void close(RunTime time);

  const EngineSetup& setup_;
  const Watermarks& watermarks_;
  EpochCursor cursor_;
  const BusyTimes busy_times_;
  std::vector<Nanos> busy_before_;
  std::atomic<std::chrono::steady_clock::time_point> last_look_{};
  RunTime closed_until_{};
  Waits present_;

  std::mutex mutex_;
  std::vector<Waits> closed_;
};

}  // namespace skein
