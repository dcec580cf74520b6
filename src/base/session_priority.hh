#pragma once

#include <optional>

namespace skein {

// With autogroups, Linux shares a core between sessions first, and a thread's nice value counts only within
// its own: see sched(7). This puts the process's session ahead of ordinary ones until it is destroyed, as far
// as the user may. A session that the process does not lead holds other programs, and is left alone.
class SessionPriority {
 public:
  SessionPriority();
  SessionPriority(const SessionPriority&) = delete;
  ~SessionPriority();

 private:
  std::optional<int> before_;
};

// For good, and only for a process that leads its session. False if the kernel has autogroups, and refuses.
bool put_session_last();

}  // namespace skein
