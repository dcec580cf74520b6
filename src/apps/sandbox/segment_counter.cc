#include "apps/sandbox/segment_counter.hh"

#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <linux/pkt_cls.h>
#include <linux/rtnetlink.h>

#include <algorithm>
#include <system_error>

#include "apps/sandbox/netlink.hh"
#include "apps/sandbox/raw_netlink.hh"

namespace skein {
namespace {

constexpr uint32_t kIngressHandle = TC_H_MAJ(TC_H_INGRESS);

bool change_ingress(uint16_t type, uint16_t flags, const tcmsg& header, const std::string& attributes) try {
  raw_netlink::ask(NETLINK_ROUTE,
                   raw_netlink::request(type, flags | NLM_F_ACK, std::string{bytes_of(header)} + attributes),
                   "change an ingress queue");
  return true;
} catch (const std::system_error&) {
  return false;
}

bool change_ingress_queue(uint16_t type, uint16_t flags, int interface) {
  return change_ingress(type, flags,
                        {.tcm_ifindex = interface, .tcm_handle = kIngressHandle, .tcm_parent = TC_H_INGRESS},
                        raw_netlink::text(TCA_KIND, "ingress"));
}

// The kernel passes over a queue that has no filter. Its rank is one that nobody else is likely to use.
bool change_idle_filter(uint16_t type, uint16_t flags, int interface, const std::string& options = {}) {
  constexpr uint32_t kRank = 0xff5e;
  return change_ingress(type, flags,
                        {.tcm_ifindex = interface,
                         .tcm_parent = TC_H_MAKE(kIngressHandle, TC_H_MIN_INGRESS),
                         .tcm_info = TC_H_MAKE(kRank << 16, htons(ETH_P_ALL))},
                        raw_netlink::text(TCA_KIND, "u32") + options);
}

}  // namespace

SegmentCounter::SegmentCounter(int interface)
    : interface_(interface),
      has_own_queue_(change_ingress_queue(RTM_NEWQDISC, NLM_F_CREATE | NLM_F_EXCL, interface)) {
  const std::string no_keys = raw_netlink::attribute(TCA_U32_SEL, std::string(sizeof(tc_u32_sel), '\0'));
  change_idle_filter(RTM_NEWTFILTER, NLM_F_CREATE, interface, raw_netlink::nest(TCA_OPTIONS, no_keys));
  at_start_ = Netlink{}.count_ingress(interface).value_or(at_start_);
}

SegmentCounter::~SegmentCounter() {
  change_idle_filter(RTM_DELTFILTER, 0, interface_);
  if (has_own_queue_) change_ingress_queue(RTM_DELQDISC, 0, interface_);
}

uint64_t SegmentCounter::count() {
  const std::optional<uint64_t> now = Netlink{}.count_ingress(interface_);
  if (!now) at_start_ = UINT64_MAX;
  return std::max(now.value_or(0), at_start_) - at_start_;
}

}  // namespace skein
