#include "tools/cli/container_plug.hh"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>

#include <array>
#include <cstring>
#include <vector>

#include "apps/sandbox/interface_keeper.hh"
#include "apps/sandbox/raw_netlink.hh"
#include "apps/sandbox/stations.hh"
#include "base/bytes.hh"
#include "base/errors.hh"
#include "dataplane/io/socket_option.hh"

namespace skein {
namespace {

constexpr uint32_t kIpv4Destination = offsetof(iphdr, daddr), kIpv6Destination = offsetof(ip6_hdr, ip6_dst);

std::vector<std::string> run_prefixes() {
  if (kernel_has_ipv6()) return {"10.0.0.0/8", "fd00::/104"};
  return {"10.0.0.0/8"};
}

std::string name_of_interface(int interface) {
  std::array<char, IF_NAMESIZE> name{};
  return if_indextoname(static_cast<unsigned>(interface), name.data()) == nullptr ? "another interface"
                                                                                  : name.data();
}

struct WayOut {
  int interface = 0;    // 0 if there is no route, or it has several next hops.
  bool is_own = false;  // The interface has that address.
};

WayOut way_to(const IpAddress& destination) try {
  const bool is_ipv4 = destination.version == IpVersion::k4;
  const rtmsg header{.rtm_family = static_cast<uint8_t>(is_ipv4 ? AF_INET : AF_INET6),
                     .rtm_flags = RTM_F_FIB_MATCH};
  const std::string_view address =
      bytes_of(destination.bytes).substr(0, is_ipv4 ? sizeof(in_addr) : sizeof(in6_addr));
  const std::string body = std::string{bytes_of(header)} + raw_netlink::attribute(RTA_DST, address);
  const std::string route =
      raw_netlink::ask(NETLINK_ROUTE, raw_netlink::request(RTM_GETROUTE, 0, body), "find a route");
  WayOut way{.is_own = header_at<rtmsg>(route).rtm_type == RTN_LOCAL};
  std::string_view interface = raw_netlink::find(std::string_view{route}.substr(sizeof header), RTA_OIF);
  if (way.is_own || header_at<rtmsg>(route).rtm_type == RTN_UNICAST) take_values(interface, way.interface);
  return way;
} catch (const std::system_error&) {
  return {};
}

// A classic BPF program, as a list of tests that each end it or go on.
class PacketTests {
 public:
  void load(uint32_t at) { steps_.push_back(BPF_STMT(BPF_LD | BPF_W | BPF_ABS, at)); }
  void load_fact(int fact) { load(static_cast<uint32_t>(SKF_AD_OFF + fact)); }
  void drop_if(uint32_t value) { end_by(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, 0, 1), 0); }
  void drop_unless(uint32_t value) { end_by(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, 1, 0), 0); }
  // If the word at `at` is one of `count` values from `first`, `bytes` of the packet are kept.
  void end_if_within(uint32_t at, uint32_t first, uint32_t count, uint32_t bytes) {
    load(at);
    steps_.push_back(BPF_STMT(BPF_ALU | BPF_SUB | BPF_K, first));
    end_by(BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, count, 1, 0), bytes);
  }
  // Those tests are for packets of that protocol alone. What they leave undecided is dropped.
  void for_protocol(uint16_t protocol, const PacketTests& tests) {
    load_fact(SKF_AD_PROTOCOL);
    steps_.push_back(
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, protocol, 0, static_cast<uint8_t>(tests.steps_.size() + 1)));
    steps_.insert(steps_.end(), tests.steps_.begin(), tests.steps_.end());
    steps_.push_back(kDrop);
  }

  void apply_to(const FileDescriptor& socket) {
    steps_.push_back(kDrop);
    set_socket_option(socket, SOL_SOCKET, SO_ATTACH_FILTER,
                      sock_fprog{static_cast<uint16_t>(steps_.size()), steps_.data()});
  }

 private:
  static constexpr sock_filter kDrop = BPF_STMT(BPF_RET | BPF_K, 0);

  void end_by(sock_filter test, uint32_t bytes) {
    steps_.insert(steps_.end(), {test, BPF_STMT(BPF_RET | BPF_K, bytes)});
  }

  std::vector<sock_filter> steps_;
};

}  // namespace

ContainerPlug::~ContainerPlug() {
  try {
    for (const std::string& prefix : run_prefixes())
      Netlink{}.remove_dead_end(prefix, static_cast<uint32_t>(interface_));
  } catch (const std::exception&) {
    return;  // There are none.
  }
}

void ContainerPlug::join(LanPlace place, const std::string& run, const RunAddresses& addresses) {
  place_ = place;
  addresses_ = addresses;
  alias_ = "skein run " + run;
  Netlink netlink;
  netlink.set_alias(interface_, alias_);
  // While the tap is down or lacks IPv6, the namespace's default route would take its packets.
  for (const std::string& prefix : run_prefixes())
    netlink.add_dead_end(prefix, static_cast<uint32_t>(interface_));
  netlink.bring_up(interface_);
  keep_on_lan(interface_, place);
  cables_ = {interface_};
  refuse_known_detours();

  constexpr std::string_view kAttempt = "watch what the namespace sends";
  watch_ = {socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), kAttempt};
  watch_other_interfaces();
  const sockaddr_ll all{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL)};
  check_call(bind(watch_.get(), reinterpret_cast<const sockaddr*>(&all), sizeof all), kAttempt);
}

// Of a LAN, only the router is asked for.
void ContainerPlug::refuse_known_detours() {
  for (const auto& [first, count] : addresses_) {
    const bool is_lans = first == kFirstLanNumber;
    for (uint32_t at = is_lans ? LanPlace::kRouter : 0; at < count; at += is_lans ? kLanSize : 1) {
      for (const IpVersion version : {IpVersion::k4, IpVersion::k6}) {
        const IpAddress address = numbered_address(first + at, version);
        const WayOut way = way_to(address);
        if (way.interface == 0 || is_cable(way.interface)) continue;
        throw InputError(fmt::format(
            "{} is one of the run's addresses, but the namespace {} {}, so packets for it would not cross "
            "the "
            "constellation; give the namespace's own network other addresses, or remove that route or rule",
            address.text(), way.is_own ? "has it on" : "routes it by", name_of_interface(way.interface)));
      }
    }
  }
}

// Routes can change, and rules can choose by port, mark or user. Only the packets themselves tell of all
// that.
void ContainerPlug::watch_other_interfaces() {
  // The last word of an address is a byte of its prefix, and then its number.
  const auto keep_those_for_run = [this](PacketTests tests, uint32_t at, uint32_t prefix) {
    tests.end_if_within(at, prefix + kFirstLanNumber + place_.endpoint * kLanSize, kLanSize, 0);
    for (const auto& [first, count] : addresses_)
      tests.end_if_within(at, prefix + first, count, sizeof(ip6_hdr));
    return tests;
  };
  PacketTests ipv6;
  for (uint32_t word = 0; word < 3; ++word) {
    ipv6.load(kIpv6Destination + 4 * word);
    ipv6.drop_unless(word == 0 ? 0xfd00'0000 : 0);
  }
  PacketTests tests;
  tests.load_fact(SKF_AD_PKTTYPE);
  tests.drop_unless(PACKET_OUTGOING);
  tests.load_fact(SKF_AD_IFINDEX);
  for (const int cable : cables_) tests.drop_if(static_cast<uint32_t>(cable));
  tests.for_protocol(ETH_P_IP, keep_those_for_run({}, kIpv4Destination, 10U << 24));
  tests.for_protocol(ETH_P_IPV6, keep_those_for_run(ipv6, kIpv6Destination + 12, 0));
  tests.apply_to(watch_);
}

std::optional<std::string> ContainerPlug::find_detour() {
  constexpr int kMostAtOnce = 1024;
  const size_t known_cables = cables_.size();
  for (int taken = 0; taken < kMostAtOnce; ++taken) {
    std::array<char, sizeof(ip6_hdr)> header{};
    sockaddr_ll way{};
    socklen_t size = sizeof way;
    if (recvfrom(watch_.get(), header.data(), header.size(), 0, reinterpret_cast<sockaddr*>(&way), &size) < 0)
      break;
    const bool is_ipv4 = way.sll_protocol == htons(ETH_P_IP);
    IpAddress destination{is_ipv4 ? IpVersion::k4 : IpVersion::k6};
    std::memcpy(destination.bytes.data(), &header[is_ipv4 ? kIpv4Destination : kIpv6Destination],
                is_ipv4 ? sizeof(in_addr) : sizeof(in6_addr));
    // The namespace may call its own address on another cable.
    if (way.sll_hatype == ARPHRD_LOOPBACK) {
      const WayOut now = way_to(destination);
      if (now.is_own && lan_place_at(destination) && is_cable(now.interface)) continue;
    }
    if (!is_cable(way.sll_ifindex))
      return fmt::format("a packet for {} left by {}", destination.text(),
                         name_of_interface(way.sll_ifindex));
  }
  if (cables_.size() != known_cables) watch_other_interfaces();
  return std::nullopt;
}

bool ContainerPlug::is_cable(int interface) {
  if (!cables_.contains(interface) && Netlink{}.alias_of(interface) == alias_) cables_.insert(interface);
  return cables_.contains(interface);
}

}  // namespace skein
