#include "apps/sandbox/steering.hh"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <sys/socket.h>
#include <sys/utsname.h>

#include <cstring>

#include "base/errors.hh"
#include "base/files.hh"

namespace skein {
namespace {

constexpr const char* kDefaultSteering = "/proc/sys/net/core/rps_default_mask";

}  // namespace

bool steer_new_interfaces(unsigned core) try {
  if (!kernel_reports_veth_drops()) return false;
  write_file(kDefaultSteering, mask_of(core));
  return true;
} catch (const std::system_error&) {
  return false;
}

void stop_steering_new_interfaces() { write_file(kDefaultSteering, "0"); }

// Nobody reads it, so its least buffer is soon full. The kernel then counts a frame without copying it.
FileDescriptor open_tap(int interface) {
  constexpr std::string_view kAttempt = "count an interface's frames";
  FileDescriptor tap{socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0), kAttempt};
  const int on = 1, no_bytes = 0;
  check_call(setsockopt(tap.get(), SOL_PACKET, PACKET_IGNORE_OUTGOING, &on, sizeof on), kAttempt);
  check_call(setsockopt(tap.get(), SOL_SOCKET, SO_RCVBUF, &no_bytes, sizeof no_bytes), kAttempt);
  const sockaddr_ll all{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL), .sll_ifindex = interface};
  check_call(bind(tap.get(), reinterpret_cast<const sockaddr*>(&all), sizeof all), kAttempt);
  return tap;
}

uint32_t frames_tapped(const FileDescriptor& tap) noexcept {
  tpacket_stats counts{};
  socklen_t size = sizeof counts;
  getsockopt(tap.get(), SOL_PACKET, PACKET_STATISTICS, &counts, &size);
  return counts.tp_packets;
}

// Some older series were given the fix too, but their numbers do not say so.
bool reports_veth_drops(const char* release) { return strverscmp(release, "6.6") >= 0; }

bool kernel_reports_veth_drops() { return reports_veth_drops(kernel_release().c_str()); }

std::string kernel_release() {
  utsname kernel{};
  check_call(uname(&kernel), "read the kernel's release");
  return kernel.release;
}

std::string mask_of(unsigned core) {
  constexpr unsigned kGroup = 32;
  std::string mask = fmt::format("{:x}", 1U << (core % kGroup));
  for (unsigned group = 0; group < core / kGroup; ++group) mask += ",00000000";
  return mask;
}

}  // namespace skein
