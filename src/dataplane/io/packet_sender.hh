#pragma once

#include <chrono>
#include <optional>

#include "apps/sandbox/spec.hh"
#include "base/file_descriptor.hh"
#include "base/time.hh"
#include "dataplane/io/segment_run.hh"

namespace skein {

// A packet socket in the sandbox's hub that only sends. A send runs the station's network stack, unless the
// station has a core for that: see StationSpec.
class PacketSender {
 public:
  // The least that the kernel adds to a send's bytes while it holds them: an sk_buff and its shared part.
  static constexpr size_t kLeastOverhead = 512;

  explicit PacketSender(FileDescriptor socket);

  // For time_to_veth(). It adds about 1 us to a send.
  void stamp_sends();

  // False if the kernel has no room, because stations have not kept up, or if the station's interface is
  // down.
  bool send(uint32_t station, const HardwareAddress& address, SegmentRun& run) const noexcept;
  // The same for a whole Ethernet frame.
  bool send_frame(uint32_t station, std::string_view frame) const noexcept;
  // How long after `began` the veth took the last send, by the kernel's own stamp. Call it after each
  // that succeeds. Nothing if the system clock has been set back, or refused sends left no room for the
  // stamp.
  std::optional<Nanos> time_to_veth(std::chrono::system_clock::time_point began) const noexcept;
  // What the kernel holds for sends that no station's network stack has taken yet.
  size_t bytes_waiting() const noexcept;

 private:
  FileDescriptor socket_;
};

}  // namespace skein
