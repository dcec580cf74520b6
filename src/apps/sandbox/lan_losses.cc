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

bool has_usual_mtu(int socket, const std::string& interface) {
  ifreq request{};
  interface.copy(request.ifr_name, IFNAMSIZ - 1);
  return ioctl(socket, SIOCGIFMTU, &request) == 0 && request.ifr_mtu == ETH_DATA_LEN;
}

}  // namespace

void LanLosses::add_device(FileDescriptor probe, int interface) {
  const LanPlace place{.number = LanPlace::kFirstDevice + static_cast<uint32_t>(devices_.size())};
  devices_[place.port()] = {.probe = std::move(probe), .interface = interface};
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
// lost because a program has taken one down or changed its MTU, and that is the program's own doing.
uint64_t LanLosses::look_at_devices(bool has_news) {
  uint64_t lost = 0;
  for (const InterfaceCounts& port : read_interface_counts(counts_)) {
    const auto found = devices_.find(port.name);
    if (found == devices_.end()) continue;
    Device& device = found->second;
    const uint64_t ports_drops = port.dropped_in + port.dropped_out;
    if (std::exchange(device.ports_drops, ports_drops) == ports_drops && !has_news) continue;
    const std::optional<InterfaceReport> far = report_on_interface(device.probe, device.interface);
    if (!far) continue;
    const uint64_t drops = std::min(port.dropped_in, far->dropped_out) + port.dropped_out;
    if (far->has_carrier && far->carrier_changes == device.carrier_changes && far->mtu == ETH_DATA_LEN &&
        has_usual_mtu(routers_socket_, port.name))
      lost += drops - device.veths_drops;
    device.veths_drops = drops;
    device.carrier_changes = far->carrier_changes;
  }
  return lost;
}

}  // namespace skein
