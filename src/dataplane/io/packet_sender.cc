#include "dataplane/io/packet_sender.hh"

#include <arpa/inet.h>
#include <linux/errqueue.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/net_tstamp.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include "dataplane/io/offloads.hh"
#include "dataplane/io/socket_option.hh"
#include "dataplane/packet/ip_packet.hh"

namespace skein {
namespace {

// Packets count against it until their station's stack takes them. The kernel caps it at net.core.wmem_max.
constexpr int kBufferBytes = 4 << 20;

// What a send starts with.
struct Preamble {
  Offloads offloads;
  ethhdr ethernet{};
};

iovec part_for(std::string_view bytes) { return {const_cast<char*>(bytes.data()), bytes.size()}; }

bool send_parts(const FileDescriptor& socket, uint32_t station, uint16_t protocol, std::span<iovec> parts) {
  sockaddr_ll to{.sll_family = AF_PACKET,
                 .sll_protocol = protocol,
                 .sll_ifindex = kFirstHubInterface + static_cast<int>(station)};
  const msghdr message{
      .msg_name = &to, .msg_namelen = sizeof to, .msg_iov = parts.data(), .msg_iovlen = parts.size()};
  return sendmsg(socket.get(), &message, MSG_DONTWAIT) > 0;
}

Offloads offloads_for(const SegmentRun& run, size_t header_bytes) {
  return {.flags = Offloads::kNeedsChecksum,
          .segment_type = version_of(run.first()) == IpVersion::k4 ? Offloads::kTcp4 : Offloads::kTcp6,
          .header_bytes = static_cast<uint16_t>(ETH_HLEN + header_bytes),
          .segment_bytes = static_cast<uint16_t>(run.payloads().front().size()),
          .checksum_start = static_cast<uint16_t>(ETH_HLEN + run.ip_header_bytes()),
          .checksum_offset = offsetof(tcphdr, th_sum)};
}

// The oldest of the stamps that the kernel has left on the socket.
std::optional<std::chrono::system_clock::time_point> take_stamp(const FileDescriptor& socket) {
  alignas(cmsghdr)
      std::array<char, CMSG_SPACE(sizeof(scm_timestamping)) + CMSG_SPACE(sizeof(sock_extended_err))>
          notes;
  msghdr message{.msg_control = notes.data(), .msg_controllen = notes.size()};
  if (recvmsg(socket.get(), &message, MSG_ERRQUEUE | MSG_DONTWAIT) < 0) return std::nullopt;
  for (cmsghdr* note = CMSG_FIRSTHDR(&message); note != nullptr; note = CMSG_NXTHDR(&message, note)) {
    if (note->cmsg_level != SOL_SOCKET || note->cmsg_type != SCM_TIMESTAMPING) continue;
    timespec stamp{};
    std::memcpy(&stamp, CMSG_DATA(note), sizeof stamp);
    return std::chrono::system_clock::time_point{std::chrono::seconds{stamp.tv_sec} + Nanos{stamp.tv_nsec}};
  }
  return std::nullopt;
}

}  // namespace

PacketSender::PacketSender(FileDescriptor socket) : socket_(std::move(socket)) {
  set_socket_option(socket_, SOL_PACKET, PACKET_QDISC_BYPASS, 1);
  set_socket_option(socket_, SOL_PACKET, PACKET_VNET_HDR, 1);
  set_socket_option(socket_, SOL_SOCKET, SO_SNDBUF, kBufferBytes);
}

void PacketSender::stamp_sends() {
  set_socket_option(
      socket_, SOL_SOCKET, SO_TIMESTAMPING,
      int{SOF_TIMESTAMPING_TX_SOFTWARE | SOF_TIMESTAMPING_SOFTWARE | SOF_TIMESTAMPING_OPT_TSONLY});
}

bool PacketSender::send(uint32_t station, const HardwareAddress& address, SegmentRun& run) const noexcept {
  Preamble preamble;
  std::memcpy(preamble.ethernet.h_dest, address.data(), ETH_ALEN);
  std::memcpy(preamble.ethernet.h_source, kHubHardwareAddress.data(), ETH_ALEN);
  preamble.ethernet.h_proto = htons(version_of(run.first()) == IpVersion::k4 ? ETH_P_IP : ETH_P_IPV6);
  std::array<iovec, 2 + SegmentRun::kMostSegments> parts;
  size_t count = 0;
  parts[count++] = {&preamble, sizeof preamble};
  if (run.size() == 1) {
    parts[count++] = part_for(run.first());
  } else {
    const std::string_view headers = run.join_headers();
    preamble.offloads = offloads_for(run, headers.size());
    parts[count++] = part_for(headers);
    for (const std::string_view payload : run.payloads()) parts[count++] = part_for(payload);
  }
  return send_parts(socket_, station, preamble.ethernet.h_proto, {parts.data(), count});
}

bool PacketSender::send_frame(uint32_t station, std::string_view frame) const noexcept {
  Offloads none;
  std::array<iovec, 2> parts{{{&none, sizeof none}, part_for(frame)}};
  return send_parts(socket_, station, header_at<ethhdr>(frame).h_proto, parts);
}

// Older stamps are those of refused sends, and of packets that a station passed on to another interface.
std::optional<Nanos> PacketSender::time_to_veth(std::chrono::system_clock::time_point began) const noexcept {
  while (const auto stamp = take_stamp(socket_)) {
    if (*stamp >= began) return *stamp - began;
  }
  return std::nullopt;
}

size_t PacketSender::bytes_waiting() const noexcept {
  int bytes = 0;
  ioctl(socket_.get(), SIOCOUTQ, &bytes);
  return static_cast<size_t>(bytes);
}

}  // namespace skein
