#include "apps/sandbox/lan_losses.hh"

#include <linux/if_ether.h>
#include <net/if.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>

#include "apps/sandbox/cable.hh"
#include "apps/sandbox/interface_counts.hh"
#include "apps/sandbox/lan.hh"

namespace skein {
namespace {

int number_of_interface(int socket, const std::string& interface) {
  ifreq request{};
  interface.copy(request.ifr_name, IFNAMSIZ - 1);
  check_call(ioctl(socket, SIOCGIFINDEX, &request), "find a LAN's port");
  return request.ifr_ifindex;
}

bool carries_any_frame(const InterfaceReport& end) {
  return end.has_carrier && end.is_ready && end.mtu == ETH_DATA_LEN;
}

}  // namespace

int LanLosses::add_device(int probe, int interface) {
  const LanPlace place{.number = LanPlace::kFirstDevice + static_cast<uint32_t>(devices_.size())};
  const int port = number_of_interface(routers_socket_, place.port());
  devices_[place.port()] = {.probe = probe, .interface = interface, .port = port};
  return port;
}

void LanLosses::begin() { look_at_devices(true); }

int LanLosses::counter_for_cables() {
  if (!cables_) cables_ = {eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "count a cable's losses"};
  return cables_.get();
}

void LanLosses::hear_cables() {
  eventfd_t news = 0;
  if (!cables_ || eventfd_read(cables_.get(), &news) < 0) return;
  count_ += news % kCableLaid;
  unemptied_cables_ += news % kCableEmptied / kCableLaid;
  unemptied_cables_ -= news / kCableEmptied;
}

bool LanLosses::has_unemptied_cable() {
  hear_cables();
  return unemptied_cables_ > 0;
}

uint64_t LanLosses::count(uint64_t interfaces_version) {
  hear_cables();
  if (counts_) count_ += look_at_devices(std::exchange(version_, interfaces_version) != interfaces_version);
  return count_;
}

// A port also counts what it receives for no protocol, which the device does not. Both ends count what is
// lost because a program has taken one down or changed its MTU, and that is the program's own doing. So drops
// count only between two reports that show the port ready, with no change of carrier.
uint64_t LanLosses::look_at_devices(bool has_news) {
  uint64_t lost = 0;
  for (const InterfaceCounts& port : read_interface_counts(counts_)) {
    const auto found = devices_.find(port.name);
    if (found == devices_.end()) continue;
    Device& device = found->second;
    const uint64_t ports_drops = port.dropped_in + port.dropped_out;
    if (std::exchange(device.ports_drops, ports_drops) == ports_drops && !has_news && device.carrier_changes)
      continue;
    const std::optional<InterfaceReport> near = report_on_interface(routers_socket_, device.port),
                                         far = report_on_interface(device.probe, device.interface);
    if (!near || !far) continue;
    const uint64_t drops = std::min(near->dropped_in, far->dropped_out) + near->dropped_out;
    const bool is_ready = carries_any_frame(*near) && carries_any_frame(*far);
    if (is_ready && device.carrier_changes == near->carrier_changes) lost += drops - device.veths_drops;
    device.veths_drops = drops;
    device.carrier_changes = is_ready ? std::optional{near->carrier_changes} : std::nullopt;
  }
  return lost;
}

}  // namespace skein
