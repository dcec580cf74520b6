#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/file_descriptor.hh"

namespace skein {

// The host's count of the frames that one endpoint's LAN had no room for, in either direction. A device's
// veth drops a frame when its sender's core has a full backlog, and a cable when its plug is full. For one
// thread at a time.
class LanLosses {
 public:
  LanLosses() = default;
  // For one with devices: its open_interface_counts(), and a socket of its namespace that outlasts this.
  LanLosses(FileDescriptor counts, int socket) : counts_(std::move(counts)), routers_socket_(socket) {}

  // The next, by a netlink socket in its namespace that outlasts this, and the number of its interface there.
  // Returns the number of its port.
  int add_device(int probe, int interface);
  // Call it after the last. A port drops the bridge's multicast until it is ready, and that is no loss.
  void begin();
  // The eventfd that cables add their losses to.
  int counter_for_cables();

  // So far. `interfaces_version` is that of InterfaceNews.
  uint64_t count(uint64_t interfaces_version);
  // Whether some cable has not said that it has passed on its last frame.
  bool has_unemptied_cable();

 private:
  struct Device {
    int probe = -1, interface = 0, port = 0;
    // As of the last look.
    uint64_t ports_drops = 0, veths_drops = 0;
    std::optional<uint32_t> carrier_changes;  // Nothing if it was not ready for frames of full size.
  };

  void hear_cables();
  // Returns what their veths have lost since the last look.
  uint64_t look_at_devices(bool has_news);

  FileDescriptor counts_, cables_;
  int routers_socket_ = -1;
  std::map<std::string, Device> devices_;  // By their ports.
  uint64_t count_ = 0, version_ = 0, unemptied_cables_ = 0;
};

}  // namespace skein
