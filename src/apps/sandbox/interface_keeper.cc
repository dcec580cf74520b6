#include "apps/sandbox/interface_keeper.hh"

#include <linux/net_namespace.h>
#include <net/if.h>
#include <netlink/attr.h>
#include <netlink/msg.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <cstring>
#include <functional>
#include <map>
#include <set>

#include "apps/sandbox/channel.hh"
#include "apps/sandbox/interface_news.hh"
#include "apps/sandbox/lan.hh"
#include "apps/sandbox/quiet_thread.hh"
#include "apps/sandbox/raw_netlink.hh"
#include "apps/sandbox/route_copies.hh"
#include "apps/sandbox/segmentation.hh"
#include "apps/sandbox/source_routes.hh"
#include "apps/sandbox/tcp_openings.hh"

namespace skein {
namespace {

uint32_t link_attribute(nlmsghdr* message, int type) {
  nlattr* const attribute = nlmsg_find_attr(message, sizeof(ifinfomsg), type);
  return attribute == nullptr ? 0 : nla_get_u32(attribute);
}

// Zeros for none.
HardwareAddress hardware_address_in(nlmsghdr* message) {
  HardwareAddress address{};
  nla_memcpy(address.data(), nlmsg_find_attr(message, sizeof(ifinfomsg), IFLA_ADDRESS), address.size());
  return address;
}

template <typename Repair>
void attempt_repair(Repair repair) try {
  repair();
} catch (const std::runtime_error&) {
  return;  // An application has changed the interface again, so another netlink event will follow.
}

template <typename Repair>
void mend(const Station& station, Repair repair) {
  attempt_repair([&] {
    enter_network(station.network);
    repair();
  });
}

std::string request_about(const Station& station) {
  const uint32_t any_family = AF_UNSPEC;
  return std::string{bytes_of(any_family)} + raw_netlink::number(NETNSA_FD, station.network.get());
}

// The hub hears only of namespaces that it has an id for. A device has no veth there to give it one.
void give_id_to(const Station& device) {
  const std::string body = request_about(device) + raw_netlink::number(NETNSA_NSID, device.number);
  raw_netlink::ask(NETLINK_ROUTE, raw_netlink::request(RTM_NEWNSID, NLM_F_ACK, body),
                   "watch a device's interface");
}

// As the calling thread's namespace knows it.
uint32_t namespace_id_of(const Station& station) {
  const std::string answer = raw_netlink::ask(
      NETLINK_ROUTE, raw_netlink::request(RTM_GETNSID, 0, request_about(station)), "watch an endpoint");
  uint32_t id = 0;
  raw_netlink::find(std::string_view{answer}.substr(sizeof(uint32_t)), NETNSA_NSID)
      .copy(reinterpret_cast<char*>(&id), sizeof id);
  return id;
}

// A cable makes a LAN where there is none, and its hardware address then says whose it is. Null for any other
// interface.
const Station* router_of_new_lan(nlmsghdr* message, const std::vector<Station>& stations) {
  const nlattr* const name = nlmsg_find_attr(message, sizeof(ifinfomsg), IFLA_IFNAME);
  if (name == nullptr || nla_strcmp(name, kLanInterface) != 0) return nullptr;
  for (const Station& station : stations) {
    if (hardware_address_in(message) == LanPlace{station.endpoint}.hardware_address()) return &station;
  }
  return nullptr;
}

// That of the namespace which a message came from, or 0.
uint32_t namespace_id_in(const msghdr& received) {
  uint32_t id = 0;
  if (const cmsghdr* const note = CMSG_FIRSTHDR(&received)) std::memcpy(&id, CMSG_DATA(note), sizeof id);
  return id;
}

struct KnownInterface {
  bool carries_ipv4 = true, carries_ipv6 = true;

  // Returns what the interface has lost, and can now have again.
  InterfaceParts update(nlmsghdr* message) {
    const unsigned flags = static_cast<const ifinfomsg*>(nlmsg_data(message))->ifi_flags;
    const bool is_up = (flags & IFF_UP) != 0;
    const KnownInterface before =
        std::exchange(*this, {is_up, is_up && link_attribute(message, IFLA_MTU) >= kLeastIpv6Mtu});
    return {.ipv4 = carries_ipv4 && !before.carries_ipv4,
            .ipv6 = carries_ipv6 && !before.carries_ipv6,
            .neighbours = is_up && (flags & IFF_NOARP) == 0};
  }
};

// `settle` is called whenever the socket has been emptied, and is told whether some news was lost. The kernel
// reports only the first loss until then.
template <typename Hear, typename Settle>
[[noreturn]] void follow_news(const FileDescriptor& news, Hear hear, Settle settle) {
  std::vector<nlmsghdr> buffer(4096);
  for (bool has_missed_some = false, is_settled = true;;) {
    iovec room{buffer.data(), buffer.size() * sizeof(nlmsghdr)};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> notes{};
    msghdr received{
        .msg_iov = &room, .msg_iovlen = 1, .msg_control = notes.data(), .msg_controllen = notes.size()};
    const ssize_t bytes = recvmsg(news.get(), &received, is_settled ? 0 : MSG_DONTWAIT);
    if (bytes < 0 && errno == ENOBUFS) has_missed_some = true;
    is_settled = bytes < 0 && errno == EAGAIN;
    if (is_settled) settle(std::exchange(has_missed_some, false));
    auto left = static_cast<int>(bytes);
    for (nlmsghdr* next = buffer.data(); nlmsg_ok(next, left) != 0; next = nlmsg_next(next, &left))
      hear(next, namespace_id_in(received));
  }
}

// `catch_up` is called after a loss.
template <typename Hear, typename CatchUp>
[[noreturn]] void follow_links(const FileDescriptor& news, Hear hear, CatchUp catch_up) {
  follow_news(
      news,
      [&](nlmsghdr* message, uint32_t namespace_id) {
        if (message->nlmsg_type == RTM_NEWLINK) hear(message, namespace_id);
      },
      [&](bool has_missed_some) {
        if (has_missed_some) catch_up();
      });
}

// It has a thread and a socket of its own, so that no repair of an interface delays a copy.
class RouteKeeper {
 public:
  RouteKeeper(std::multimap<uint32_t, const Station*> links, FileDescriptor stale_routes)
      : links_(std::move(links)), stale_routes_(std::move(stale_routes)) {}

  void operator()() {
    const auto hear = [this](nlmsghdr* message, uint32_t namespace_id) {
      const bool is_of_route = message->nlmsg_type == RTM_NEWROUTE || message->nlmsg_type == RTM_DELROUTE;
      if (!is_of_route || static_cast<const rtmsg*>(nlmsg_data(message))->rtm_table == RT_TABLE_MAIN)
        changed_.insert(namespace_id);
    };
    pass_over_openings();
    follow_news(news_, hear, std::bind_front(&RouteKeeper::settle, this));
  }

 private:
  void settle(bool has_missed_some) {
    for (const auto& [namespace_id, each] : links_) {
      const Station& link = *each;
      if (has_missed_some || changed_.contains(namespace_id)) mend(link, [&] { copy_routes_of(link); });
    }
    changed_.clear();
    pass_over_openings();
  }

  void copy_routes_of(const Station& link) {
    if (!copy_routes_to_link(link.interface, table_of_link(link.rank))) return;
    // In this order, a SYN that leaves its queue meanwhile is found by one or the other.
    const bool may_be_unseen = may_hold_back_an_opening();
    openings_.gather();
    if ((may_be_unseen || openings_.has_any_of(link.number)) && told_.insert(link.number).second)
      send(stale_routes_.get(), &link.number, sizeof link.number, MSG_DONTWAIT | MSG_NOSIGNAL);
  }

  // Returns once there is news. The kernel posts that before the call which makes a change returns, so the
  // connections that were gathered while there was none had the present routes.
  void pass_over_openings() {
    for (std::array<pollfd, 2> files{{{news_.get(), POLLIN, 0}, {openings_.fd(), POLLIN, 0}}};;) {
      openings_.gather();
      if (poll(files.data(), 1, 0) != 0) return;
      openings_.forget();
      poll(files.data(), files.size(), -1);
    }
  }

  std::multimap<uint32_t, const Station*> links_;  // By their namespace's id.
  FileDescriptor stale_routes_;
  // There is no news of the IPv4 routes that end with an interface, an address or a next hop.
  FileDescriptor news_ = listen_to_stations(RTMGRP_IPV4_ROUTE | RTMGRP_IPV6_ROUTE | RTMGRP_LINK |
                                            RTMGRP_IPV4_IFADDR | 1U << (RTNLGRP_NEXTHOP - 1));
  TcpOpenings openings_;
  std::set<uint32_t> changed_, told_;  // Namespaces, and stations.
};

class InterfaceKeeper {
 public:
  explicit InterfaceKeeper(const std::vector<Station>& stations)
      : stations_(stations), news_(listen_to_stations(RTMGRP_LINK)) {
    for (const Station& station : stations) {
      kept_.emplace(station.number, Kept{station});
      if (station.lan != 0) lans_.emplace(std::pair{namespace_id_of(station), station.lan}, Kept{station});
      for (const Station& device : station.on_lan) {
        give_id_to(device);
        kept_.emplace(device.number, Kept{device});
      }
    }
  }

  void operator()() {
    follow_links(news_, std::bind_front(&InterfaceKeeper::hear, this), [this] { catch_up(); });
  }

 private:
  struct Kept {
    const Station& station;
    KnownInterface known;
    // Nothing if news has been lost since.
    std::optional<HardwareAddress> on_lan =
        LanPlace{station.endpoint, station.is_device ? station.place : LanPlace::kRouter}.hardware_address();
  };

  Kept* subject_of(nlmsghdr* message, uint32_t namespace_id) {
    auto found = kept_.find(namespace_id);
    if (found == kept_.end() || !found->second.station.is_device)
      found = kept_.find(link_attribute(message, IFLA_LINK) - kFirstHubInterface);
    return found == kept_.end() ? nullptr : &found->second;
  }

  void hear(nlmsghdr* message, uint32_t namespace_id) {
    const auto& link = *static_cast<const ifinfomsg*>(nlmsg_data(message));
    hear_of_lan(message, {namespace_id, link.ifi_index});
    Kept* const kept = subject_of(message, namespace_id);
    if (kept == nullptr || link.ifi_index != kept->station.interface) return;
    if (link_attribute(message, IFLA_EVENT) == IFLA_EVENT_FEATURES) keep_packets_single(kept->station);
    if (kept->station.is_device) tell_lan(stations_.at(kept->station.owner), *kept, message);
    restore(kept->station, kept->known.update(message));
  }

  // Its members would otherwise send to an old hardware address for half a minute.
  static void tell_lan(const Station& router, Kept& member, nlmsghdr* message) {
    const std::optional<HardwareAddress> old = std::exchange(member.on_lan, hardware_address_in(message));
    if (old != member.on_lan) doubt_neighbours_on_lan(router, old);
  }

  static void doubt_neighbours_on_lan(const Station& router, const std::optional<HardwareAddress>& old) {
    const auto doubt = [&] { Netlink{}.doubt_neighbours(old); };
    mend(router, doubt);
    for (const Station& device : router.on_lan) mend(device, doubt);
  }

  // Some netlink events were lost, so every station is configured again.
  void catch_up() {
    for (auto& [number, kept] : kept_) {
      kept.known = {false, false};
      kept.on_lan.reset();
      keep_packets_single(kept.station);
      restore(kept.station, {.ipv4 = true, .ipv6 = true});
    }
    for (auto& [place, lan] : lans_) {
      lan.known = {false, false};
      lan.on_lan.reset();
      doubt_neighbours_on_lan(lan.station, {});
      restore_lan(lan.station, place.second);
    }
  }

  static void keep_packets_single(const Station& station) {
    if (!station.is_device) mend(station, [&] { turn_off_segmentation_offload(station.interface); });
  }

  static void restore(const Station& station, InterfaceParts parts) {
    if (parts.ipv4 || parts.ipv6 || parts.neighbours)
      mend(station, [&] { configure_interface(station, parts); });
  }

  static void restore_lan(const Station& router, int bridge) {
    mend(router, [&] { give_router_addresses(bridge, router.endpoint); });
  }

  // It may be of any other interface.
  void hear_of_lan(nlmsghdr* message, std::pair<uint32_t, int> place) {
    if (!lans_.contains(place)) {
      const Station* const router = router_of_new_lan(message, stations_);
      if (router == nullptr) return;
      lans_.emplace(place, Kept{*router});
    }
    Kept& lan = lans_.at(place);
    tell_lan(lan.station, lan, message);
    if (const InterfaceParts lost = lan.known.update(message); lost.ipv4 || lost.ipv6)
      restore_lan(lan.station, place.second);
  }

  const std::vector<Station>& stations_;
  FileDescriptor news_;
  std::map<uint32_t, Kept> kept_;                  // Stations and devices, by their numbers.
  std::map<std::pair<uint32_t, int>, Kept> lans_;  // By their namespace's id, and their number there.
};

}  // namespace

void keep_interfaces(const std::vector<Station>& stations) { start_quiet_thread(InterfaceKeeper{stations}); }

FileDescriptor keep_copies_of_routes(const std::vector<Station>& stations) {
  std::multimap<uint32_t, const Station*> links;
  for (const Station& station : stations) {
    if (station.has_siblings) links.emplace(namespace_id_of(station), &station);
  }
  SocketPair ends = make_socket_pair();
  if (!links.empty()) start_quiet_thread(RouteKeeper{std::move(links), std::move(ends.kept)});
  return std::move(ends.given);
}

void keep_on_lan(int interface, LanPlace place) {
  FileDescriptor news = listen_for_own_link_changes();
  join_lan(interface, place);
  start_quiet_thread([interface, place, news = std::move(news)] {
    KnownInterface known;
    const auto restore = [&](InterfaceParts lost) {
      attempt_repair([&] { join_lan(interface, place, lost); });
    };
    const auto hear = [&](nlmsghdr* message, uint32_t) {
      if (static_cast<const ifinfomsg*>(nlmsg_data(message))->ifi_index == interface)
        restore(known.update(message));
    };
    follow_links(news, hear, [&] {
      known = {false, false};
      restore({.ipv4 = true, .ipv6 = true});
    });
  });
}

}  // namespace skein
