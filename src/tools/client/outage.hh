#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/scheduler.hh"
#include "tools/client/host_directory.hh"

namespace skein {

// Waits out a time in which no host of a cluster answers, as when the client has lost its network. For one
// thread at a time.
class OutageWait {
 public:
  static constexpr Nanos kUsualPatience = std::chrono::minutes{2};

  struct Outcome {
    std::vector<size_t> answering;  // The hosts' positions.
    bool was_cut_off = false;
  };
  struct Surroundings {
    std::function<std::vector<Reply>()> call_roll;
    std::function<void()> tell_of_wait = [] {};
    std::function<bool()> must_stop = [] { return false; };
  };

  OutageWait(Surroundings surroundings, Nanos patience, Scheduler& scheduler)
      : surroundings_(std::move(surroundings)), patience_(patience), scheduler_(scheduler) {}
  // It tells the user, and an interrupt ends the wait.
  OutageWait(const HostDirectory& directory, Nanos patience);

  // Returns once some host answers, or all are known to be off, or the patience is spent. After that last, it
  // never waits again.
  Outcome wait();

 private:
  const Surroundings surroundings_;
  const Nanos patience_;
  Scheduler& scheduler_;
  bool has_given_up_ = false;
};

}  // namespace skein
