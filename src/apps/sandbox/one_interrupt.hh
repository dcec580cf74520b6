#pragma once

#include <sys/types.h>

#include <functional>
#include <set>

#include "base/time.hh"

namespace skein {

// Calls `send`, which sends SIGINT to `targets`, so that each gets it once though a wrapper such as tini or
// `timeout` passes its own on. Nothing shows which programs do that, but two signals that wait are one. So a
// target below another is held still until those above it have gone back to sleep, or `longest` has passed.
//
// It is held with ptrace, since its parent would see a SIGSTOP. One that cannot be traced is not held.
void interrupt_once(const std::set<pid_t>& targets, Nanos longest, const std::function<void()>& send);

// A thread may come to a halt only after its hold is over. Whoever gets that `status` from waitpid calls
// this.
void let_go(pid_t thread, int status);

}  // namespace skein
