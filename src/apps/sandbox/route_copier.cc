#include "apps/sandbox/route_copier.hh"

#include <netlink/msg.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <mutex>

#include "apps/sandbox/quiet_thread.hh"
#include "base/errors.hh"

namespace skein {
namespace {

constexpr std::string_view kWatchRoutes = "watch an endpoint's routes";
constexpr uint8_t kCopyTable = 251;
constexpr uint32_t kStationInterfaceGroup = 0x736b;

// Or a copy that is under way would remove a route that the main table is about to get.
std::mutex& copies_mutex() {
  static std::mutex mutex;
  return mutex;
}

FileDescriptor listen_for_route_changes() {
  FileDescriptor news{socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_ROUTE),
                      kWatchRoutes};
  // An interface that comes up revives a route's hop in silence.
  const sockaddr_nl routes{.nl_family = AF_NETLINK,
                           .nl_groups = RTMGRP_IPV4_ROUTE | RTMGRP_IPV6_ROUTE | RTMGRP_LINK};
  check_call(bind(news.get(), reinterpret_cast<const sockaddr*>(&routes), sizeof routes), kWatchRoutes);
  // A next hop takes its routes away in silence. Before Linux 5.3 there are none, and this fails.
  const int next_hops = RTNLGRP_NEXTHOP;
  setsockopt(news.get(), SOL_NETLINK, NETLINK_ADD_MEMBERSHIP, &next_hops, sizeof next_hops);
  return news;
}

// Reads all that is waiting. Other tables count, since the loss of an address takes routes away in silence.
// That of a next hop is told before its routes go, which a first copy may miss, but has to wait for.
unsigned copies_called_for(const FileDescriptor& news) {
  std::vector<nlmsghdr> buffer(4096);
  for (unsigned copies = 0;;) {
    auto left = static_cast<int>(recv(news.get(), buffer.data(), buffer.size() * sizeof(nlmsghdr), 0));
    if (left < 0 && errno != ENOBUFS) return copies;
    if (left < 0) copies = 2;  // Some events were lost.
    for (nlmsghdr* next = buffer.data(); nlmsg_ok(next, left) != 0; next = nlmsg_next(next, &left)) {
      if (next->nlmsg_type != RTM_NEWROUTE && next->nlmsg_type != RTM_DELROUTE) {
        copies = 2;
        continue;
      }
      const auto& route = *static_cast<const rtmsg*>(nlmsg_data(next));
      if (route.rtm_table != kCopyTable && (route.rtm_flags & RTM_F_CLONED) == 0)
        copies = std::max(copies, 1U);
    }
  }
}

[[noreturn]] void follow_routes(const FileDescriptor& events, const std::vector<Station>& stations) {
  while (true) {
    epoll_event event{};
    if (epoll_wait(events.get(), &event, 1, -1) != 1) continue;
    const Station& station = stations[event.data.u32];
    unsigned copies = copies_called_for(station.route_news);
    if (copies == 0) continue;
    try {
      enter_network(station.network);
      const std::lock_guard lock{copies_mutex()};
      while (copies-- > 0) Netlink{}.copy_main_table(kCopyTable, station.congestion_control);
    } catch (const std::runtime_error&) {
      continue;  // An application has changed the routes again, so another event will follow.
    }
  }
}

}  // namespace

FileDescriptor send_tcp_to_copied_routes(const Station& station) {
  Netlink netlink;
  netlink.set_group(station.interface, kStationInterfaceGroup);
  netlink.send_tcp_to(kCopyTable, kOwnChoiceMark, kStationInterfaceGroup, AF_INET);
  if (kernel_has_ipv6()) netlink.send_tcp_to(kCopyTable, kOwnChoiceMark, kStationInterfaceGroup, AF_INET6);
  return listen_for_route_changes();
}

void add_copied_default_route(const Station& station, Netlink& netlink, const std::string& next_hop) {
  const std::lock_guard lock{copies_mutex()};
  netlink.add_default_route(station.interface, next_hop, kCopyTable, station.congestion_control);
  netlink.add_default_route(station.interface, next_hop);
}

void keep_routes_copied(const std::vector<Station>& stations) {
  if (std::ranges::none_of(stations, &Station::routes_choose_congestion_control)) return;
  FileDescriptor events{epoll_create1(EPOLL_CLOEXEC), kWatchRoutes};
  for (const Station& station : stations) {
    if (!station.route_news) continue;
    epoll_event wanted{.events = EPOLLIN, .data = {.u32 = station.number}};
    check_call(epoll_ctl(events.get(), EPOLL_CTL_ADD, station.route_news.get(), &wanted), kWatchRoutes);
  }
  start_quiet_thread([events = std::move(events), &stations] { follow_routes(events, stations); });
}

}  // namespace skein
