#pragma once

#include <cstdint>
#include <optional>
#include <set>

#include "apps/sandbox/channel.hh"

namespace skein {

// Copies what commands write to pipes into files. A command that held the file itself would empty it by
// opening /dev/stdout. The copying is done by a process of its own, which outlasts the host, so that output
// is kept up to the moment at which the host dies, and whose descriptors for each command add to nobody's.
//
// That process also makes a pipe blocking again, soon after a request that BlockingOutput could not see.
//
// This is init's end of the channel to that process.
class OutputRelay {
 public:
  explicit OutputRelay(Channel& to_relay) : channel_(to_relay) {}

  void keep_to(const Cores& cores);
  // Returns the end of a pipe that leads to `file`. Not after finish().
  FileDescriptor open(uint64_t launch, int descriptor, const FileDescriptor& file);
  // Has what the pipes hold written, and stops. Returns what the files lack.
  Harms finish();

 private:
  Channel& channel_;
  std::set<uint64_t> launches_;
  std::optional<Harms> harms_;  // Once it has finished.
};

// What that process does. It ends after finish(), or when init has gone.
[[noreturn]] void relay_output(Channel from_init);

}  // namespace skein
