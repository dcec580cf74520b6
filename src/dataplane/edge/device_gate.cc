#include "dataplane/edge/device_gate.hh"

#include <linux/if_ether.h>

#include <algorithm>

#include "dataplane/access/addresses.hh"
#include "dataplane/edge/router_questions.hh"

namespace skein {

void DeviceGate::look_at_devices() {
  fits_all_ = SIZE_MAX;
  for (size_t device = 0; device < sandbox_.count_devices(station_); ++device)
    fits_all_ = std::min<size_t>(fits_all_, sandbox_.interface_of_device(station_, device).mtu);
  for (uint32_t cable = 0; cable < sandbox_.count_cable_places(station_); ++cable) {
    if (sandbox_.is_attached_down(station_, LanPlace::kFirstAttached + cable)) fits_all_ = 0;
  }
  if (fits_all_ >= ETH_DATA_LEN) first_fragments_.clear();
}

// The NAT joins fragments, so all go where the first does. One that comes before it waits in the endpoint.
IpAddress DeviceGate::receiver_behind_nat(const IpSummary& ip, std::string_view packet) {
  constexpr size_t kMostRemembered = 256;
  if (ip.is_fragment && !ip.may_be_answered) {
    const auto first =
        std::find_if(first_fragments_.rbegin(), first_fragments_.rend(), [&](const FirstFragment& each) {
          return each.datagram_id == ip.datagram_id && each.source == ip.source;
        });
    return first == first_fragments_.rend() ? ip.destination : first->receiver;
  }
  const IpAddress receiver = destination_after_nat(sandbox_, station_, ip, packet);
  if (ip.is_fragment) first_fragments_.push_back({ip.datagram_id, ip.source, receiver});
  if (first_fragments_.size() > kMostRemembered) first_fragments_.erase(first_fragments_.begin());
  return receiver;
}

// The member that has taken over that place's address, or else the place itself. An attached machine cannot
// be asked, so the router is left to look for one that may have moved to another cable.
uint32_t DeviceGate::successor_of(uint32_t place, const IpAddress& address) const {
  if (holds_address(sandbox_, station_, {}, address)) return LanPlace::kRouter;
  for (uint32_t device = 0; device < sandbox_.count_devices(station_); ++device) {
    const uint32_t other = LanPlace::kFirstDevice + device;
    if (other == place || !holds_address(sandbox_, station_, device, address)) continue;
    const InterfaceState heir = sandbox_.interface_of_device(station_, device);
    if (!heir.is_up) continue;
    doubt_neighbour_unless(sandbox_, station_, address, heir.hardware_address);
    return other;
  }
  const uint32_t cables = sandbox_.count_cable_places(station_);
  const int port = cables == 0 ? 0 : port_that_answers(sandbox_, station_, address);
  for (uint32_t other = LanPlace::kFirstAttached; other < LanPlace::kFirstAttached + cables; ++other) {
    if (LanPlace{.number = other}.cables_port() == port) return other;
  }
  return port == 0 && cables > 1 && place >= LanPlace::kFirstAttached ? LanPlace::kRouter : place;
}

Detail DeviceGate::refusal_at(uint32_t place, size_t bytes) const {
  if (const uint32_t device = place - LanPlace::kFirstDevice; device < sandbox_.count_devices(station_))
    return refusal_by(sandbox_.interface_of_device(station_, device), bytes);
  return sandbox_.is_attached_down(station_, place) ? Detail::kEth0Down : Detail::kNone;
}

Detail DeviceGate::refusal_by_receiver(std::string_view packet) {
  const std::optional<IpSummary> ip = summarise(packet);
  if (!ip) return Detail::kNone;
  const bool names_device = is_for_lan(packet);
  const IpAddress receiver = names_device ? ip->destination : receiver_behind_nat(*ip, packet);
  const std::optional<LanPlace> place = lan_place_at(receiver);
  if (!place || refusal_at(place->number, packet.size()) == Detail::kNone) return Detail::kNone;
  const Detail refusal = refusal_at(successor_of(place->number, receiver), packet.size());
  if (refusal == Detail::kNone) return refusal;
  // The endpoint cuts or answers what is too long for its own side of the LAN.
  if (refusal == Detail::kEth0Mtu && packet.size() > sandbox_.bridge_of(station_).mtu) return Detail::kNone;
  return names_device && has_socket_at_destination(sandbox_, station_, *ip) ? Detail::kNone : refusal;
}

}  // namespace skein
