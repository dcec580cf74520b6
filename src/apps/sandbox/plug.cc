#include "apps/sandbox/plug.hh"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <climits>

#include "apps/sandbox/interface_counts.hh"
#include "apps/sandbox/netlink.hh"

namespace skein {
namespace {

constexpr size_t kLongestTapFrame = 1 << 17;

void make_room_for_bursts(int tap) try {
  Netlink{}.set_queue_length(tap, Plug::kMostWaiting);
} catch (const std::runtime_error&) {
  return;  // A tap's owner may lack the right. More of a burst is then counted as lost.
}

}  // namespace

std::string Plug::name() const {
  std::array<char, IFNAMSIZ> name{};
  if (if_indextoname(static_cast<unsigned>(interface_), name.data()) == nullptr)
    throw_system_error("find an interface");
  return name.data();
}

// IFF_RUNNING follows the carrier only after a moment.
bool Plug::is_running() const {
  return Netlink{}.report_on(interface_).value_or(InterfaceReport{}).has_carrier;
}

uint32_t Plug::mtu() const {
  Netlink netlink;
  const uint32_t own = netlink.report_on(interface_).value_or(InterfaceReport{.mtu = UINT32_MAX}).mtu;
  return std::min(own, netlink.mtu_of_peer(interface_).value_or(own));
}

TapPlug::TapPlug(const std::string& tap, int number)
    : Plug({open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), "open /dev/net/tun"}),
      counts_(open_interface_counts()),
      frame_(kLongestTapFrame, '\0') {
  const std::string attempt = "open the tap " + tap;
  ifreq request{.ifr_ifru{.ifru_flags = IFF_TAP | IFF_NO_PI}};
  tap.copy(request.ifr_name, IFNAMSIZ - 1);
  if (number != 0) check_call(ioctl(file(), TUNSETIFINDEX, &number), attempt);
  check_call(ioctl(file(), TUNSETIFF, &request), attempt);
  check_call(ioctl(file(), TUNGETIFF, &request), attempt);
  is_own_ = (request.ifr_flags & IFF_PERSIST) == 0;
  interface_ = static_cast<int>(if_nametoindex(request.ifr_name));

  // A tap keeps these from its last user.
  const int no_limit = INT_MAX;
  const std::array<uint16_t, 2> no_filter{};  // A tun_filter's flags, and its count of addresses.
  check_call(ioctl(file(), TUNSETOFFLOAD, 0UL), attempt);
  check_call(ioctl(file(), TUNSETSNDBUF, &no_limit), attempt);
  check_call(ioctl(file(), TUNSETTXFILTER, no_filter.data()), attempt);

  make_room_for_bursts(interface_);
  if (is_own_) Netlink{}.remove_queue(interface_);
  counted_ = dropped();
}

bool TapPlug::take(const Sink& sink) {
  const ssize_t bytes = read(file(), frame_.data(), frame_.size());
  if (bytes < 0 && errno == EAGAIN) return false;
  sink({frame_.data(), static_cast<size_t>(check_call(bytes, "read a tap"))});
  return true;
}

uint64_t TapPlug::count_losses() {
  const uint64_t before = std::exchange(counted_, dropped());
  return counted_ - before;
}

uint64_t TapPlug::dropped() const {
  const std::string own = name();
  for (const InterfaceCounts& counts : read_interface_counts(counts_)) {
    if (counts.name == own) return counts.dropped_out;
  }
  return counted_;  // It has just been renamed.
}

bool TapPlug::put(std::string_view frame) { return write(file(), frame.data(), frame.size()) >= 0; }

}  // namespace skein
