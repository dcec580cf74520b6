#include "apps/sandbox/tcp_openings.hh"

#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/inet_diag.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "apps/sandbox/raw_netlink.hh"
#include "apps/sandbox/spec.hh"
#include "base/errors.hh"

namespace skein {
namespace {

std::optional<std::vector<std::string>> list(int protocol, uint16_t type, std::string_view question) {
  const FileDescriptor kernel{socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, protocol), "ask about an endpoint"};
  return raw_netlink::list_through(kernel.get(), type, question);
}

bool has_held_back_packets() {
  const auto queues = list(NETLINK_ROUTE, RTM_GETQDISC, bytes_of(tcmsg{}));
  return !queues || std::ranges::any_of(*queues, [](std::string_view queue) {
    tc_stats counts{};
    raw_netlink::find(queue.substr(sizeof(tcmsg)), TCA_STATS)
        .copy(reinterpret_cast<char*>(&counts), sizeof counts);
    return counts.qlen > 0 || counts.drops > 0;
  });
}

// A kernel that cannot list them may have some.
bool has_handshakes(uint8_t family) {
  const inet_diag_req_v2 question{.sdiag_family = family,
                                  .sdiag_protocol = IPPROTO_TCP,
                                  .idiag_states = 1 << TCP_SYN_SENT | 1 << TCP_SYN_RECV};
  const auto sockets = list(NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, bytes_of(question));
  return !sockets || !sockets->empty();
}

}  // namespace

bool may_hold_back_an_opening() {
  return has_held_back_packets() && (has_handshakes(AF_INET) || has_handshakes(AF_INET6));
}

TcpOpenings::TcpOpenings() {
  constexpr std::string_view kAttempt = "watch for new connections";
  constexpr uint32_t kFlagsInTcp = 13;
  std::array<sock_filter, 15> keep_syn{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_PROTOCOL)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ETH_P_IP, 0, 5),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, offsetof(iphdr, frag_off)),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, IP_OFFMASK, 10, 0),
      BPF_STMT(BPF_LDX | BPF_B | BPF_MSH, 0),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offsetof(iphdr, protocol)),
      BPF_STMT(BPF_JMP | BPF_JA, 3),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ETH_P_IPV6, 0, 6),
      BPF_STMT(BPF_LDX | BPF_W | BPF_IMM, sizeof(ip6_hdr)),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offsetof(ip6_hdr, ip6_nxt)),
      // Either has loaded its protocol, and its header's length.
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, IPPROTO_TCP, 0, 3),
      BPF_STMT(BPF_LD | BPF_B | BPF_IND, kFlagsInTcp),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, TH_SYN, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, 1),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  tap_ = {socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), kAttempt};
  const sock_fprog program{keep_syn.size(), keep_syn.data()};
  const int on = 1;
  check_call(setsockopt(tap_.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), kAttempt);
  check_call(setsockopt(tap_.get(), SOL_PACKET, PACKET_IGNORE_OUTGOING, &on, sizeof on), kAttempt);
  const sockaddr_ll all{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL)};
  check_call(bind(tap_.get(), reinterpret_cast<const sockaddr*>(&all), sizeof all), kAttempt);
}

// It takes only those that had come when it began, so that a flood cannot hold up its caller.
void TcpOpenings::gather() {
  tpacket_stats counts{};
  socklen_t size = sizeof counts;
  getsockopt(tap_.get(), SOL_PACKET, PACKET_STATISTICS, &counts, &size);
  has_missed_some_ = has_missed_some_ || counts.tp_drops > 0;
  for (uint32_t left = counts.tp_packets - counts.tp_drops; left > 0; --left) {
    sockaddr_ll way{};
    size = sizeof way;
    if (recvfrom(tap_.get(), nullptr, 0, 0, reinterpret_cast<sockaddr*>(&way), &size) >= 0)
      stations_.insert(static_cast<uint32_t>(way.sll_ifindex - kFirstHubInterface));
  }
}

}  // namespace skein
