#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

// What init knows of the processes in its sandbox, from /proc.
namespace skein {

// All but init.
std::vector<pid_t> other_process_ids();
std::vector<pid_t> threads_of(pid_t process);
std::vector<int> descriptors_of(pid_t process);
// Such as "pipe:[1234]", or nothing if it is no pipe or has a name.
std::string pipe_at(pid_t process, int descriptor);
// These give 0 if it has gone.
pid_t parent_of(pid_t process);
bool ignores_signal(pid_t process, int number);
bool blocks_signal(pid_t thread, int number);  // Not while it waits for it in sigwait.
char state_of(pid_t thread);                   // The letter that `ps` shows.

}  // namespace skein
