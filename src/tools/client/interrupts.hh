#pragma once

namespace skein {

// From now on the first SIGINT or SIGTERM is only noted. The same signal again, a second or more later, ends
// the process with `status`, wherever it is. One that comes sooner is taken for the same: `timeout` sends
// two. So is the other signal, with which a parent passes on the Ctrl-C that this process got too.
void catch_interrupts(int status);
bool was_interrupted();
// True once, after the first.
bool is_newly_interrupted();
// Those so far have been obeyed, so the next is a first again.
void forget_interrupts();

}  // namespace skein
