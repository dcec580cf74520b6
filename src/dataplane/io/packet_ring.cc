#include "dataplane/io/packet_ring.hh"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if_arp.h>
#include <sys/mman.h>

#include <algorithm>
#include <climits>
#include <cstring>

#include "apps/sandbox/spec.hh"
#include "dataplane/io/offloads.hh"
#include "dataplane/io/socket_option.hh"
#include "dataplane/io/wire_frames.hh"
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

// It had `bytes` as it was sent.
void set_contents(PacketRing::Frame& frame, std::string_view ethernet, size_t bytes) {
  const std::string_view packet = ip_packet_in(ethernet);
  const std::optional<size_t> unpadded = size_without_padding(packet, bytes - ETH_HLEN);
  frame.packet = packet.substr(0, unpadded.value_or(0));
  frame.bytes = unpadded.value_or(bytes - ETH_HLEN);
  frame.ethernet = ethernet;
}

// The kernel doubles what it is asked for.
bool make_room_in(const FileDescriptor& socket, uint64_t most_bytes) {
  const int wanted = static_cast<int>(std::min<uint64_t>(most_bytes, INT_MAX) / 2);
  if (::setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUFFORCE, &wanted, sizeof wanted) != 0)
    set_socket_option(socket, SOL_SOCKET, SO_RCVBUF, wanted);
  int given = 0;
  socklen_t size = sizeof given;
  return ::getsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &given, &size) == 0 && given / 2 >= wanted;
}

}  // namespace

bool PacketRing::can_take_uncut(uint64_t most_bytes) {
  return make_room_in({::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a socket"}, most_bytes);
}

PacketRing::PacketRing(FileDescriptor socket, StationShare share, uint32_t stations, const Keeping& keeping,
                       int epilogues_file)
    : socket_(with_ring(std::move(socket), share, stations)),
      spill_file_(make_spill_file()),
      ring_(socket_.get(), spill_file_.get()),
      tally_(*new (&ring_.tally()) SharedRing::Tally{::getpid(), keeping.most_bytes, keeping.takes_uncut}),
      keeper_(std::in_place, socket_.get(), spill_file_.get(), epilogues_file, keeping.cores) {
  if (!keeping.takes_uncut) return;
  make_room_in(socket_, keeping.most_bytes);
  set_socket_option(socket_, SOL_PACKET, PACKET_COPY_THRESH, 1);
}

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

const std::optional<PacketRing::Frame>& PacketRing::peek() {
  if (!frame_ && fetch()) frame_ = read_oldest();
  return frame_;
}

PacketRing::Frame PacketRing::read_oldest() {
  char* const slot = oldest_.bytes.data();
  const auto& header = *reinterpret_cast<const tpacket2_hdr*>(slot);
  const auto& source = *reinterpret_cast<const sockaddr_ll*>(slot + TPACKET_ALIGN(sizeof header));
  const auto stamp = std::chrono::seconds{header.tp_sec} + std::chrono::nanoseconds{header.tp_nsec};
  Frame frame{static_cast<uint32_t>(source.sll_ifindex - kFirstHubInterface),
              std::chrono::system_clock::time_point{stamp}};
  std::span<char> ethernet{slot + header.tp_mac, header.tp_snaplen};
  std::memcpy(&frame.offloads, ethernet.data() - sizeof frame.offloads, sizeof frame.offloads);
  if (!tally_.takes_uncut) {
    frame.offloads.segment_type = 0;
  } else if (header.tp_snaplen < header.tp_len) {
    const bool is_in_socket = keeper_ && (header.tp_status & TP_STATUS_COPY) != 0;
    frame.lacks_payload = !read_whole({ethernet.data(), ethernet.size()}, header.tp_len, is_in_socket);
    ethernet = std::span{whole_}.subspan(sizeof(Offloads), header.tp_len);
  }
  if (frame.offloads.segment_type == 0 && (frame.offloads.flags & Offloads::kNeedsChecksum) != 0)
    finish_checksum(ethernet, frame.offloads);
  set_contents(frame, {ethernet.data(), ethernet.size()}, header.tp_len);
  return frame;
}

// The socket has them in the ring's order. A keeper cannot know whether its reader had taken the first, and
// needs only headers.
bool PacketRing::read_whole(std::string_view start, size_t bytes, bool is_in_socket) {
  const size_t size = sizeof(Offloads) + bytes;
  if (whole_.size() < size) whole_.resize(size);
  if (!is_in_socket) {
    std::ranges::fill(whole_, 0);
    start.copy(&whole_[sizeof(Offloads)], start.size());
    return false;
  }
  const ssize_t got = ::recv(socket_.get(), whole_.data(), size, MSG_DONTWAIT | MSG_TRUNC);
  ensure(std::cmp_equal(check_call(got, "read a large frame"), size), "a large frame waits in its socket");
  return true;
}

// One that cannot be cut is too big.
void PacketRing::Frame::cut(const std::function<void(const Frame&)>& take) const {
  if (offloads.segment_type == 0) return take(*this);
  Frame segment = *this;
  const bool is_cut = cut_into_segments(ethernet, offloads, [&](std::string_view on_wire) {
    set_contents(segment, on_wire, on_wire.size());
    take(segment);
  });
  if (!is_cut) take(*this);
}

// Freeing slots is left to the keeper unless that is held up, since a pause in the middle would block it.
void PacketRing::pop() noexcept {
  frame_.reset();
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
