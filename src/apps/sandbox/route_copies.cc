#include "apps/sandbox/route_copies.hh"

#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include <cstring>
#include <map>
#include <stdexcept>

#include "apps/sandbox/netlink.hh"
#include "apps/sandbox/raw_netlink.hh"
#include "apps/sandbox/source_routes.hh"
#include "base/file_descriptor.hh"

namespace skein {
namespace {

// Those of `attributes` that have one of these types.
std::string only(std::string_view attributes, std::initializer_list<uint16_t> types) {
  std::string kept;
  for (const uint16_t type : types) {
    const std::string_view payload = raw_netlink::find(attributes, type);
    if (!payload.empty()) kept += raw_netlink::attribute(type, payload);
  }
  return kept;
}

// The attributes of a route's first next hop on that interface, if it has one.
std::optional<std::string_view> hop_by(int interface, std::string_view attributes) {
  if (raw_netlink::find(attributes, RTA_OIF) == bytes_of(interface)) return attributes;
  for (std::string_view hops = raw_netlink::find(attributes, RTA_MULTIPATH); !hops.empty();) {
    rtnexthop hop{};
    std::memcpy(&hop, hops.data(), sizeof hop);
    if (hop.rtnh_ifindex == interface) return hops.substr(sizeof hop, hop.rtnh_len - sizeof hop);
    hops.remove_prefix(hop.rtnh_len);
  }
  return std::nullopt;
}

// The bodies of requests for copies, by what tells the routes of one table apart.
using Copies = std::map<std::string, std::string>;

void note_copy(Copies& copies, rtmsg header, std::string_view attributes, int interface) {
  const std::optional<std::string_view> hop = hop_by(interface, attributes);
  if (!hop) return;
  header.rtm_table = RT_TABLE_UNSPEC;
  header.rtm_protocol = kOwnRoutingProtocol;
  // The route that leads to the next hop may be copied after this one.
  header.rtm_flags = only(*hop, {RTA_GATEWAY, RTA_VIA}).empty() ? 0 : RTNH_F_ONLINK;
  const std::string place = only(attributes, {RTA_DST, RTA_SRC, RTA_PRIORITY});
  const rtmsg kind{header.rtm_family, header.rtm_dst_len, header.rtm_src_len, header.rtm_tos};
  copies.try_emplace(std::string{bytes_of(kind)} + place,
                     std::string{bytes_of(header)} + place + raw_netlink::number(RTA_OIF, interface) +
                         only(attributes, {RTA_METRICS, RTA_PREFSRC, RTA_PREF}) +
                         only(*hop, {RTA_GATEWAY, RTA_VIA, RTA_FLOW, RTA_ENCAP_TYPE, RTA_ENCAP}));
}

std::string_view options_of(std::string_view copy) {
  return copy.empty() ? copy : raw_netlink::find(copy.substr(sizeof(rtmsg)), RTA_METRICS);
}

}  // namespace

// A copy that is right stays untouched, since it holds the MTUs that have been learned of its paths.
bool copy_routes_to_link(int interface, uint32_t table) {
  constexpr std::string_view kAttempt = "list an endpoint's routes";
  const FileDescriptor kernel{socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE), kAttempt};
  // News can come before the routes that it ends have gone. This waits for the kernel's lock, and a list may
  // not.
  report_on_interface(kernel.get(), interface);
  const auto routes = raw_netlink::list_through(kernel.get(), RTM_GETROUTE, bytes_of(rtmsg{}));
  if (!routes) throw std::runtime_error(std::string{kAttempt});
  Copies wanted, present;
  for (const std::string& route : *routes) {
    rtmsg header{};
    std::memcpy(&header, route.data(), sizeof header);
    const std::string_view attributes = std::string_view{route}.substr(sizeof header);
    const bool is_ip = header.rtm_family == AF_INET || header.rtm_family == AF_INET6;
    if (!is_ip || header.rtm_type != RTN_UNICAST || (header.rtm_flags & RTM_F_CLONED) != 0) continue;
    if (header.rtm_table == RT_TABLE_MAIN) {
      note_copy(wanted, header, attributes, interface);
    } else if (header.rtm_protocol == kOwnRoutingProtocol &&
               raw_netlink::find(attributes, RTA_TABLE) == bytes_of(table)) {
      note_copy(present, header, attributes, interface);
    }
  }
  // The kernel refuses one only if the route or its interface has changed again, and news of that follows.
  const auto ask = [&](uint16_t type, uint16_t flags, const std::string& copy) {
    raw_netlink::ask_through(
        kernel.get(),
        raw_netlink::request(type, flags | NLM_F_ACK, copy + raw_netlink::number(RTA_TABLE, table)));
  };
  bool has_new_options = false;
  for (const auto& [key, copy] : wanted) {
    const auto node = present.extract(key);
    const std::string old = node.empty() ? "" : node.mapped();
    if (old != copy) ask(RTM_NEWROUTE, NLM_F_CREATE | NLM_F_REPLACE, copy);
    has_new_options = has_new_options || options_of(old) != options_of(copy);
  }
  for (const auto& [key, copy] : present) {
    ask(RTM_DELROUTE, 0, copy);
    has_new_options = has_new_options || !options_of(copy).empty();
  }
  return has_new_options;
}

}  // namespace skein
