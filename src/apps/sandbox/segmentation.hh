#pragma once

namespace skein {

// Makes the kernel cut large sends into packets itself, and work out SCTP's CRC, before they leave an
// interface of the calling thread's network namespace. Other checksums stay offloaded, as UDP_SEGMENT needs
// before Linux 6.11. Throws std::system_error.
void turn_off_segmentation_offload(int interface);

}  // namespace skein
