#include "dataplane/io/packet_ring.hh"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if_arp.h>
#include <sys/mman.h>

#include <cstring>

#include "apps/sandbox/spec.hh"
#include "dataplane/io/offloads.hh"
#include "dataplane/io/socket_option.hh"
#include "dataplane/packet/ip_packet.hh"
#include "dataplane/packet/real_packet.hh"

namespace skein {
namespace {

// Applications can put interfaces of their own into the hub, of any kind and with any free number.
void keep_only(const FileDescriptor& socket, StationShare share, uint32_t stations) {
  std::array<sock_filter, 9> steps{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_HATYPE)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ARPHRD_ETHER, 0, 6),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_IFINDEX)),
      BPF_STMT(BPF_ALU | BPF_SUB | BPF_K, kFirstHubInterface),
      BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, stations, 3, 0),  // A lower number has wrapped around.
      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, share.divisor),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, share.remainder, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  set_socket_option(socket, SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{steps.size(), steps.data()});
}

FileDescriptor with_ring(FileDescriptor socket, StationShare share, uint32_t stations) {
  keep_only(socket, share, stations);
  set_socket_option(socket, SOL_PACKET, PACKET_VERSION, int{TPACKET_V2});
  set_socket_option(socket, SOL_PACKET, PACKET_VNET_HDR, 1);
  set_socket_option(socket, SOL_PACKET, PACKET_IGNORE_OUTGOING, 1);
  // Frames are then stamped as they leave the veth, and not after a wait for the kernel's receive loop.
  set_socket_option(socket, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  set_socket_option(
      socket, SOL_PACKET, PACKET_RX_RING,
      tpacket_req{SharedRing::kBlockBytes, SharedRing::kBlocks, SharedRing::kSlotBytes, SharedRing::kSlots});
  const sockaddr_ll everything{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL)};
  check_call(bind(socket.get(), reinterpret_cast<const sockaddr*>(&everything), sizeof everything),
             "bind a packet socket");
  return socket;
}

// No later load is done before these. ThreadSanitizer refuses fences, and cannot see the kernel's writes
// anyway.
void finish_reads() {
#ifndef __SANITIZE_THREAD__
  std::atomic_thread_fence(std::memory_order_acquire);
#endif
}

FileDescriptor make_spill_file() {
  constexpr std::string_view kAttempt = "make room for frames that wait";
  FileDescriptor file{::memfd_create("skein-frames", MFD_CLOEXEC), kAttempt};
  check_call(::ftruncate(file.get(), SharedRing::kFirstSpilled), kAttempt);
  return file;
}

std::string_view ip_packet_in(std::string_view frame) {
  const std::string_view packet = frame.substr(ETH_HLEN, kMtu);
  if (packet.empty()) return {};
  const uint16_t type = ntohs(header_at<ethhdr>(frame).h_proto);
  const IpVersion version = version_of(packet);
  const bool is_ip =
      (type == ETH_P_IP && version == IpVersion::k4) || (type == ETH_P_IPV6 && version == IpVersion::k6);
  return is_ip ? packet : std::string_view{};
}

}  // namespace

PacketRing::PacketRing(FileDescriptor socket, StationShare share, uint32_t stations, const Keeping& keeping,
                       int epilogues_file)
    : socket_(with_ring(std::move(socket), share, stations)),
      spill_file_(make_spill_file()),
      ring_(socket_.get(), spill_file_.get()),
      tally_(*new (&ring_.tally()) SharedRing::Tally{::getpid(), keeping.most_bytes}),
      keeper_(std::in_place, socket_.get(), spill_file_.get(), epilogues_file, keeping.cores) {}

PacketRing::PacketRing(FileDescriptor socket, FileDescriptor spill_file)
    : socket_(std::move(socket)),
      spill_file_(std::move(spill_file)),
      ring_(socket_.get(), spill_file_.get()),
      tally_(ring_.tally()),
      next_(tally_.taken),
      spilled_end_(tally_.spill_read) {}

bool PacketRing::has_come(uint64_t number) const noexcept {
  return ring_.has_come(number) || number < tally_.freeing;
}

bool PacketRing::has_frame() const noexcept { return has_come(next_); }

// Other cores wrote the frames, so each line is a miss. Here they overlap.
uint32_t PacketRing::count_waiting(uint32_t most) noexcept {
  uint32_t count = 0;
  while (count < most && has_come(next_ + count)) ++count;
  for (uint32_t at = 0; at < count; ++at) ring_.prefetch(next_ + at);
  return count;
}

uint64_t PacketRing::most_waiting() const noexcept { return tally_.freeing + SharedRing::kSlots - next_; }

bool PacketRing::fetch() {
  if (ring_.has_come(next_)) {
    ring_.copy(next_, oldest_);
    finish_reads();
    if (next_ >= tally_.freeing) return true;
  } else if (next_ >= tally_.freeing) {
    return false;
  }
  fetch_spilled();
  return true;
}

// The file keeps a frame until a later one is fetched, in case this process dies first.
void PacketRing::fetch_spilled() {
  for (SharedRing::Spilled frame;;) {
    tally_.spill_read.store(spilled_end_ - (spilled_.size() - spilled_at_), std::memory_order_release);
    take_spilled(sizeof frame).copy(reinterpret_cast<char*>(&frame), sizeof frame);
    take_spilled(frame.size).copy(oldest_.bytes.data(), oldest_.bytes.size());
    if (frame.number == next_) return;
  }
}

std::string_view PacketRing::take_spilled(size_t count) {
  constexpr uint64_t kBytesPerRead = 64 << 10;
  if (spilled_.size() - spilled_at_ < count) {
    spilled_.erase(0, std::exchange(spilled_at_, 0));
    const uint64_t from = spilled_end_, size = std::min(tally_.spill_end - from, kBytesPerRead);
    const size_t kept = spilled_.size();
    spilled_.resize(kept + size);
    const ssize_t got = ::pread(spill_file_.get(), &spilled_[kept], size, static_cast<off_t>(from));
    ensure(std::cmp_equal(check_call(got, "read frames that waited"), size) && spilled_.size() >= count,
           "a frame that has left the ring is in the spill file");
    spilled_end_ = from + size;
  }
  return std::string_view{spilled_}.substr(std::exchange(spilled_at_, spilled_at_ + count), count);
}

std::optional<PacketRing::Frame> PacketRing::peek() {
  has_oldest_ = has_oldest_ || fetch();
  if (!has_oldest_) return std::nullopt;
  char* const frame = oldest_.bytes.data();
  const auto& header = *reinterpret_cast<const tpacket2_hdr*>(frame);
  const auto& source = *reinterpret_cast<const sockaddr_ll*>(frame + TPACKET_ALIGN(sizeof header));
  const auto stamp = std::chrono::seconds{header.tp_sec} + std::chrono::nanoseconds{header.tp_nsec};
  const std::span<char> ethernet{frame + header.tp_mac, header.tp_snaplen};
  Offloads offloads;
  char* const stored_offloads = ethernet.data() - sizeof offloads;
  std::memcpy(&offloads, stored_offloads, sizeof offloads);
  if ((offloads.flags & Offloads::kNeedsChecksum) != 0) {
    finish_checksum(ethernet, offloads);
    *stored_offloads = 0;  // So that a second peek() does not finish the checksum again.
  }
  const std::string_view packet = ip_packet_in({ethernet.data(), ethernet.size()});
  const size_t in_frame = header.tp_len - ETH_HLEN;
  const std::optional<size_t> bytes = size_without_padding(packet, in_frame);
  return Frame{static_cast<uint32_t>(source.sll_ifindex - kFirstHubInterface),
               std::chrono::system_clock::time_point{stamp},
               packet.substr(0, bytes.value_or(0)),
               bytes.value_or(in_frame),
               {ethernet.data(), ethernet.size()}};
}

// Freeing slots is left to the keeper unless that is held up, since a pause in the middle would block it.
void PacketRing::pop() noexcept {
  has_oldest_ = false;
  tally_.taken.store(++next_, std::memory_order_release);
  if (next_ >= tally_.freed + SharedRing::kSlots / 2) ring_.free_before(next_);
}

uint32_t PacketRing::take_overflows() const {
  tpacket_stats counts{};
  socklen_t size = sizeof counts;
  check_call(getsockopt(socket_.get(), SOL_PACKET, PACKET_STATISTICS, &counts, &size),
             "read a packet ring's counts");
  return counts.tp_drops;
}

}  // namespace skein
