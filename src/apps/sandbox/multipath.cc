#include "apps/sandbox/multipath.hh"

#include <arpa/inet.h>
#include <linux/genetlink.h>
#include <linux/mptcp.h>

#include <system_error>

#include "apps/sandbox/raw_netlink.hh"
#include "apps/sandbox/stations.hh"
#include "base/errors.hh"
#include "base/files.hh"

namespace skein {
namespace {

constexpr const char* kMultipathSwitch = "/proc/sys/net/mptcp/enabled";
constexpr uint32_t kMostSubflows = 8;  // Linux's limit, and that of a namespace's addresses too.

std::string ask_family(uint16_t family, uint8_t command, std::string_view attributes) {
  const genlmsghdr header{.cmd = command, .version = 1};
  return raw_netlink::ask(
      NETLINK_GENERIC,
      raw_netlink::request(family, NLM_F_ACK, std::string{bytes_of(header)}.append(attributes)),
      "set up MPTCP");
}

// False if the kernel has no MPTCP, or keeps it from this user.
bool switch_multipath_on() try {
  write_file(kMultipathSwitch, "1");
  return true;
} catch (const std::system_error&) {
  return false;
}

uint16_t find_path_manager() {
  const std::string answer =
      ask_family(GENL_ID_CTRL, CTRL_CMD_GETFAMILY, raw_netlink::text(CTRL_ATTR_FAMILY_NAME, MPTCP_PM_NAME));
  uint16_t family = 0;
  raw_netlink::find(std::string_view{answer}.substr(sizeof(genlmsghdr)), CTRL_ATTR_FAMILY_ID)
      .copy(reinterpret_cast<char*>(&family), sizeof family);
  return family;
}

template <typename Address>
void offer_address(uint16_t manager, uint16_t family, uint16_t type, const std::string& text, uint32_t uses) {
  using raw_netlink::number;
  Address address{};
  ensure(inet_pton(family, text.c_str(), &address) == 1, "a station has addresses");
  ask_family(manager, MPTCP_PM_CMD_ADD_ADDR,
             raw_netlink::nest(MPTCP_PM_ATTR_ADDR, number(MPTCP_PM_ADDR_ATTR_FAMILY, family) +
                                                       number(type, address) +
                                                       number(MPTCP_PM_ADDR_ATTR_FLAGS, uses)));
}

}  // namespace

void offer_to_multipath(const StationSpec& station) try {
  using raw_netlink::number;
  if (!switch_multipath_on()) return;
  const uint16_t manager = find_path_manager();
  ask_family(
      manager, MPTCP_PM_CMD_SET_LIMITS,
      number(MPTCP_PM_ATTR_RCV_ADD_ADDRS, kMostSubflows) + number(MPTCP_PM_ATTR_SUBFLOWS, kMostSubflows));
  if (!station.has_siblings) return;
  // Of addresses that have both uses, Linux announces only the first. It must not be the first link's, or a
  // peer would open two subflows there.
  offer_address<in_addr>(manager, AF_INET, MPTCP_PM_ADDR_ATTR_ADDR4, station.ipv4,
                         MPTCP_PM_ADDR_FLAG_SUBFLOW | (station.rank == 1 ? MPTCP_PM_ADDR_FLAG_SIGNAL : 0));
  if (kernel_has_ipv6())
    offer_address<in6_addr>(manager, AF_INET6, MPTCP_PM_ADDR_ATTR_ADDR6, station.ipv6,
                            MPTCP_PM_ADDR_FLAG_SUBFLOW);
} catch (const std::system_error& error) {
  if (error.code() != std::errc::operation_not_permitted) throw;
  write_file(kMultipathSwitch, "0");
}

}  // namespace skein
