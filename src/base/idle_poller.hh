#pragma once

#include <sys/types.h>

#include <string_view>

#include "base/cores.hh"

namespace skein {

// Keeps some cores of a virtual machine from halting. A hypervisor gives a halted core's processor to another
// guest, and can take milliseconds to return it: see journal/cores-that-halt.md.
//
// It is a process that polls on each of them, in a session of its own and at the least priority, so that any
// other work takes a core from it at once.
class IdlePoller {
 public:
  static constexpr std::string_view kName = "skein-idle";

  // Only where a hypervisor has taken time from them, and polling would use up no quota of time or threads.
  static bool would_help(const Cores& cores);

  // If it cannot be started, that costs only lateness, which is counted.
  explicit IdlePoller(const Cores& cores);
  IdlePoller(const IdlePoller&) = delete;
  ~IdlePoller();

 private:
  pid_t process_ = 0;
};

// It is this program again, with a hidden first argument. Returns only if that is absent.
void become_idle_poller_if_asked(int argc, char** argv);

}  // namespace skein
