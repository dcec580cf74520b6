#include "apps/sandbox/netlink.hh"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fib_rules.h>
#include <net/if.h>
#include <netlink/msg.h>
#include <netlink/netlink.h>
#include <netlink/route/addr.h>
#include <netlink/route/link/veth.h>
#include <netlink/route/neighbour.h>
#include <netlink/route/route.h>
#include <netlink/route/rtnl.h>

#include <set>
#include <stdexcept>
#include <vector>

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

auto parse_address(const std::string& text, int family = AF_UNSPEC) {
  nl_addr* address = nullptr;
  check(nl_addr_parse(text.c_str(), family, &address), "read the address " + text);
  return own(address, nl_addr_put);
}

// Routes are copied as messages, since libnl's objects lose what they do not know, such as an encapsulation.
using NetlinkMessage = std::unique_ptr<nl_msg, void (*)(nl_msg*)>;

template <typename Header>
NetlinkMessage new_request(int type, int flags, Header header) {
  NetlinkMessage request = own(nlmsg_alloc_simple(type, flags), nlmsg_free);
  check(nlmsg_append(request.get(), &header, sizeof header, NLMSG_ALIGNTO), "write a request");
  return request;
}

int send_request(nl_sock* socket, NetlinkMessage request) { return nl_send_sync(socket, request.release()); }

const rtmsg& route_in(const NetlinkMessage& message) {
  return *static_cast<const rtmsg*>(nlmsg_data(nlmsg_hdr(message.get())));
}

nlattr* attribute_of(const NetlinkMessage& route, int type) {
  return nlmsg_find_attr(nlmsg_hdr(route.get()), sizeof(rtmsg), type);
}

std::vector<NetlinkMessage> list_routes(nl_sock* socket) {
  std::vector<NetlinkMessage> routes;
  const auto callbacks = own(nl_cb_alloc(NL_CB_DEFAULT), nl_cb_put);
  const auto keep = [](nl_msg* route, void* list) -> int {
    nlmsg_get(route);
    static_cast<std::vector<NetlinkMessage>*>(list)->emplace_back(route, nlmsg_free);
    return NL_OK;
  };
  nl_cb_set(callbacks.get(), NL_CB_VALID, NL_CB_CUSTOM, keep, &routes);
  check(nl_rtgen_request(socket, RTM_GETROUTE, AF_UNSPEC, NLM_F_DUMP), "ask for the routes");
  check(nl_recvmsgs(socket, callbacks.get()), "list the routes");
  std::erase_if(routes, [](const NetlinkMessage& message) {
    const rtmsg& route = route_in(message);
    return (route.rtm_family != AF_INET && route.rtm_family != AF_INET6) ||
           (route.rtm_flags & RTM_F_CLONED) != 0;
  });
  return routes;
}

// A request that has only what tells `route` from the others of a table.
NetlinkMessage request_at_place_of(const NetlinkMessage& route, int type, uint8_t table, uint8_t route_type) {
  const rtmsg& was = route_in(route);
  const bool is_removal = type == RTM_DELROUTE;
  NetlinkMessage request =
      new_request(type, is_removal ? 0 : NLM_F_CREATE | NLM_F_REPLACE,
                  rtmsg{.rtm_family = was.rtm_family,
                        .rtm_dst_len = was.rtm_dst_len,
                        .rtm_src_len = was.rtm_src_len,
                        .rtm_tos = was.rtm_tos,
                        .rtm_table = table,
                        .rtm_scope = static_cast<uint8_t>(is_removal ? RT_SCOPE_NOWHERE : RT_SCOPE_UNIVERSE),
                        .rtm_type = route_type});
  for (const int part : {RTA_DST, RTA_SRC, RTA_PRIORITY}) {
    if (const nlattr* const given = attribute_of(route, part))
      nla_put(request.get(), part, nla_len(given), nla_data(given));
  }
  return request;
}

std::string bytes_of(const NetlinkMessage& message) {
  const nlmsghdr* const header = nlmsg_hdr(message.get());
  return {reinterpret_cast<const char*>(header), header->nlmsg_len};
}

enum class DeadHops : uint8_t { kKept, kLeftOut };

// The kernel lists other flags, as for a tunnel that no program has opened yet, but takes no route with them.
std::string copy_of_hops(const nlattr* hops, DeadHops dead) {
  std::string copy;
  const auto* hop = static_cast<const rtnexthop*>(nla_data(hops));
  for (int left = nla_len(hops); left > 0; left -= RTNH_ALIGN(hop->rtnh_len), hop = RTNH_NEXT(hop)) {
    if (dead == DeadHops::kLeftOut && (hop->rtnh_flags & RTNH_F_DEAD) != 0) continue;
    const size_t flags = copy.size() + offsetof(rtnexthop, rtnh_flags);
    copy.append(reinterpret_cast<const char*>(hop), RTNH_ALIGN(hop->rtnh_len));
    copy[flags] &= RTNH_F_ONLINK;
  }
  return copy;
}

// The whole seconds that an IPv6 route has left, if it expires. One that has expired is listed for a while.
std::optional<int32_t> lifetime_of(const NetlinkMessage& route) {
  const nlattr* const info = attribute_of(route, RTA_CACHEINFO);
  const int32_t ticks = info == nullptr ? 0 : static_cast<const rta_cacheinfo*>(nla_data(info))->rta_expires;
  if (ticks == 0) return std::nullopt;
  return ticks < 0 ? 0 : 1 + static_cast<int32_t>((ticks - 1) / ::sysconf(_SC_CLK_TCK));
}

NetlinkMessage copy_of_route(const NetlinkMessage& route, uint8_t table,
                             const std::string& congestion_control, DeadHops dead = DeadHops::kKept) {
  rtmsg header = route_in(route);
  header.rtm_table = table;
  header.rtm_flags &= RTNH_F_ONLINK;
  NetlinkMessage copy = new_request(RTM_NEWROUTE, NLM_F_CREATE | NLM_F_REPLACE, header);
  nlmsghdr* const original = nlmsg_hdr(route.get());
  int left = nlmsg_attrlen(original, sizeof header);
  for (nlattr* part = nlmsg_attrdata(original, sizeof header); nla_ok(part, left) != 0;
       part = nla_next(part, &left)) {
    const int type = nla_type(part);
    // A next hop's id is listed beside what it stands for.
    if (type == RTA_TABLE || type == RTA_CACHEINFO || type == RTA_NH_ID || type == RTA_METRICS) continue;
    const std::string bytes = type == RTA_MULTIPATH
                                  ? copy_of_hops(part, dead)
                                  : std::string(static_cast<const char*>(nla_data(part)), nla_len(part));
    check(nla_put(copy.get(), part->nla_type, static_cast<int>(bytes.size()), bytes.data()), "copy a route");
  }
  if (const std::optional<int32_t> seconds = lifetime_of(route))
    nla_put_s32(copy.get(), RTA_EXPIRES, *seconds);
  // A route keeps its own algorithm. That comes last, so that the copy of a copy has the same bytes.
  nlattr* const metrics = nla_nest_start(copy.get(), RTA_METRICS);
  const char* algorithm = congestion_control.c_str();
  if (const nlattr* const given = attribute_of(route, RTA_METRICS)) {
    left = nla_len(given);
    for (auto* metric = static_cast<nlattr*>(nla_data(given)); nla_ok(metric, left) != 0;
         metric = nla_next(metric, &left)) {
      if (nla_type(metric) == RTAX_CC_ALGO) {
        algorithm = nla_get_string(metric);
      } else {
        nla_put(copy.get(), metric->nla_type, nla_len(metric), nla_data(metric));
      }
    }
  }
  nla_put_string(copy.get(), RTAX_CC_ALGO, algorithm);
  nla_nest_end(copy.get(), metrics);
  return copy;
}

// A veth otherwise gets a queue, with its sysfs folders, for every processor.
void describe_veth_end(rtnl_link* end, const char* name, unsigned flags) {
  rtnl_link_set_name(end, name);
  rtnl_link_set_num_tx_queues(end, 1);
  rtnl_link_set_num_rx_queues(end, 1);
  rtnl_link_set_flags(end, flags | IFF_NOARP);
  rtnl_link_unset_flags(end, IFF_MULTICAST);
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

void Netlink::bring_up(int interface) {
  const auto link = own(rtnl_link_alloc(), rtnl_link_put);
  rtnl_link_set_ifindex(link.get(), interface);
  rtnl_link_set_flags(link.get(), IFF_UP);
  check(rtnl_link_add(socket_.get(), link.get(), 0), "bring an interface up");
}

void Netlink::set_group(int interface, uint32_t group) {
  const auto link = own(rtnl_link_alloc(), rtnl_link_put);
  rtnl_link_set_ifindex(link.get(), interface);
  rtnl_link_set_group(link.get(), group);
  check(rtnl_link_add(socket_.get(), link.get(), 0), "put an interface in a group");
}

void Netlink::add_address(int interface, const std::string& address) {
  const auto assignment = own(rtnl_addr_alloc(), rtnl_addr_put);
  rtnl_addr_set_ifindex(assignment.get(), interface);
  rtnl_addr_set_flags(assignment.get(), IFA_F_NODAD);
  check(rtnl_addr_set_local(assignment.get(), parse_address(address).get()), "set the address " + address);
  check_added(rtnl_addr_add(socket_.get(), assignment.get(), NLM_F_EXCL), "add the address " + address);
}

void Netlink::add_default_route(int interface, const std::string& next_hop, uint8_t table,
                                const std::string& congestion_control) {
  const auto gateway = parse_address(next_hop);
  const auto route = own(rtnl_route_alloc(), rtnl_route_put);
  check(rtnl_route_set_dst(route.get(), parse_address("default", nl_addr_get_family(gateway.get())).get()),
        "set the default route");
  auto hop = own(rtnl_route_nh_alloc(), rtnl_route_nh_free);
  rtnl_route_nh_set_ifindex(hop.get(), interface);
  rtnl_route_nh_set_gateway(hop.get(), gateway.get());
  rtnl_route_add_nexthop(route.get(), hop.release());
  rtnl_route_set_table(route.get(), table);
  rtnl_route_set_flags(route.get(), RTNH_F_ONLINK);
  nl_msg* request = nullptr;
  check(rtnl_route_build_add_request(route.get(), NLM_F_EXCL, &request), "describe a route");
  if (!congestion_control.empty()) {
    nlattr* const metrics = nla_nest_start(request, RTA_METRICS);
    nla_put_string(request, RTAX_CC_ALGO, congestion_control.c_str());
    nla_nest_end(request, metrics);
  }
  check_added(nl_send_sync(socket_.get(), request), "add a route through " + next_hop);
}

// The table is never without a route meanwhile, since a program may be connecting.
void Netlink::copy_main_table(uint8_t table, const std::string& congestion_control) {
  const std::vector<NetlinkMessage> routes = list_routes(socket_.get());
  const auto removal_of = [&](const NetlinkMessage& route) {
    return request_at_place_of(route, RTM_DELROUTE, table, RTN_UNSPEC);
  };
  std::set<std::string> places, copies;
  for (const NetlinkMessage& route : routes) {
    if (route_in(route).rtm_table == table)
      copies.insert(bytes_of(copy_of_route(route, table, congestion_control)));
  }
  for (const NetlinkMessage& route : routes) {
    if (route_in(route).rtm_table != RT_TABLE_MAIN || lifetime_of(route) == 0 ||
        !places.insert(bytes_of(removal_of(route))).second)
      continue;
    // An IPv6 route that is replaced forgets its paths' MTUs.
    NetlinkMessage copy = copy_of_route(route, table, congestion_control);
    if (copies.contains(bytes_of(copy))) continue;
    if (send_request(socket_.get(), std::move(copy)) >= 0) continue;
    // A route keeps a hop whose interface has gone down, but no new one may have it.
    if (attribute_of(route, RTA_MULTIPATH) != nullptr &&
        send_request(socket_.get(), copy_of_route(route, table, congestion_control, DeadHops::kLeftOut)) >= 0)
      continue;
    // For a route that cannot be copied, this sends the kernel on to the main table.
    send_request(socket_.get(), request_at_place_of(route, RTM_NEWROUTE, table, RTN_THROW));
  }
  for (const NetlinkMessage& route : routes) {
    if (route_in(route).rtm_table == table && !places.contains(bytes_of(removal_of(route))))
      send_request(socket_.get(), removal_of(route));  // It may have gone with its interface.
  }
}

// The rules share the main table's priority, so that any of an application's comes before them.
void Netlink::send_tcp_to(uint8_t table, uint32_t mark, uint32_t group, int family) {
  constexpr uint32_t kMainPriority = 32'766;
  enum Match : uint8_t { kAny, kMarked, kTcp, kTcpOutsideGroup };
  const auto change = [&](int type, Match match, uint8_t asked, uint8_t action = FR_ACT_TO_TBL) {
    NetlinkMessage rule =
        new_request(type, type == RTM_NEWRULE ? NLM_F_CREATE : 0,
                    fib_rule_hdr{.family = static_cast<uint8_t>(family), .table = asked, .action = action});
    nla_put_u32(rule.get(), FRA_PRIORITY, action == FR_ACT_NOP ? kMainPriority + 1 : kMainPriority);
    if (action == FR_ACT_GOTO) nla_put_u32(rule.get(), FRA_GOTO, kMainPriority + 1);
    if (match == kMarked) nla_put_u32(rule.get(), FRA_FWMARK, mark);
    if (match == kTcp || match == kTcpOutsideGroup) {
      nla_put_string(rule.get(), FRA_IIFNAME, "lo");  // Not what the station forwards.
      nla_put_u8(rule.get(), FRA_IP_PROTO, IPPROTO_TCP);
    }
    if (match == kTcpOutsideGroup) nla_put_u32(rule.get(), FRA_SUPPRESS_IFGROUP, group);
    check(send_request(socket_.get(), std::move(rule)), "change a routing rule");
  };
  change(RTM_DELRULE, kAny, RT_TABLE_MAIN);
  change(RTM_NEWRULE, kMarked, RT_TABLE_MAIN);
  change(RTM_NEWRULE, kAny, RT_TABLE_UNSPEC, FR_ACT_NOP);  // The next one needs a rule to go to.
  change(RTM_NEWRULE, kMarked, RT_TABLE_UNSPEC, FR_ACT_GOTO);
  change(RTM_NEWRULE, kTcpOutsideGroup, table);
  change(RTM_NEWRULE, kTcpOutsideGroup, RT_TABLE_MAIN);
  change(RTM_NEWRULE, kTcp, table);
  change(RTM_NEWRULE, kAny, RT_TABLE_MAIN);
}

void Netlink::add_neighbour(int interface, const std::string& address) {
  const auto neighbour = own(rtnl_neigh_alloc(), rtnl_neigh_put);
  rtnl_neigh_set_ifindex(neighbour.get(), interface);
  check(rtnl_neigh_set_dst(neighbour.get(), parse_address(address).get()), "set the neighbour " + address);
  rtnl_neigh_set_lladdr(neighbour.get(), hardware_address(kHubHardwareAddress).get());
  rtnl_neigh_set_state(neighbour.get(), NUD_PERMANENT);
  check(rtnl_neigh_add(socket_.get(), neighbour.get(), NLM_F_CREATE | NLM_F_REPLACE),
        "add the neighbour " + address);
}

std::optional<uint64_t> frames_dropped_by(const FileDescriptor& socket, int interface) {
  const sockaddr_nl any_port{.nl_family = AF_NETLINK};
  FileDescriptor copy{fcntl(socket.get(), F_DUPFD_CLOEXEC, 0), "copy a netlink socket"};
  // libnl takes only a bound socket. This fails if an earlier call has bound it.
  [[maybe_unused]] const int bound =
      bind(copy.get(), reinterpret_cast<const sockaddr*>(&any_port), sizeof any_port);
  const auto netlink = own(nl_socket_alloc(), nl_socket_free);
  check(nl_socket_set_fd(netlink.get(), NETLINK_ROUTE, copy.get()), "use a netlink socket");
  copy.release();
  rtnl_link* found = nullptr;
  if (rtnl_link_get_kernel(netlink.get(), interface, nullptr, &found) < 0) return std::nullopt;
  return rtnl_link_get_stat(own(found, rtnl_link_put).get(), RTNL_LINK_TX_DROPPED);
}

}  // namespace skein
