#pragma once

#include <atomic>
#include <cstdint>

#include "base/file_descriptor.hh"

namespace skein {

// A netlink socket that hears of changes to the interfaces of the calling thread's namespace.
FileDescriptor listen_for_own_link_changes();
// The same for any station's, and for their addresses, routes and routing rules. Call it in the hub.
FileDescriptor listen_for_link_changes();
// The same for only these RTMGRP_ groups.
FileDescriptor listen_to_stations(uint32_t groups);

// Tells whether what was learned of the stations' interfaces still holds. The kernel posts a change before
// the call that makes it returns, and whoever asks reads the socket itself, so this is never behind the
// program that made the change.
class InterfaceNews {
 public:
  // From listen_for_link_changes().
  explicit InterfaceNews(FileDescriptor socket) : socket_(std::move(socket)) {}

  // Any thread, and none waits for another. If two calls give the same, no change was completed between them.
  // It costs one system call.
  uint64_t version() noexcept;

 private:
  FileDescriptor socket_;
  std::atomic<uint64_t> version_{0};
  std::atomic<unsigned> readers_{0};  // Those that may have taken news which `version_` does not yet show.
};

}  // namespace skein
