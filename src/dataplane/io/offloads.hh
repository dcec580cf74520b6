#pragma once

#include <cstdint>
#include <span>

namespace skein {

// virtio_net_hdr, in the host's byte order: the work that a frame leaves to the network card. The kernel's
// own header file is not valid C++.
struct Offloads {
  static constexpr uint8_t kNeedsChecksum = 1, kTcp4 = 1, kTcp6 = 4, kUdp = 5, kWithEcn = 0x80;

  uint8_t flags = 0, segment_type = 0;
  uint16_t header_bytes = 0, segment_bytes = 0, checksum_start = 0, checksum_offset = 0;
};

// Does what a network card does for kNeedsChecksum. `frame` starts at its Ethernet header.
void finish_checksum(std::span<char> frame, const Offloads& offloads);

}  // namespace skein
