#include "apps/sandbox/source_routes.hh"

#include <arpa/inet.h>
#include <linux/fib_rules.h>
#include <linux/filter.h>

#include <array>

#include "apps/sandbox/lan.hh"
#include "apps/sandbox/raw_netlink.hh"
#include "apps/sandbox/stations.hh"

namespace skein {
namespace {

constexpr uint32_t kListenersMark = 0x736b'6e00;

struct RoutingRule {
  std::string from, to;  // Prefixes or addresses. Empty for any.
  uint32_t table = RT_TABLE_MAIN;
  uint8_t action = FR_ACT_TO_TBL;
  std::string attributes;  // Any others.
};

// Appends the attribute, and returns the prefix's length.
uint8_t add_prefix(std::string& attributes, uint16_t type, uint8_t family, const std::string& prefix) {
  if (prefix.empty()) return 0;
  const size_t slash = prefix.find('/'), size = family == AF_INET ? sizeof(in_addr) : sizeof(in6_addr);
  std::array<char, sizeof(in6_addr)> address{};
  ensure(inet_pton(family, prefix.substr(0, slash).c_str(), address.data()) == 1, "a rule has one family");
  attributes += raw_netlink::attribute(type, {address.data(), size});
  return static_cast<uint8_t>(slash == std::string::npos ? 8 * size : std::stoul(prefix.substr(slash + 1)));
}

void add_routing_rule(uint8_t family, uint32_t priority, const RoutingRule& rule) {
  std::string attributes = rule.attributes + raw_netlink::number(FRA_PRIORITY, priority) +
                           raw_netlink::number(FRA_TABLE, rule.table) +
                           raw_netlink::number(FRA_PROTOCOL, kOwnRoutingProtocol);
  const fib_rule_hdr header{.family = family,
                            .dst_len = add_prefix(attributes, FRA_DST, family, rule.to),
                            .src_len = add_prefix(attributes, FRA_SRC, family, rule.from),
                            .action = rule.action};
  raw_netlink::ask(
      NETLINK_ROUTE,
      raw_netlink::request(RTM_NEWRULE, NLM_F_CREATE | NLM_F_ACK, std::string{bytes_of(header)} + attributes),
      "route by source address, as an endpoint with several links must");
}

void add_rules_of_family(uint8_t family, const StationSpec& link, const std::string& address,
                         const std::string& lan) {
  constexpr uint32_t kFirstPriority = 32'000, kStep = 10;  // A program's own rules come before.
  const uint32_t table = table_of_link(link.rank);
  const auto add = [&](uint32_t step, const RoutingRule& rule) {
    add_routing_rule(family, kFirstPriority + kStep * step + link.rank, rule);
  };
  const auto tie_to_link = [&](const std::string& source) {
    add(1, {.from = source, .to = lan});
    add(2, {.from = source, .table = table});
    add(3, {.from = source, .table = RT_TABLE_UNSPEC, .action = FR_ACT_UNREACHABLE});
  };
  tie_to_link(address);
  for (const StationAlias& alias : link.aliases) {
    if (is_ipv6(alias.address) == is_ipv6(address)) tie_to_link(alias.address);
  }
  add(5, {.table = table, .attributes = raw_netlink::text(FRA_OIFNAME, link.interface_name)});
  if (link.rank > 0) return;
  add(0, {.attributes = raw_netlink::number(FRA_FWMARK, kListenersMark)});
  add(4, {.attributes = raw_netlink::number(FRA_SUPPRESS_PREFIXLEN, uint32_t{0})});
}

// It keeps no packet. In IPv6 it must ask for errors, of which its least buffer holds one or two.
FileDescriptor open_mtu_listener(int family, int protocol) {
  constexpr std::string_view kAttempt = "listen for paths' MTUs";
  FileDescriptor listener{socket(family, SOCK_RAW | SOCK_CLOEXEC, protocol), kAttempt};
  const auto set = [&](int level, int option, const auto& value) {
    check_call(setsockopt(listener.get(), level, option, &value, sizeof value), kAttempt);
  };
  sock_filter keep_nothing = BPF_STMT(BPF_RET | BPF_K, 0);
  set(SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{1, &keep_nothing});
  set(SOL_SOCKET, SO_RCVBUF, 0);
  set(SOL_SOCKET, SO_MARK, kListenersMark);
  if (family == AF_INET6) set(IPPROTO_IPV6, IPV6_RECVERR, 1);
  return listener;
}

}  // namespace

void add_source_rules(const StationSpec& link, uint32_t endpoint) {
  const LanPlace lan{endpoint, 0};
  add_rules_of_family(AF_INET, link, link.ipv4, lan.ipv4() + "/24");
  if (kernel_has_ipv6()) add_rules_of_family(AF_INET6, link, link.ipv6, lan.ipv6() + "/120");
}

std::vector<FileDescriptor> listen_for_path_mtus() {
  std::vector<FileDescriptor> listeners;
  listeners.push_back(open_mtu_listener(AF_INET, IPPROTO_UDP));
  listeners.push_back(open_mtu_listener(AF_INET, IPPROTO_ICMP));
  if (!kernel_has_ipv6()) return listeners;
  listeners.push_back(open_mtu_listener(AF_INET6, IPPROTO_UDP));
  listeners.push_back(open_mtu_listener(AF_INET6, IPPROTO_ICMPV6));
  return listeners;
}

}  // namespace skein
