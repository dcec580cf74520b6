#include "dataplane/edge/device_gate.hh"

#include "dataplane/access/addresses.hh"
#include "dataplane/edge/router_questions.hh"

namespace skein {

void DeviceGate::look_at_devices() {
  fits_all_ = SIZE_MAX;
  for (size_t device = 0; device < sandbox_.count_devices(station_); ++device)
    fits_all_ = std::min<size_t>(fits_all_, sandbox_.interface_of_device(station_, device).mtu);
}

Detail DeviceGate::refusal_by_receiver(std::string_view packet) const {
  const std::optional<IpSummary> ip = summarise(packet);
  if (!ip) return Detail::kNone;
  const bool names_device = is_for_lan(packet);
  const std::optional<LanPlace> place =
      lan_place_at(names_device ? ip->destination : destination_after_nat(sandbox_, station_, *ip, packet));
  if (!place) return Detail::kNone;
  const uint32_t device = place->number - LanPlace::kFirstDevice;
  if (device >= sandbox_.count_devices(station_)) return Detail::kNone;
  const Detail refusal = refusal_by(sandbox_.interface_of_device(station_, device), packet.size());
  if (refusal == Detail::kNone) return refusal;
  // The endpoint cuts or answers what is too long for its own side of the LAN.
  if (refusal == Detail::kEth0Mtu && packet.size() > sandbox_.bridge_of(station_).mtu) return Detail::kNone;
  return names_device && has_socket_at_destination(sandbox_, station_, *ip) ? Detail::kNone : refusal;
}

}  // namespace skein
