#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "cluster/run/core_affinity.hh"
#include "tools/client/host_directory.hh"
#include "tools/view/board.hh"

namespace skein {

// Keeps a board up to date with one run. Each host is asked from a thread of its own, so a stalled one delays
// nothing, and until it has told all, which may be after the run's end. Meanwhile this whole process stays
// off the cores on which the hosts move packets.
class RunFollower {
 public:
  RunFollower(Board& board, HostDirectory directory, std::string run);
  RunFollower(const RunFollower&) = delete;
  ~RunFollower();

  // Every host that answers is done with the run.
  bool has_ended() const { return ended_; }
  // No host answered when they were last asked.
  bool is_out_of_reach() const { return out_of_reach_; }

 private:
  void follow_summary(const std::stop_token& stop);
  void follow_host(const std::stop_token& stop, size_t host, LiveBookmark& bookmark);
  void load_sky();
  void stay_off(const Cores& cores);

  Board& board_;
  const HostDirectory directory_;
  const std::string run_;
  std::atomic<bool> ended_ = false, out_of_reach_ = false;

  std::mutex confining_;
  Cores free_cores_ = allowed_cores();
  std::optional<CoreAffinity> affinity_;
  std::vector<std::jthread> threads_;
};

}  // namespace skein
