#include "apps/sandbox/interface_keeper.hh"

#include <net/if.h>
#include <netlink/attr.h>
#include <netlink/msg.h>
#include <sys/socket.h>

#include "apps/sandbox/interface_news.hh"
#include "apps/sandbox/quiet_thread.hh"
#include "apps/sandbox/segmentation.hh"

namespace skein {
namespace {

constexpr uint32_t kLeastIpv6Mtu = 1280;

uint32_t link_attribute(nlmsghdr* message, int type) {
  nlattr* const attribute = nlmsg_find_attr(message, sizeof(ifinfomsg), type);
  return attribute == nullptr ? 0 : nla_get_u32(attribute);
}

template <typename Repair>
void mend(const Station& station, Repair repair) try {
  enter_network(station.network);
  repair(station);
} catch (const std::runtime_error&) {
  return;  // An application has changed the interface again, so another netlink event will follow.
}

class InterfaceKeeper {
 public:
  explicit InterfaceKeeper(const std::vector<Station>& stations)
      : stations_(stations), news_(listen_for_link_changes()), known_(stations.size()) {}

  void operator()() {
    std::vector<nlmsghdr> buffer(4096);
    while (true) {
      const ssize_t bytes = recv(news_.get(), buffer.data(), buffer.size() * sizeof(nlmsghdr), 0);
      if (bytes < 0 && errno == ENOBUFS) catch_up();
      auto left = static_cast<int>(bytes);
      for (nlmsghdr* next = buffer.data(); nlmsg_ok(next, left) != 0; next = nlmsg_next(next, &left))
        hear(next);
    }
  }

 private:
  struct Known {
    bool carries_ipv4 = true, carries_ipv6 = true, uses_arp = false;
  };

  void hear(nlmsghdr* message) {
    if (message->nlmsg_type != RTM_NEWLINK) return;
    const auto& link = *static_cast<const ifinfomsg*>(nlmsg_data(message));
    const uint32_t number = link_attribute(message, IFLA_LINK) - kFirstHubInterface;
    if (number >= stations_.size() || link.ifi_index != stations_[number].interface) return;
    if (link_attribute(message, IFLA_EVENT) == IFLA_EVENT_FEATURES) keep_packets_single(number);
    const bool is_up = (link.ifi_flags & IFF_UP) != 0;
    const Known now{is_up, is_up && link_attribute(message, IFLA_MTU) >= kLeastIpv6Mtu,
                    (link.ifi_flags & IFF_NOARP) == 0};
    const Known before = std::exchange(known_[number], now);
    restore(number, {.ipv4 = now.carries_ipv4 && !before.carries_ipv4,
                     .ipv6 = now.carries_ipv6 && !before.carries_ipv6,
                     .neighbours = is_up && now.uses_arp});
  }

  // Some netlink events were lost, so every station is configured again.
  void catch_up() {
    for (uint32_t number = 0; number < stations_.size(); ++number) {
      known_[number] = {false, false, false};
      keep_packets_single(number);
      restore(number, {.ipv4 = true, .ipv6 = true});
    }
  }

  void keep_packets_single(uint32_t number) const {
    mend(stations_[number], [](const Station& station) { turn_off_segmentation_offload(station.interface); });
  }

  void restore(uint32_t number, InterfaceParts parts) const {
    if (!parts.ipv4 && !parts.ipv6 && !parts.neighbours) return;
    mend(stations_[number], [&](const Station& station) { configure_interface(station, parts); });
  }

  const std::vector<Station>& stations_;
  FileDescriptor news_;
  std::vector<Known> known_;
};

}  // namespace

void keep_interfaces(const std::vector<Station>& stations) { start_quiet_thread(InterfaceKeeper{stations}); }

}  // namespace skein
