#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "tools/client/host_directory.hh"
#include "tools/client/other_sides.hh"

namespace skein {

// The ids of the runs that these hosts are starting or running, in order.
std::vector<std::string> runs_among(const std::vector<Reply>& replies);
// Throws InputError if there are several: a command must not guess which one the user means.
void refuse_several(const std::vector<std::string>& runs);

// Follows a run through one host, and moves to another when that one dies, stalls, leaves the run or is down.
// For one thread at a time.
class Watcher {
 public:
  // With no `run`, it follows the only one, and poll() throws InputError if there are several.
  explicit Watcher(HostDirectory directory, std::string run = {})
      : directory_(std::move(directory)), run_(std::move(run)) {}

  // Nothing once every host that answers is done with the run. Throws Unreachable if none answers.
  // Status::summary is summary.json so far, with `name`, `time_ns` and each host's `state`.
  // If some hosts have finished the run, and others are silent, it calls `on_wait` and then waits for those.
  std::optional<Status> poll(const std::function<void()>& on_wait = {});
  // Asks the last poll's host, which passes it on. It takes no new thread, here or there.
  void ask_to_stop();
  // The running scenario. Needs a poll that found a run.
  ScenarioBundle bundle();

  const HostDirectory& directory() const { return directory_; }
  // The run's, once a poll has found it under way.
  HostTimeout timeout() const { return timeout_; }
  // The host that gave the last status.
  size_t host() const { return host_; }
  // A connection to that host. It is the last poll's, which saves the host a handshake.
  std::unique_ptr<ControlChannel> take_channel() {
    return channel_ ? std::move(channel_) : directory_.connect(host_);
  }
  // The hosts of the run whose words that one was given for it.
  HostSet passed_on() const { return passed_on_; }
  // What all the hosts said, when they were last asked.
  const std::vector<Reply>& replies() const { return replies_; }

 private:
  std::optional<Status> ask_present_host(Nanos patience);
  std::optional<size_t> better_host(const Status& status);
  Status ask_with_other_sides(Nanos patience);
  Status ask_status(Nanos patience);
  std::optional<Status> survey(const std::function<void()>& on_wait);
  std::optional<Status> choose_host(Nanos patience);
  bool is_ours(const Status& status) const {
    return !status.is_idle() && (run_.empty() || status.run == run_);
  }

  HostDirectory directory_;
  std::string run_;
  HostTimeout timeout_;
  std::vector<Reply> replies_;
  size_t host_ = 0;
  std::vector<std::string> out_of_reach_;  // Of that host, when it was last compared with the others.
  std::unique_ptr<ControlChannel> channel_;
  OtherSides others_;
  HostSet passed_on_ = 0;
  std::vector<Counts> counted_;  // In the last status that it gave, so that no later one has less.
};

}  // namespace skein
