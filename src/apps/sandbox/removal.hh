#pragma once

#include <chrono>
#include <vector>

#include "apps/sandbox/channel.hh"

namespace skein {

inline constexpr size_t kStationsRemovedAtOnce = 32;
// A closed TCP connection whose peer is silent keeps its station for minutes.
inline constexpr std::chrono::seconds kRemovalPatience{10};
// The body of a message to the helper whose file is a packet socket.
inline constexpr std::string_view kPacketSocket = "packet socket";

// The kernel removes all the network namespaces that have come free at one go. Meanwhile it holds a lock that
// any program on the machine may need, even to look up a name. For 400 stations that lasts half a second, or
// 8 s beside a run that has as many applications. So the helper keeps them open, and frees a few at a time.
//
// The last close of a packet socket waits for a grace period of the kernel's, some 20 ms, and each station
// has one. So the helper keeps those too, and closes them side by side. A host that dies is then gone at
// once.
class Removal {
 public:
  // Receives any socket in the hub, and then each station's namespace and the packet sockets, until init
  // has gone.
  explicit Removal(Channel& from_init);

  // Closes the sockets. If there are many stations, a new process does that and frees them, and then ends.
  void start();

 private:
  void free_in_turn();
  size_t veths_left(size_t first, size_t count) const;

  FileDescriptor in_hub_;
  std::vector<FileDescriptor> sockets_, networks_;
};

}  // namespace skein
