#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <vector>

#include "base/host_set.hh"
#include "base/time.hh"

namespace skein {

// The spans in which the background lacks packets, because one host has lost another. A hole opens where the
// feed of either has got to, and lasts until the log has dealt with one of the two, and what was then in
// flight has landed. Each time given is one that the front has not passed. Any thread may call it.
class Holes {
 public:
  Holes() { mended_at_.fill(kNever); }

  // `front_at` is how far the front has got.
  void open(HostId host, HostId lost, RunTime time, RunTime front_at);
  // From `time` on that host's satellites are run by others, or are down for good.
  void mend(HostId host, RunTime time, RunTime front_at);

  // For a time that the front has reached. It takes no lock, and so joins holes that are under a lead apart.
  bool has(RunTime time) const { return time < until_.load() && time >= from_.load(); }

 private:
  struct Hole {
    HostId host{}, lost{};
    RunTime from{};
  };

  void publish(RunTime front_at);

  std::atomic<RunTime> from_{kNever}, until_{};
  std::mutex mutex_;
  std::vector<Hole> holes_;
  std::array<RunTime, kMaxHosts> mended_at_{};
};

}  // namespace skein
