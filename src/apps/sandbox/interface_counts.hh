#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/file_descriptor.hh"

namespace skein {

// Of frames, since the interface was made.
struct InterfaceCounts {
  std::string name;
  uint64_t received = 0, dropped_in = 0, dropped_out = 0;
};

// Those of the calling thread's network namespace. Any process may read them, and unlike a question over
// netlink, that waits for no lock of the machine's.
FileDescriptor open_interface_counts();
// Two reads of one file at once could tear a row.
std::vector<InterfaceCounts> read_interface_counts(const FileDescriptor& file);

}  // namespace skein
