#pragma once

#include <map>
#include <memory>
#include <set>

#include "apps/sandbox/lan.hh"
#include "base/fate.hh"
#include "dataplane/edge/neighbour_search.hh"

namespace skein {

// Judges the packets that an endpoint would only pass on to its LAN. One is refused if the member that it is
// for cannot take it. If the endpoint has yet to find that member, the packet's row waits for the search.
//
// No question tells where a firewall will send a connection that it has not seen. So such a packet is always
// handed over, and judged again when connection tracking shows where it went.
//
// Nor does any tell what mark a firewall will give a packet. If its fate may depend on that, it is handed
// over and delivered, and the result is in doubt unless no mark could have lost it.
//
// While the endpoint has no firewall, a packet for itself costs a few comparisons. So does one for a device,
// while every member can take it and has its address and its plain route. For one thread at a time.
class DeviceGate {
 public:
  struct Verdict {
    Detail refusal = Detail::kNone;
    std::shared_ptr<NeighbourSearch> search;
    // Those that a mark may lead it to. They hold no row of its, but must be followed to their ends.
    std::vector<std::shared_ptr<NeighbourSearch>> possible_searches;
    bool is_provisional = false;  // See review().
    // If the refusal is that of a member that is down: the address that the endpoint would ask for, and from
    // when the packet may have waited for that.
    std::optional<IpAddress> awaited;
    RunTime since{};

    bool is_withheld() const { return refusal != Detail::kNone && !is_provisional; }
  };

  // For the packets that come by the link with that station.
  DeviceGate(const Sandbox& sandbox, uint32_t link)
      : sandbox_(sandbox), link_(link), station_(sandbox.first_link_of(link)) {}

  Verdict judge(std::string_view packet, uint64_t interfaces_version, RunTime now) {
    heed(interfaces_version);
    if (!has_firewall_ && now >= next_firewall_look_) look_for_firewall(now);
    // A search must hear that its round has failed, before a packet begins the next.
    const bool fits = packet.size() <= fits_all_ && searches_.empty() && !is_altered(packet);
    const bool is_sure =
        !has_firewall_ && (!is_for_lan(packet) || (fits && is_device(lan_number_in(packet))));
    return is_sure ? Verdict{} : judge_afresh(packet, now);
  }

  // For a packet that the endpoint has taken under a provisional verdict. False if nothing shows where it
  // went, or not yet. Calls with one `now` share their questions.
  bool review(std::string_view packet, Verdict& verdict, RunTime now);

 private:
  struct FirstFragment {
    uint32_t datagram_id = 0;
    IpAddress source;
    std::optional<IpAddress> receiver;
  };

  // Of a packet that is judged: the firewall has not seen its connection, or it has been handed over.
  enum class Stage : uint8_t { kKnown, kNew, kTaken };

  struct Receiver {
    IpAddress address;
    uint32_t number = 0;  // Its place, or 0 if the address is not of this LAN.
  };

  // What the kernels have said of an address. It holds until they have news, or for a second.
  struct Prospect {
    size_t mtu = 0;  // Of the member that has it or may, or 0 if none that is up can.
    // If that member has yet to be found: the address that the endpoint asks for, and the detail of a
    // failure.
    std::optional<Receiver> sought;
    Detail if_unanswered = Detail::kNone;
  };

  bool is_device(uint32_t place) const {
    return place - LanPlace::kFirstDevice < sandbox_.count_devices(station_);
  }
  bool is_altered(std::string_view packet) const { return packet[0] >> 4 == 4 ? is_altered4_ : is_altered6_; }
  void heed(uint64_t interfaces_version) {
    if (asked_in_ >= interfaces_version) return;
    asked_in_ = interfaces_version;
    look_at_members();
  }
  void look_at_members();
  void look_for_firewall(RunTime now);
  bool has_waited_in_vain(const Verdict& verdict, RunTime now);
  bool has_altered_addresses_or_routes(IpVersion version) const;
  void forget_old_answers(RunTime now);
  std::optional<IpAddress> tracked_receiver(const IpSummary& ip, std::string_view packet);
  std::optional<IpAddress> receiver_behind_firewall(const IpSummary& ip, std::string_view packet);
  size_t mtu_at(uint32_t place) const;
  bool device_holds(uint32_t place, const IpAddress& address) const;
  bool is_outdated(uint32_t place, const Receiver& receiver) const;
  const std::set<RouteTaken>& possible_routes(const IpSummary& routed, std::string_view packet);
  bool is_intercepted(const IpSummary& ip, std::string_view packet);
  Verdict judge_afresh(std::string_view packet, RunTime now);
  Verdict judge_by_receiver(const IpSummary& ip, std::string_view packet, const IpAddress& receiver,
                            Stage stage, RunTime now);
  Verdict judge_by_marks(const std::vector<Verdict>& possible);
  Verdict judge_by_route(const RouteTaken& route, size_t bytes, Stage stage, RunTime now);
  Verdict judge_by_prospect(const Receiver& receiver, size_t bytes, Stage stage, RunTime now);
  Neighbour look_for(const Receiver& receiver, RunTime now);
  Prospect prospect_by_neighbours(const Receiver& receiver, Stage stage, RunTime now);
  Prospect prospect_of_unfound(const Receiver& receiver) const;

  const Sandbox& sandbox_;
  const uint32_t link_, station_;  // The second is that of the endpoint's first link.
  std::optional<uint64_t> asked_in_;
  size_t fits_all_ = 0;  // Bytes.
  size_t fits_some_cable_ = 0;
  InterfaceState bridge_;
  bool has_firewall_ = false, is_altered4_ = false, is_altered6_ = false;
  uint32_t cables_down_ = 0;
  std::map<IpAddress, Prospect> prospects_;
  std::map<IpAddress, std::shared_ptr<NeighbourSearch>> searches_;
  std::shared_ptr<NeighbourSearch> dead_end_;
  std::map<IpAddress, RunTime> last_discards_;  // Of what waited for a member that was down.
  // All by flow_of().
  std::map<std::string, std::set<RouteTaken>> routes_;
  std::map<std::string, bool> intercepted_;
  std::map<std::string, std::optional<IpAddress>> tracked_;
  std::map<IpVersion, std::set<uint32_t>> marks_;  // In the endpoint's rules.
  RunTime found_until_{}, connections_until_{}, next_firewall_look_{}, last_review_ = RunTime::min();
  std::vector<FirstFragment> first_fragments_;  // The oldest first.
};

inline Detail refusal_by(const InterfaceState& interface, size_t bytes) {
  if (!interface.is_up) return Detail::kEth0Down;
  return bytes > interface.mtu ? Detail::kEth0Mtu : Detail::kNone;
}

}  // namespace skein
