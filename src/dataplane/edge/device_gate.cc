#include "dataplane/edge/device_gate.hh"

#include <algorithm>

#include "dataplane/access/addresses.hh"

namespace skein {

void DeviceGate::look_at_members() {
  has_nat_ = sandbox_.has_nat(station_);
  bridge_ = sandbox_.has_lan(station_) ? sandbox_.bridge_of(station_) : InterfaceState{.is_up = true};
  fits_all_ = bridge_.is_up ? SIZE_MAX : 0;
  for (size_t device = 0; device < sandbox_.count_devices(station_); ++device)
    fits_all_ = std::min<size_t>(fits_all_, sandbox_.interface_of_device(station_, device).mtu);
  fits_some_cable_ = cables_up_ = cables_down_ = 0;
  for (uint32_t cable = 0; cable < sandbox_.count_cable_places(station_); ++cable) {
    const auto far_end = sandbox_.interface_of_attached(station_, LanPlace::kFirstAttached + cable);
    if (!far_end) continue;
    ++(far_end->is_up ? cables_up_ : cables_down_);
    fits_all_ = std::min<size_t>(fits_all_, far_end->mtu);
    fits_some_cable_ = std::max<size_t>(fits_some_cable_, far_end->mtu);
  }
  // A NAT still has the connections of a machine that has left.
  most_cables_ = std::max(
      {most_cables_, cables_up_ + cables_down_, std::min(sandbox_.count_cable_places(station_), 1U)});
  if (cables_up_ < most_cables_) fits_all_ = 0;
  is_renumbered4_ = has_any_lost_its_address(IpVersion::k4);
  is_renumbered6_ = has_any_lost_its_address(IpVersion::k6);
  if (fits_all_ >= kMtu && !is_renumbered4_ && !is_renumbered6_) first_fragments_.clear();
  found_until_ = RunTime::min();
}

bool DeviceGate::has_any_lost_its_address(IpVersion version) const {
  for (LanPlace place{sandbox_.endpoint_of(station_), LanPlace::kFirstDevice}; is_device(place.number);
       ++place.number) {
    if (!device_holds(place.number, address_on_lan(place, version))) return true;
  }
  return false;
}

// A machine behind a cable can leave with no news of it.
void DeviceGate::forget_old_answers(RunTime now) {
  constexpr Nanos kAskEvery = std::chrono::seconds{1};
  if (now < found_until_) return;
  found_until_ = now + kAskEvery;
  found_.reset();
  std::erase_if(searches_, [&](const auto& each) {
    each.second->look(now);
    return each.second->is_over();
  });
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

// A port of a program's own takes everything.
Detail DeviceGate::refusal_at(uint32_t place, size_t bytes) const {
  if (is_device(place))
    return refusal_by(sandbox_.interface_of_device(station_, place - LanPlace::kFirstDevice), bytes);
  const std::optional<InterfaceState> far_end = sandbox_.interface_of_attached(station_, place);
  return far_end ? refusal_by(*far_end, bytes) : Detail::kNone;
}

bool DeviceGate::device_holds(uint32_t place, const IpAddress& address) const {
  return route_to(sandbox_, station_, place - LanPlace::kFirstDevice, address).kind == RouteTaken::kOwn;
}

// Whether the member that last answered for the address would not do so now. A device may also answer for one
// that is not its own, as a proxy or a bridge does, so its answer to a recent search stands.
bool DeviceGate::is_outdated(uint32_t place, const Receiver& receiver) const {
  return refusal_at(place, 0) != Detail::kNone ||
         (is_device(place) && !searches_.contains(receiver.key()) && !device_holds(place, receiver.address));
}

DeviceGate::Verdict DeviceGate::judge_by_receiver(std::string_view packet, RunTime now) {
  forget_old_answers(now);
  const std::optional<IpSummary> ip = summarise(packet);
  if (!ip) return {};
  const bool names_device = is_for_lan(packet);
  const IpAddress address = names_device ? ip->destination : receiver_behind_nat(*ip, packet);
  const std::optional<LanPlace> place = lan_place_at(address);
  if (!place) return {};
  // The endpoint cuts or answers what is too long for its own side of the LAN.
  const size_t bytes = packet.size() <= bridge_.mtu ? packet.size() : ip->may_be_cut ? bridge_.mtu : 0;
  Verdict verdict = judge_by_route({address, place->number}, bytes, now);
  if (verdict.refusal == Detail::kNone && !verdict.search) return {};
  return names_device && has_socket_at_destination(sandbox_, station_, *ip) ? Verdict{} : verdict;
}

DeviceGate::Verdict DeviceGate::judge_by_route(const Receiver& receiver, size_t bytes, RunTime now) {
  if (found_[receiver.key()]) return {};
  const RouteTaken route = route_to(sandbox_, station_, {}, receiver.address);
  if (route.kind == RouteTaken::kNone && !bridge_.is_up) return {Detail::kEth0Down};
  const std::optional<LanPlace> next = lan_place_at(route.next_hop);
  if (route.kind != RouteTaken::kOwn && next)
    return judge_by_neighbours({route.next_hop, next->number}, bytes, now);
  found_.set(receiver.key());
  return {};
}

DeviceGate::Verdict DeviceGate::judge_by_neighbours(const Receiver& receiver, size_t bytes, RunTime now) {
  if (found_[receiver.key()]) return {};
  Neighbour entry = neighbour_on_lan(sandbox_, station_, receiver.address);
  if (const auto open = searches_.find(receiver.key()); open != searches_.end())
    open->second->hear(entry, now);
  if (entry.state == Neighbour::kAnswered) {
    const int port = port_of_neighbour(sandbox_, station_, entry);
    const uint32_t place = port == 0 ? receiver.number : sandbox_.place_at_port(station_, port);
    if (entry.is_fixed || (port != 0 && !is_outdated(place, receiver))) {
      found_[receiver.key()] = refusal_at(place, kMtu) == Detail::kNone;
      return {refusal_at(place, bytes)};
    }
    doubt_neighbour(sandbox_, station_, receiver.address, entry);
    entry = {};
  }
  return judge_unfound(receiver, entry, bytes, now);
}

// An attached machine cannot be asked what addresses it has, so any may be behind a cable that is up.
DeviceGate::Verdict DeviceGate::judge_unfound(const Receiver& receiver, const Neighbour& entry, size_t bytes,
                                              RunTime now) {
  const bool is_owner_down = refusal_at(receiver.number, 0) != Detail::kNone;
  bool may_be_down = is_owner_down || cables_down_ > 0,
       may_be_up = cables_up_ > 0 && bytes <= fits_some_cable_;
  for (uint32_t place = LanPlace::kFirstDevice; fits_all_ < kMtu && is_device(place); ++place) {
    if (!device_holds(place, receiver.address)) continue;
    const Detail refusal = refusal_at(place, bytes);
    if (refusal == Detail::kEth0Mtu) return {refusal};
    (refusal == Detail::kNone ? may_be_up : may_be_down) = true;
  }
  if (is_owner_down && !may_be_up) return {Detail::kEth0Down};
  if (cables_up_ > 0 && !may_be_up) return {Detail::kEth0Mtu};

  std::shared_ptr<NeighbourSearch>& search = searches_[receiver.key()];
  if (!search || search->is_over()) {
    const Detail detail = may_be_down ? Detail::kEth0Down : Detail::kNoRoute;
    search = std::make_shared<NeighbourSearch>(sandbox_, station_, receiver.address, entry, detail, now);
  }
  return {search->refusal(), search};
}

}  // namespace skein
