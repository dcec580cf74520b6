#include "dataplane/io/wire_plug.hh"

#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/bytes.hh"
#include "dataplane/io/socket_option.hh"
#include "dataplane/io/wire_frames.hh"

namespace skein {
namespace {

constexpr size_t kLongestJoinedFrame = 1 << 20;

// Empty if the frame had none.
std::string vlan_tag_in(const msghdr& received) {
  tpacket_auxdata facts{};
  if (const cmsghdr* const note = CMSG_FIRSTHDR(&received))
    std::memcpy(&facts, CMSG_DATA(note), sizeof facts);
  if ((facts.tp_status & TP_STATUS_VLAN_VALID) == 0) return {};
  return std::string{bytes_of(std::array<uint16_t, 2>{htons(facts.tp_vlan_tpid), htons(facts.tp_vlan_tci)})};
}

}  // namespace

WirePlug::WirePlug(const std::string& interface)
    : Plug({socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0), "take the frames of " + interface}),
      frame_(kLongestJoinedFrame, '\0') {
  interface_ = static_cast<int>(if_nametoindex(interface.c_str()));
  for (const int option : {PACKET_VNET_HDR, PACKET_IGNORE_OUTGOING, PACKET_AUXDATA})
    set_socket_option(file_, SOL_PACKET, option, 1);
  // The kernel doubles it. Only root may pass net.core.rmem_max.
  const int buffer_bytes = kMostWaiting * 2048;
  if (setsockopt(file(), SOL_SOCKET, SO_RCVBUFFORCE, &buffer_bytes, sizeof buffer_bytes) < 0)
    set_socket_option(file_, SOL_SOCKET, SO_RCVBUF, buffer_bytes);
  set_socket_option(file_, SOL_PACKET, PACKET_ADD_MEMBERSHIP,
                    packet_mreq{.mr_ifindex = interface_, .mr_type = PACKET_MR_PROMISC});
  const sockaddr_ll all{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL), .sll_ifindex = interface_};
  check_call(bind(file(), reinterpret_cast<const sockaddr*>(&all), sizeof all),
             "take the frames of " + interface);
  received_.emplace(interface_);
}

bool WirePlug::take(const Sink& sink) {
  Offloads offloads;
  std::array<iovec, 2> parts{{{&offloads, sizeof offloads}, {frame_.data(), frame_.size()}}};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(tpacket_auxdata))> notes{};
  msghdr received{.msg_iov = parts.data(),
                  .msg_iovlen = parts.size(),
                  .msg_control = notes.data(),
                  .msg_controllen = notes.size()};
  const ssize_t bytes = recvmsg(file(), &received, MSG_DONTWAIT);
  if (bytes < 0 && errno == EAGAIN) return false;
  if (bytes < 0 && errno == ENETDOWN) return true;  // The socket works again once the interface is up.
  // With EINVAL, the kernel has dropped a frame that Offloads cannot describe.
  if (bytes < 0 && errno != EINVAL) throw_system_error("read an interface");
  const std::string tag = bytes < 0 ? "" : vlan_tag_in(received);
  const auto with_tag = [&](std::string_view frame) {
    ++accounted_;
    tag.empty() ? sink(frame) : sink(std::string{frame}.insert(offsetof(ethhdr, h_proto), tag));
  };
  if (bytes < 0 || (received.msg_flags & MSG_TRUNC) != 0 ||
      !put_on_wire({frame_.data(), static_cast<size_t>(bytes) - sizeof offloads}, offloads, with_tag))
    ++unusable_;
  return true;
}

// The socket counts a joined frame as one. Once it is empty, whatever came before and was not passed on is
// lost. A card may only estimate how many segments it joined, so that alone is no proof of a loss.
uint64_t WirePlug::count_losses() {
  const uint64_t before = accounted_;
  account_for_drops();
  if (!has_dropped_) return 0;
  const uint64_t received = received_.value().count();
  pollfd waiting{.fd = file(), .events = POLLIN};
  const bool is_empty = poll(&waiting, 1, 0) == 0;
  account_for_drops();
  if (is_empty) accounted_ = std::max(accounted_, received);
  return accounted_ - before;
}

void WirePlug::account_for_drops() {
  tpacket_stats counts{};
  socklen_t size = sizeof counts;
  check_call(getsockopt(file(), SOL_PACKET, PACKET_STATISTICS, &counts, &size),
             "count an interface's frames");
  const uint64_t drops = counts.tp_drops + std::exchange(unusable_, 0);
  accounted_ += drops;
  has_dropped_ |= drops > 0;
}

bool WirePlug::put(std::string_view frame) {
  Offloads none;
  std::array<iovec, 2> parts{{{&none, sizeof none}, {const_cast<char*>(frame.data()), frame.size()}}};
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  return sendmsg(file(), &message, 0) >= 0;
}

}  // namespace skein
