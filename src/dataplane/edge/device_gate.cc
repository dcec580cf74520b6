#include "dataplane/edge/device_gate.hh"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>

#include "dataplane/access/addresses.hh"

namespace skein {
namespace {

// There is no news of sockets, connections or a firewall, so only a burst shares an answer about those.
constexpr Nanos kBurst = std::chrono::milliseconds{1};

// It replaces a closed connection with the same ports, which the kernel may still track.
bool is_syn(const IpSummary& ip, std::string_view packet) {
  return ip.protocol == IPPROTO_TCP && !ip.is_fragment && packet.size() >= ip.payload_at + sizeof(tcphdr) &&
         (header_at<tcphdr>(packet, ip.payload_at).th_flags & (TH_SYN | TH_ACK)) == TH_SYN;
}

}  // namespace

void DeviceGate::look_at_members() {
  bridge_ = sandbox_.has_lan(station_) ? sandbox_.bridge_of(station_) : InterfaceState{.is_up = true};
  fits_all_ = bridge_.is_up ? SIZE_MAX : 0;
  for (size_t device = 0; device < sandbox_.count_devices(station_); ++device)
    fits_all_ = std::min<size_t>(fits_all_, sandbox_.interface_of_device(station_, device).mtu);
  fits_some_cable_ = cables_down_ = 0;
  for (uint32_t cable = 0; cable < sandbox_.count_cable_places(station_); ++cable) {
    const auto far_end = sandbox_.interface_of_attached(station_, LanPlace::kFirstAttached + cable);
    if (!far_end) continue;
    if (!far_end->is_up) ++cables_down_;
    fits_all_ = std::min<size_t>(fits_all_, far_end->mtu);
    fits_some_cable_ = std::max<size_t>(fits_some_cable_, far_end->mtu);
  }
  is_altered4_ = has_altered_addresses_or_routes(IpVersion::k4);
  is_altered6_ = has_altered_addresses_or_routes(IpVersion::k6);
  found_until_ = RunTime::min();
}

// Where programs have added no rule, a packet's route follows from its destination.
bool DeviceGate::has_altered_addresses_or_routes(IpVersion version) const {
  if (!sandbox_.has_lan(station_)) return false;
  if (!marks_in_rules(sandbox_, station_, version).empty()) return true;
  for (LanPlace place{sandbox_.endpoint_of(station_), LanPlace::kFirstDevice}; is_device(place.number);
       ++place.number) {
    const IpSummary probe{numbered_address(kFirstLanNumber - 1, version), address_on_lan(place, version)};
    if (route_of(sandbox_, link_, probe).on_lan != probe.destination) return true;
    if (!device_holds(place.number, probe.destination)) return true;
  }
  return false;
}

void DeviceGate::look_for_firewall(RunTime now) {
  next_firewall_look_ = now + kBurst;
  has_firewall_ = sandbox_.has_lan(station_) && has_firewall(sandbox_, station_);
}

// There is no news of a machine that leaves from behind a cable.
void DeviceGate::forget_old_answers(RunTime now) {
  constexpr Nanos kAskEvery = std::chrono::seconds{1};
  if (now >= connections_until_) {
    connections_until_ = now + kBurst;
    intercepted_.clear();
    tracked_.clear();
  }
  if (now < found_until_) return;
  found_until_ = now + kAskEvery;
  prospects_.clear();
  routes_.clear();
  marks_.clear();
  std::erase_if(searches_, [&](const auto& each) {
    each.second->look(now);
    return each.second->is_over();
  });
}

// An ICMP error goes by the packet that it quotes.
std::optional<IpAddress> DeviceGate::tracked_receiver(const IpSummary& ip, std::string_view packet) {
  if (!ip.may_be_answered) return destination_after_nat(sandbox_, station_, ip, packet);
  const auto [known, is_new] = tracked_.try_emplace(flow_of(ip, packet));
  if (is_new) known->second = destination_after_nat(sandbox_, station_, ip, packet);
  return known->second;
}

// Tracking joins fragments, so all go where the first does. One that comes before it waits in the endpoint.
std::optional<IpAddress> DeviceGate::receiver_behind_firewall(const IpSummary& ip, std::string_view packet) {
  constexpr size_t kMostRemembered = 256;
  if (ip.is_fragment && !ip.may_be_answered) {
    const auto first =
        std::find_if(first_fragments_.rbegin(), first_fragments_.rend(), [&](const FirstFragment& each) {
          return each.datagram_id == ip.datagram_id && each.source == ip.source;
        });
    return first == first_fragments_.rend() ? std::nullopt : first->receiver;
  }
  const std::optional<IpAddress> receiver = tracked_receiver(ip, packet);
  if (ip.is_fragment) first_fragments_.push_back({ip.datagram_id, ip.source, receiver});
  if (first_fragments_.size() > kMostRemembered) first_fragments_.erase(first_fragments_.begin());
  return receiver;
}

// 0 while it is down. A port of a program's own takes everything.
size_t DeviceGate::mtu_at(uint32_t place) const {
  if (is_device(place)) return sandbox_.interface_of_device(station_, place - LanPlace::kFirstDevice).mtu;
  return sandbox_.interface_of_attached(station_, place).value_or(InterfaceState{.mtu = UINT32_MAX}).mtu;
}

bool DeviceGate::device_holds(uint32_t place, const IpAddress& address) const {
  return is_address_of_device(sandbox_, station_, place - LanPlace::kFirstDevice, address);
}

// Whether the member that last answered for the address would not do so now. A device may also answer for one
// that is not its own, as a proxy or a bridge does, so its answer to a recent search stands.
bool DeviceGate::is_outdated(uint32_t place, const Receiver& receiver) const {
  return mtu_at(place) == 0 || (is_device(place) && !searches_.contains(receiver.address) &&
                                !device_holds(place, receiver.address));
}

// `routed` is the packet as a NAT leaves it. It has a route with no mark, and one with each that a rule
// names.
const std::set<RouteTaken>& DeviceGate::possible_routes(const IpSummary& routed, std::string_view packet) {
  const auto dscp = static_cast<char>(routed.traffic_class >> 2);
  std::set<RouteTaken>& routes = routes_[flow_of(routed, packet) + dscp];
  if (!routes.empty()) return routes;
  std::set<uint32_t>& marks = marks_[routed.source.version];
  if (marks.empty()) (marks = marks_in_rules(sandbox_, station_, routed.source.version)).insert(0);
  for (const uint32_t mark : marks) routes.insert(route_of(sandbox_, link_, routed, mark));
  return routes;
}

bool DeviceGate::is_intercepted(const IpSummary& ip, std::string_view packet) {
  const auto [known, is_new] = intercepted_.try_emplace(flow_of(ip, packet));
  if (is_new) known->second = has_socket_at_destination(sandbox_, station_, ip);
  return known->second;
}

DeviceGate::Verdict DeviceGate::judge_afresh(std::string_view packet, RunTime now) {
  forget_old_answers(now);
  const std::optional<IpSummary> ip = summarise(packet);
  if (!ip) return {};
  std::optional<IpAddress> receiver = ip->destination;
  if (has_firewall_) receiver = is_syn(*ip, packet) ? std::nullopt : receiver_behind_firewall(*ip, packet);
  if (receiver) return judge_by_receiver(*ip, packet, *receiver, Stage::kKnown, now);
  Verdict verdict = judge_by_receiver(*ip, packet, ip->destination, Stage::kNew, now);
  verdict.since = now;
  verdict.is_provisional = !verdict.search || verdict.refusal == Detail::kNone;
  return verdict;
}

bool DeviceGate::review(std::string_view packet, Verdict& verdict, RunTime now) {
  if (std::exchange(last_review_, now) != now) {
    heed(sandbox_.interfaces_version());
    connections_until_ = now;
    forget_old_answers(now);
  }
  const std::optional<IpSummary> ip = summarise(packet);
  const std::optional<IpAddress> receiver = ip ? receiver_behind_firewall(*ip, packet) : std::nullopt;
  if (ip && receiver && receiver != ip->destination) {
    const RunTime since = verdict.since;
    verdict = judge_by_receiver(*ip, packet, *receiver, Stage::kTaken, now);
    verdict.since = since;
  }
  if (!verdict.awaited) return receiver.has_value();
  // Not every translation leaves an entry, and a reset removes one. So it goes by whether the endpoint asked.
  const bool is_lost =
      has_waited_in_vain(verdict, now) ||
      (receiver && neighbour_on_lan(sandbox_, station_, *verdict.awaited).state != Neighbour::kAnswered);
  verdict.refusal = is_lost ? Detail::kEth0Down : Detail::kNone;
  verdict.since = now + Nanos{1};
  return is_lost || receiver;
}

// What waits is discarded, or it would reach the member seconds later, as that came up.
bool DeviceGate::has_waited_in_vain(const Verdict& verdict, RunTime now) {
  RunTime& last_discard = last_discards_.try_emplace(*verdict.awaited, RunTime::min()).first->second;
  if (last_discard == now) return true;
  if (const Neighbour entry = neighbour_on_lan(sandbox_, station_, *verdict.awaited);
      entry.state == Neighbour::kAsking) {
    discard_for_neighbour(sandbox_, station_, *verdict.awaited, entry);
    last_discard = now;
  }
  return last_discard >= verdict.since;
}

DeviceGate::Verdict DeviceGate::judge_by_receiver(const IpSummary& ip, std::string_view packet,
                                                  const IpAddress& receiver, Stage stage, RunTime now) {
  const bool is_translated = receiver != ip.destination;
  if (!is_translated && !is_for_lan(packet)) return {};
  IpSummary routed = ip;
  routed.destination = receiver;
  // The endpoint cuts or answers what is too long for its own side of the LAN.
  const size_t bytes = packet.size() <= bridge_.mtu ? packet.size() : ip.may_be_cut ? bridge_.mtu : 0;
  std::vector<Verdict> possible;
  for (const RouteTaken& route : possible_routes(routed, packet))
    possible.push_back(judge_by_route(route, bytes, stage, now));
  const auto are_all = [&](const Verdict& one) {
    return std::ranges::all_of(possible, [&](const Verdict& each) {
      return each.refusal == one.refusal && each.search == one.search;
    });
  };
  if (are_all({}) || (!is_translated && is_intercepted(ip, packet))) return {};
  return are_all(possible.front()) ? possible.front() : judge_by_marks(possible);
}

DeviceGate::Verdict DeviceGate::judge_by_marks(const std::vector<Verdict>& possible) {
  Verdict handed_over;
  for (const Verdict& each : possible) {
    if (each.refusal != Detail::kNone) sandbox_.note_doubt(StationDoubt::kMarkedRoute, station_);
    if (!each.search) continue;
    each.search->add_unsure_packet();
    handed_over.possible_searches.push_back(each.search);
  }
  return handed_over;
}

// A packet with no route is handed over, so that its sender hears of that.
DeviceGate::Verdict DeviceGate::judge_by_route(const RouteTaken& route, size_t bytes, Stage stage,
                                               RunTime now) {
  if (!route.exists && !bridge_.is_up) return {Detail::kEth0Down};
  if (!route.exists) {
    if (!dead_end_) dead_end_ = std::make_shared<NeighbourSearch>(sandbox_, station_);
    return {Detail::kNone, dead_end_};
  }
  if (!route.on_lan) return {};
  const std::optional<LanPlace> next = lan_place_at(*route.on_lan);
  const bool is_of_lan = next && next->endpoint == sandbox_.endpoint_of(station_);
  return judge_by_prospect({*route.on_lan, is_of_lan ? next->number : 0}, bytes, stage, now);
}

DeviceGate::Verdict DeviceGate::judge_by_prospect(const Receiver& receiver, size_t bytes, Stage stage,
                                                  RunTime now) {
  const auto [known, is_new] = prospects_.try_emplace(receiver.address);
  Prospect& prospect = known->second;
  Neighbour entry = prospect.sought ? look_for(*prospect.sought, now) : Neighbour{};
  if (is_new || entry.state == Neighbour::kAnswered) {
    prospect = prospect_by_neighbours(receiver, stage, now);
    if (prospect.sought) entry = look_for(*prospect.sought, now);
  }
  if (prospect.mtu == 0 && prospect.sought)
    return {.refusal = Detail::kEth0Down, .awaited = prospect.sought->address};
  if (prospect.mtu == 0) return {Detail::kEth0Down};
  if (bytes > prospect.mtu) return {Detail::kEth0Mtu};
  if (!prospect.sought) return {};
  // It has gone to a member that no longer answers.
  if (stage == Stage::kTaken && entry.state != Neighbour::kAsking && entry.state != Neighbour::kAnswered)
    return {prospect.if_unanswered};

  std::shared_ptr<NeighbourSearch>& search = searches_[prospect.sought->address];
  if (!search || search->is_over()) {
    search = std::make_shared<NeighbourSearch>(sandbox_, station_, prospect.sought->address, entry,
                                               prospect.if_unanswered, now);
  }
  const bool is_full = stage != Stage::kTaken && search->is_full(stage == Stage::kNew);
  return {is_full ? prospect.if_unanswered : Detail::kNone, search};
}

Neighbour DeviceGate::look_for(const Receiver& receiver, RunTime now) {
  Neighbour entry = neighbour_on_lan(sandbox_, station_, receiver.address);
  if (const auto open = searches_.find(receiver.address); open != searches_.end())
    open->second->hear(entry, now);
  return entry;
}

DeviceGate::Prospect DeviceGate::prospect_by_neighbours(const Receiver& receiver, Stage stage, RunTime now) {
  if (const Neighbour entry = look_for(receiver, now); entry.state == Neighbour::kAnswered) {
    const int port = port_of_neighbour(sandbox_, station_, entry);
    const uint32_t place = port == 0 ? receiver.number : sandbox_.place_at_port(station_, port);
    // The bridge floods a frame whose port it does not know, and it is too late to ask again.
    const bool is_placed = port != 0 || stage == Stage::kTaken;
    if (entry.is_fixed || (is_placed && !is_outdated(place, receiver))) return {mtu_at(place)};
    doubt_neighbour(sandbox_, station_, receiver.address, entry);
  }
  return prospect_of_unfound(receiver);
}

// An attached machine cannot be asked what addresses it has, so any may be behind a cable that is up.
DeviceGate::Prospect DeviceGate::prospect_of_unfound(const Receiver& receiver) const {
  const bool is_owner_down = mtu_at(receiver.number) == 0;
  bool may_be_down = is_owner_down || cables_down_ > 0;
  size_t mtu = 0;
  for (uint32_t place = LanPlace::kFirstDevice; fits_all_ < kMtu && is_device(place); ++place) {
    if (!device_holds(place, receiver.address)) continue;
    mtu = std::max(mtu, mtu_at(place));
    may_be_down = may_be_down || mtu_at(place) == 0;
  }
  if (mtu == 0) mtu = fits_some_cable_;
  if (mtu == 0 && is_owner_down) return {0, receiver, Detail::kEth0Down};
  return {mtu == 0 ? SIZE_MAX : mtu, receiver, may_be_down ? Detail::kEth0Down : Detail::kNoRoute};
}

}  // namespace skein
