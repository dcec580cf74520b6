#pragma once

#include "apps/sandbox/sandbox.hh"
#include "base/fate.hh"
#include "dataplane/packet/ip_packet.hh"

namespace skein {

// Refuses the packets that an endpoint would only pass on to a device, or an attached machine, whose
// interface cannot take them. While every device can take a packet, it costs two comparisons. For one thread
// at a time.
class DeviceGate {
 public:
  // `station` is that of the endpoint's first link.
  DeviceGate(const Sandbox& sandbox, uint32_t station) : sandbox_(sandbox), station_(station) {}

  Detail refusal_of(std::string_view packet, uint64_t interfaces_version) {
    if (std::exchange(asked_in_, interfaces_version) != interfaces_version) look_at_devices();
    return packet.size() <= fits_all_ ? Detail::kNone : refusal_by_receiver(packet);
  }

 private:
  struct FirstFragment {
    uint32_t datagram_id = 0;
    IpAddress source, receiver;
  };

  void look_at_devices();
  IpAddress receiver_behind_nat(const IpSummary& ip, std::string_view packet);
  uint32_t successor_of(uint32_t place, const IpAddress& address) const;
  Detail refusal_at(uint32_t place, size_t bytes) const;
  Detail refusal_by_receiver(std::string_view packet);

  const Sandbox& sandbox_;
  const uint32_t station_;
  std::optional<uint64_t> asked_in_;
  size_t fits_all_ = 0;                         // Bytes.
  std::vector<FirstFragment> first_fragments_;  // The oldest first.
};

inline Detail refusal_by(const InterfaceState& interface, size_t bytes) {
  if (!interface.is_up) return Detail::kEth0Down;
  return bytes > interface.mtu ? Detail::kEth0Mtu : Detail::kNone;
}

}  // namespace skein
