#include "apps/sandbox/steering.hh"

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#ifndef FSOPEN_CLOEXEC  // Before glibc 2.36.
#include <linux/mount.h>
#endif

#include <array>
#include <thread>

#include "apps/sandbox/netlink.hh"
#include "base/errors.hh"
#include "base/files.hh"

namespace skein {
namespace {

constexpr const char* kDefaultSteering = "/proc/sys/net/core/rps_default_mask";  // From Linux 6.3.

template <typename Step>
bool succeeds(Step step) try {
  step();
  return true;
} catch (const std::runtime_error&) {
  return false;
}

// A sysfs shows the interfaces of whoever made it. This one is mounted nowhere.
void steer_as_root(const std::string& interface, unsigned core) {
  constexpr std::string_view kAttempt = "steer an interface";
  const FileDescriptor plan{static_cast<int>(syscall(SYS_fsopen, "sysfs", FSOPEN_CLOEXEC)), kAttempt};
  check_call(syscall(SYS_fsconfig, plan.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0), kAttempt);
  const FileDescriptor sysfs{static_cast<int>(syscall(SYS_fsmount, plan.get(), FSMOUNT_CLOEXEC, 0)),
                             kAttempt};
  write_file(fmt::format("/proc/self/fd/{}/class/net/{}/queues/rx-0/rps_cpus", sysfs.get(), interface),
             mask_of(core));
}

// It sends a datagram that is too long for the other end, in a namespace that ends with the calling thread.
bool is_drop_reported() {
  constexpr std::string_view kAttempt = "try a veth";
  constexpr int kOn = 1;
  constexpr const char* kSender = "sender";
  check_call(unshare(CLONE_NEWNET), kAttempt);
  const FileDescriptor network{open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC), kAttempt};
  Netlink netlink;
  netlink.add_veth("receiver", kFirstHubInterface, kSender, network.get(), ETH_DATA_LEN, kHubHardwareAddress);
  netlink.set_mtu(kFirstHubInterface, kLeastIpv6Mtu);
  const auto interface = static_cast<int>(if_nametoindex(kSender));
  netlink.bring_up(interface);

  const FileDescriptor sender{socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), kAttempt};
  check_call(setsockopt(sender.get(), SOL_SOCKET, SO_BINDTOIFINDEX, &interface, sizeof interface), kAttempt);
  check_call(setsockopt(sender.get(), SOL_SOCKET, SO_BROADCAST, &kOn, sizeof kOn), kAttempt);
  check_call(setsockopt(sender.get(), SOL_IP, IP_RECVERR, &kOn, sizeof kOn), kAttempt);
  const sockaddr_in all{.sin_family = AF_INET, .sin_port = htons(9), .sin_addr = {INADDR_BROADCAST}};
  const std::array<char, 1400> bytes{};
  return sendto(sender.get(), bytes.data(), bytes.size(), 0, reinterpret_cast<const sockaddr*>(&all),
                sizeof all) < 0 &&
         errno == ENOBUFS;
}

}  // namespace

bool may_steer() { return geteuid() == 0 || std::filesystem::exists(kDefaultSteering); }

bool add_steered(const std::string& interface, unsigned core, const std::function<void()>& add) {
  const bool is_default = succeeds([&] { write_file(kDefaultSteering, mask_of(core)); });
  add();
  // A LAN or a tunnel would otherwise share that core's one queue, and drop what does not fit.
  if (is_default) write_file(kDefaultSteering, "0");
  return is_default || succeeds([&] { steer_as_root(interface, core); });
}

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

// Linux 6.6 does, and so do later releases of some older series.
bool kernel_reports_veth_drops() {
  static const bool reports = [] {
    bool is_reported = false;
    std::thread{[&] { succeeds([&] { is_reported = is_drop_reported(); }); }}.join();
    return is_reported;
  }();
  return reports;
}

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
