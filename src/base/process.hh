#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.hh"

namespace skein {

std::vector<std::string> own_environment();
std::filesystem::path own_program();

struct PipeEnds {
  FileDescriptor read, write;
};
PipeEnds make_pipe();

struct SpawnOptions {
  int in = -1, out = -1, err = -1;                      // -1 leaves the stream as this process has it.
  bool own_session = false;                             // Out of reach of the terminal's Ctrl-C and hang-up.
  bool keep_signal_mask = false;                        // Otherwise it starts with no signal blocked.
  std::string program;                                  // If it is not the command's first word.
  int third = -1;                                       // Its descriptor 3, if it is to have one.
  bool default_signals = false;                         // Otherwise it ignores those that this process does.
  std::optional<std::vector<std::string>> environment;  // In place of this process's.
};

// Searches PATH for the program.
pid_t spawn(const std::vector<std::string>& command, const SpawnOptions& options);
// Both give a child's status as a shell does.
int wait_for_child(pid_t child);
std::optional<int> poll_child(pid_t child);
// Whether it was sent SIGKILL, and is not yet gone.
bool is_killed(pid_t process);

}  // namespace skein
