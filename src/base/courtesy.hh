#pragma once

#include <csignal>
#include <ctime>
#include <optional>

namespace skein {

// While one exists, its thread offers its core to others every 0.25 ms. It is for work of milliseconds, on a
// core that may be shared with a thread that keeps time. Linux can leave that one waiting until its next
// tick, even beside an idle core: see journal/demo-on-two-cores.md.
//
// The offers stop once one is taken for long, so the work is not starved on a busy machine. They come from a
// signal, so the work must not sleep or poll.
class Courtesy {
 public:
  Courtesy();
  Courtesy(const Courtesy&) = delete;
  ~Courtesy();

 private:
  std::optional<timer_t> timer_;  // None if the kernel refuses, which costs only lateness.
  sigset_t blocked_before_{};
};

}  // namespace skein
