#include "apps/sandbox/netlink.hh"

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <net/if.h>
#include <netlink/netlink.h>
#include <netlink/route/addr.h>
#include <netlink/route/classifier.h>
#include <netlink/route/link/veth.h>
#include <netlink/route/neighbour.h>
#include <netlink/route/qdisc.h>
#include <netlink/route/route.h>

#include <cstring>
#include <stdexcept>

#include "apps/sandbox/raw_netlink.hh"

namespace skein {
namespace {

template <typename Object>
std::unique_ptr<Object, void (*)(Object*)> own(Object* object, void (*release)(Object*)) {
  if (object == nullptr) throw std::bad_alloc{};
  return {object, release};
}

void check(int result, std::string_view attempt) {
  if (result < 0) throw std::runtime_error(fmt::format("{}: {}", attempt, nl_geterror(result)));
}

void check_added(int result, std::string_view attempt) { check(result == -NLE_EXIST ? 0 : result, attempt); }

auto hardware_address(const HardwareAddress& bytes) {
  return own(nl_addr_build(AF_LLC, bytes.data(), bytes.size()), nl_addr_put);
}

// Zeros for none.
HardwareAddress bytes_in(const nl_addr* address) {
  HardwareAddress bytes{};
  if (address != nullptr && nl_addr_get_len(address) == bytes.size())
    std::memcpy(bytes.data(), nl_addr_get_binary_addr(address), bytes.size());
  return bytes;
}

auto parse_address(const std::string& text, int family = AF_UNSPEC) {
  nl_addr* address = nullptr;
  check(nl_addr_parse(text.c_str(), family, &address), "read the address " + text);
  return own(address, nl_addr_put);
}

// A veth otherwise gets a queue, with its sysfs folders, for every processor.
void name_with_one_queue(rtnl_link* end, const char* name) {
  rtnl_link_set_name(end, name);
  rtnl_link_set_num_tx_queues(end, 1);
  rtnl_link_set_num_rx_queues(end, 1);
}

void describe_veth_end(rtnl_link* end, const char* name, unsigned flags) {
  name_with_one_queue(end, name);
  rtnl_link_set_flags(end, flags | IFF_NOARP);
  rtnl_link_unset_flags(end, IFF_MULTICAST);
}

auto link_numbered(int interface) {
  auto link = own(rtnl_link_alloc(), rtnl_link_put);
  rtnl_link_set_ifindex(link.get(), interface);
  return link;
}

auto neighbour_at(int interface, const std::string& address) {
  auto neighbour = own(rtnl_neigh_alloc(), rtnl_neigh_put);
  rtnl_neigh_set_ifindex(neighbour.get(), interface);
  check(rtnl_neigh_set_dst(neighbour.get(), parse_address(address).get()), "set the neighbour " + address);
  return neighbour;
}

auto route_by(int interface, int family, const KernelRoute& spec) {
  constexpr uint32_t kUsualIpv6Metric = 1024;
  const auto& [prefix, source, rank, table] = spec;
  auto route = own(rtnl_route_alloc(), rtnl_route_put);
  rtnl_route_set_table(route.get(), table.value_or(RT_TABLE_MAIN));
  if (rank != 0) rtnl_route_set_priority(route.get(), kUsualIpv6Metric + rank);
  check(rtnl_route_set_dst(route.get(), parse_address(prefix, family).get()), "set the route to " + prefix);
  if (!source.empty())
    check(rtnl_route_set_pref_src(route.get(), parse_address(source).get()), "set the source " + source);
  auto hop = own(rtnl_route_nh_alloc(), rtnl_route_nh_free);
  rtnl_route_nh_set_ifindex(hop.get(), interface);
  rtnl_route_add_nexthop(route.get(), hop.release());
  return route;
}

auto dead_end(const std::string& prefix, uint32_t owner) {
  auto route = own(rtnl_route_alloc(), rtnl_route_put);
  rtnl_route_set_table(route.get(), RT_TABLE_MAIN);
  rtnl_route_set_priority(route.get(), INT32_MAX - owner);
  check(rtnl_route_set_type(route.get(), RTN_UNREACHABLE), "describe a route");
  check(rtnl_route_set_dst(route.get(), parse_address(prefix).get()), "set the route to " + prefix);
  return route;
}

// Null if it is not there.
std::unique_ptr<rtnl_link, void (*)(rtnl_link*)> find_link(nl_sock* socket, int interface) {
  rtnl_link* found = nullptr;
  rtnl_link_get_kernel(socket, interface, nullptr, &found);
  return {found, rtnl_link_put};
}

std::optional<InterfaceReport> ask_for_report(nl_sock* socket, int interface) {
  constexpr uint8_t kOperationalUp = 6;  // IF_OPER_UP, whose header clashes with libc's.
  const auto link = find_link(socket, interface);
  if (!link) return std::nullopt;
  rtnl_link* const found = link.get();
  InterfaceReport report{
      .has_carrier = (rtnl_link_get_flags(found) & IFF_UP) != 0 && rtnl_link_get_carrier(found) != 0,
      .is_ready = rtnl_link_get_operstate(found) == kOperationalUp,
      .mtu = rtnl_link_get_mtu(found),
      .group = rtnl_link_get_group(found),
      .dropped_in = rtnl_link_get_stat(found, RTNL_LINK_RX_DROPPED),
      .dropped_out = rtnl_link_get_stat(found, RTNL_LINK_TX_DROPPED),
      .hardware_address = bytes_in(rtnl_link_get_addr(found))};
  rtnl_link_get_carrier_changes(found, &report.carrier_changes);
  return report;
}

}  // namespace

Netlink::Netlink() : socket_(own(nl_socket_alloc(), nl_socket_free)) {
  check(nl_connect(socket_.get(), NETLINK_ROUTE), "open netlink");
}

void Netlink::add_veth(const std::string& name, int number, const char* far_name, int far_namespace,
                       uint32_t far_mtu, const HardwareAddress& far_address) {
  const auto near = own(rtnl_link_veth_alloc(), rtnl_link_put);
  const auto far = own(rtnl_link_veth_get_peer(near.get()), rtnl_link_put);
  describe_veth_end(near.get(), name.c_str(), IFF_UP);
  rtnl_link_set_ifindex(near.get(), number);
  rtnl_link_set_mtu(near.get(), UINT16_MAX);
  rtnl_link_set_addr(near.get(), hardware_address(kHubHardwareAddress).get());
  describe_veth_end(far.get(), far_name, 0);
  rtnl_link_set_addr(far.get(), hardware_address(far_address).get());
  rtnl_link_set_mtu(far.get(), far_mtu);
  rtnl_link_set_ns_fd(far.get(), far_namespace);
  check(rtnl_link_add(socket_.get(), near.get(), NLM_F_CREATE | NLM_F_EXCL), "add a veth");
}

void Netlink::add_lan_veth(const std::string& name, int bridge, const char* far_name, int far_namespace,
                           const HardwareAddress& far_address) {
  const auto near = own(rtnl_link_veth_alloc(), rtnl_link_put);
  const auto far = own(rtnl_link_veth_get_peer(near.get()), rtnl_link_put);
  name_with_one_queue(near.get(), name.c_str());
  rtnl_link_set_flags(near.get(), IFF_UP);
  rtnl_link_set_master(near.get(), bridge);
  name_with_one_queue(far.get(), far_name);
  rtnl_link_set_addr(far.get(), hardware_address(far_address).get());
  rtnl_link_set_ns_fd(far.get(), far_namespace);
  check(rtnl_link_add(socket_.get(), near.get(), NLM_F_CREATE | NLM_F_EXCL), "add a veth");
}

void Netlink::add_bridge(const char* name, int number, const HardwareAddress& address) {
  const auto bridge = own(rtnl_link_alloc(), rtnl_link_put);
  check(rtnl_link_set_type(bridge.get(), "bridge"), "describe a bridge");
  rtnl_link_set_name(bridge.get(), name);
  rtnl_link_set_ifindex(bridge.get(), number);
  rtnl_link_set_addr(bridge.get(), hardware_address(address).get());
  check_added(rtnl_link_add(socket_.get(), bridge.get(), NLM_F_CREATE | NLM_F_EXCL),
              "add a LAN, which needs the kernel's module bridge");
}

void Netlink::add_to_bridge(int interface, int bridge) {
  const auto link = link_numbered(interface);
  rtnl_link_set_master(link.get(), bridge);
  rtnl_link_set_flags(link.get(), IFF_UP);
  check(rtnl_link_add(socket_.get(), link.get(), 0), "add a port to a LAN");
}

void Netlink::bring_up(int interface) {
  const auto link = link_numbered(interface);
  rtnl_link_set_flags(link.get(), IFF_UP);
  check(rtnl_link_add(socket_.get(), link.get(), 0), "bring an interface up");
}

void Netlink::set_flag(int interface, unsigned flag, bool is_on) {
  const auto link = link_numbered(interface);
  (is_on ? rtnl_link_set_flags : rtnl_link_unset_flags)(link.get(), flag);
  check(rtnl_link_add(socket_.get(), link.get(), 0), "change an interface's flag");
}

void Netlink::set_hardware_address(int interface, const HardwareAddress& address) {
  const auto link = link_numbered(interface);
  rtnl_link_set_addr(link.get(), hardware_address(address).get());
  check(rtnl_link_add(socket_.get(), link.get(), 0), "set a hardware address");
}

void Netlink::set_mtu(int interface, uint32_t mtu) {
  const auto link = link_numbered(interface);
  rtnl_link_set_mtu(link.get(), mtu);
  check(rtnl_link_add(socket_.get(), link.get(), 0), "set an MTU");
}

void Netlink::set_group(int interface, uint32_t group) {
  const auto link = link_numbered(interface);
  rtnl_link_set_group(link.get(), group);
  check(rtnl_link_add(socket_.get(), link.get(), 0), "set an interface's group");
}

void Netlink::set_queue_length(int interface, uint32_t frames) {
  const auto link = link_numbered(interface);
  rtnl_link_set_txqlen(link.get(), frames);
  check(rtnl_link_add(socket_.get(), link.get(), 0), "set the length of an interface's queue");
}

void Netlink::remove_queue(int interface) {
  constexpr std::string_view kAttempt = "remove an interface's queue";
  const auto none = own(rtnl_qdisc_alloc(), rtnl_qdisc_put);
  auto* const settings = reinterpret_cast<rtnl_tc*>(none.get());
  rtnl_tc_set_ifindex(settings, interface);
  rtnl_tc_set_parent(settings, TC_H_ROOT);
  check(rtnl_tc_set_kind(settings, "noqueue"), kAttempt);
  check(rtnl_qdisc_add(socket_.get(), none.get(), NLM_F_CREATE | NLM_F_REPLACE), kAttempt);
}

std::optional<uint64_t> Netlink::count_ingress(int interface) {
  nl_cache* listed = nullptr;
  if (rtnl_qdisc_alloc_cache(socket_.get(), &listed) < 0) return std::nullopt;
  const auto all = own(listed, nl_cache_free);
  rtnl_qdisc* const found = rtnl_qdisc_get_by_parent(listed, interface, TC_H_INGRESS);
  if (found == nullptr) return std::nullopt;
  const auto queue = own(found, rtnl_qdisc_put);
  auto* const settings = reinterpret_cast<rtnl_tc*>(found);
  if (std::string_view{rtnl_tc_get_kind(settings)} == "clsact") {
    const uint32_t egress = TC_H_MAKE(TC_H_CLSACT, TC_H_MIN_EGRESS);
    if (rtnl_cls_alloc_cache(socket_.get(), interface, egress, &listed) < 0 ||
        nl_cache_is_empty(own(listed, nl_cache_free).get()) == 0)
      return std::nullopt;
  }
  return rtnl_tc_get_stat(settings, RTNL_TC_PACKETS);
}

std::optional<InterfaceReport> Netlink::report_on(int interface) {
  return ask_for_report(socket_.get(), interface);
}

void Netlink::set_alias(int interface, const std::string& alias) {
  const auto link = link_numbered(interface);
  rtnl_link_set_ifalias(link.get(), alias.c_str());
  check(rtnl_link_add(socket_.get(), link.get(), 0), "set an interface's alias");
}

std::string Netlink::alias_of(int interface) {
  const auto link = find_link(socket_.get(), interface);
  const char* const alias = link ? rtnl_link_get_ifalias(link.get()) : nullptr;
  return alias == nullptr ? "" : alias;
}

bool Netlink::is_veth(int interface) {
  const auto link = find_link(socket_.get(), interface);
  return link && rtnl_link_is_veth(link.get()) != 0;
}

std::optional<uint32_t> Netlink::mtu_of_peer(int interface) {
  const auto link = find_link(socket_.get(), interface);
  rtnl_link* const found = link.get();
  if (!link || rtnl_link_is_veth(found) == 0) return std::nullopt;
  std::string body{bytes_of(ifinfomsg{.ifi_index = rtnl_link_get_link(found)})};
  if (int32_t network = 0; rtnl_link_get_link_netnsid(found, &network) == 0)
    body += raw_netlink::number(IFLA_TARGET_NETNSID, network);
  const std::string peer =
      raw_netlink::ask_through(nl_socket_get_fd(socket_.get()), raw_netlink::request(RTM_GETLINK, 0, body))
          .value_or("");
  if (peer.size() < sizeof(ifinfomsg)) return std::nullopt;
  uint32_t mtu = 0;
  const std::string_view attribute =
      raw_netlink::find(std::string_view{peer}.substr(sizeof(ifinfomsg)), IFLA_MTU);
  return attribute.copy(reinterpret_cast<char*>(&mtu), sizeof mtu) == sizeof mtu ? std::optional{mtu}
                                                                                 : std::nullopt;
}

void Netlink::add_address(int interface, const std::string& address) {
  const auto assignment = own(rtnl_addr_alloc(), rtnl_addr_put);
  rtnl_addr_set_ifindex(assignment.get(), interface);
  rtnl_addr_set_flags(assignment.get(), IFA_F_NODAD);
  const auto local = parse_address(address);
  check(rtnl_addr_set_local(assignment.get(), local.get()), "set the address " + address);
  if (const unsigned length = nl_addr_get_prefixlen(local.get()); !is_ipv6(address) && length < 31) {
    const uint32_t all =
        *static_cast<const uint32_t*>(nl_addr_get_binary_addr(local.get())) | htonl(~0U >> length);
    const auto broadcast = own(nl_addr_build(AF_INET, &all, sizeof all), nl_addr_put);
    check(rtnl_addr_set_broadcast(assignment.get(), broadcast.get()),
          "set the broadcast address of " + address);
  }
  check_added(rtnl_addr_add(socket_.get(), assignment.get(), NLM_F_EXCL), "add the address " + address);
}

void Netlink::add_route(int interface, const std::string& next_hop, const KernelRoute& spec) {
  const auto gateway = parse_address(next_hop);
  const auto route = route_by(interface, nl_addr_get_family(gateway.get()), spec);
  rtnl_route_nh_set_gateway(rtnl_route_nexthop_n(route.get(), 0), gateway.get());
  rtnl_route_set_flags(route.get(), RTNH_F_ONLINK);
  check_added(rtnl_route_add(socket_.get(), route.get(), NLM_F_EXCL), "add a route through " + next_hop);
}

void Netlink::add_direct_route(int interface, const std::string& address, uint32_t rank) {
  const auto route = route_by(interface, AF_UNSPEC, {.prefix = address, .rank = rank});
  check_added(rtnl_route_add(socket_.get(), route.get(), NLM_F_EXCL), "add a route to " + address);
}

void Netlink::add_dead_end(const std::string& prefix, uint32_t owner) {
  check_added(rtnl_route_add(socket_.get(), dead_end(prefix, owner).get(), NLM_F_EXCL),
              "add a route to " + prefix);
}

void Netlink::remove_dead_end(const std::string& prefix, uint32_t owner) {
  const int result = rtnl_route_delete(socket_.get(), dead_end(prefix, owner).get(), 0);
  check(result == -NLE_OBJ_NOTFOUND ? 0 : result, "remove a route to " + prefix);
}

void Netlink::add_neighbour(int interface, const std::string& address) {
  const auto neighbour = neighbour_at(interface, address);
  rtnl_neigh_set_lladdr(neighbour.get(), hardware_address(kHubHardwareAddress).get());
  rtnl_neigh_set_state(neighbour.get(), NUD_PERMANENT);
  check(rtnl_neigh_add(socket_.get(), neighbour.get(), NLM_F_CREATE | NLM_F_REPLACE),
        "add the neighbour " + address);
}

void Netlink::expect_neighbour(int interface, const std::string& address) {
  const auto neighbour = neighbour_at(interface, address);
  rtnl_neigh_set_state(neighbour.get(), NUD_NONE);
  rtnl_neigh_set_flags(neighbour.get(), NTF_EXT_LEARNED);
  check_added(rtnl_neigh_add(socket_.get(), neighbour.get(), NLM_F_CREATE | NLM_F_EXCL),
              "add the neighbour " + address);
}

void Netlink::forget_neighbour(int interface, const std::string& address) {
  const int result = rtnl_neigh_delete(socket_.get(), neighbour_at(interface, address).get(), 0);
  check(result == -NLE_OBJ_NOTFOUND ? 0 : result, "forget the neighbour " + address);
}

void Netlink::doubt_neighbours(const std::optional<HardwareAddress>& old) {
  nl_cache* listed = nullptr;
  check(rtnl_neigh_alloc_cache(socket_.get(), &listed), "list the neighbours");
  const auto all = own(listed, nl_cache_free);
  for (nl_object* next = nl_cache_get_first(listed); next != nullptr; next = nl_cache_get_next(next)) {
    auto* const entry = reinterpret_cast<rtnl_neigh*>(next);
    const bool is_learned =
        (rtnl_neigh_get_state(entry) & (NUD_REACHABLE | NUD_STALE | NUD_DELAY | NUD_PROBE)) != 0;
    if (!is_learned || rtnl_neigh_get_family(entry) == AF_BRIDGE ||
        (old && bytes_in(rtnl_neigh_get_lladdr(entry)) != *old))
      continue;
    rtnl_neigh_unset_state(entry, ~0);
    rtnl_neigh_set_state(entry, NUD_NONE);
    check(rtnl_neigh_add(socket_.get(), entry, NLM_F_CREATE | NLM_F_REPLACE), "change a neighbour");
  }
}

// libnl knows only the older limit, in packets.
void hold_for_neighbours(int interface, bool of_ipv6, uint32_t bytes) {
  using raw_netlink::number;
  const ndtmsg header{.ndtm_family = static_cast<uint8_t>(of_ipv6 ? AF_INET6 : AF_INET)};
  const std::string body =
      std::string{bytes_of(header)} + raw_netlink::text(NDTA_NAME, of_ipv6 ? "ndisc_cache" : "arp_cache") +
      raw_netlink::nest(NDTA_PARMS, number(NDTPA_IFINDEX, interface) + number(NDTPA_QUEUE_LENBYTES, bytes));
  raw_netlink::ask(NETLINK_ROUTE, raw_netlink::request(RTM_SETNEIGHTBL, NLM_F_ACK, body),
                   "make room for packets that wait for a neighbour");
}

std::optional<InterfaceReport> report_on_interface(int socket, int interface) {
  const sockaddr_nl any_port{.nl_family = AF_NETLINK};
  FileDescriptor copy{fcntl(socket, F_DUPFD_CLOEXEC, 0), "copy a netlink socket"};
  // libnl takes only a bound socket. This fails if an earlier call has bound it.
  [[maybe_unused]] const int bound =
      bind(copy.get(), reinterpret_cast<const sockaddr*>(&any_port), sizeof any_port);
  const auto netlink = own(nl_socket_alloc(), nl_socket_free);
  check(nl_socket_set_fd(netlink.get(), NETLINK_ROUTE, copy.get()), "use a netlink socket");
  copy.release();
  return ask_for_report(netlink.get(), interface);
}

}  // namespace skein
