#include "cluster/transport/byte_stream.hh"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>

#include "cluster/transport/codec.hh"
#include "cluster/transport/errors.hh"

namespace skein {
namespace {

// Asking the kernel what has been acknowledged is a system call.
constexpr size_t kForgetEvery = 64 << 10;

// `count` is from recv or send.
[[noreturn]] void throw_ended(ssize_t count) {
  throw WireError(count < 0 ? std::generic_category().message(errno) : "the connection was closed");
}

}  // namespace

ByteStream::ByteStream(FileDescriptor socket) : descriptor_(socket.get()), forget_at_(kForgetEvery) {
  sockets_.push_back({std::move(socket), 0});
}

bool ByteStream::flush() {
  while (sent_ < outgoing_.size()) {
    const size_t size = std::min(outgoing_.size() - sent_, kLongestSegment - in_segment_);
    const bool ends = in_segment_ + size >= kLongestSegment / 2;
    const ssize_t count = ::send(descriptor_, &outgoing_[sent_], size, MSG_NOSIGNAL | (ends ? MSG_EOR : 0));
    if (count < 0 && errno == EAGAIN) break;
    if (count < 0 && outlive_end(*place_of(descriptor_), count)) break;
    if (count < 0) throw_ended(count);
    const auto taken = static_cast<size_t>(count);
    sent_ += taken;
    in_segment_ = ends && taken == size ? 0 : in_segment_ + taken;
  }
  if (sent_ >= forget_at_) forget_acknowledged();
  if (sent_ < outgoing_.size()) return false;
  if (is_moving_ && sockets_.size() == 1) is_moving_ = false;
  return true;
}

// `count` is from the recv or send that has just failed. The kernel tells of a reset only once.
bool ByteStream::outlive_end(Socket& socket, ssize_t count) {
  socket.was_reset |= outlives_resets_ && count < 0 && (errno == ECONNRESET || errno == ECONNABORTED);
  if (is_shut_down_ || (!socket.is_relayed && !socket.was_reset)) return false;
  if (socket.descriptor.get() == descriptor_)
    stranded_ = socket.is_relayed ? Stranded::kByRelay : Stranded::kByReset;
  return true;
}

std::deque<ByteStream::Socket>::iterator ByteStream::place_of(int descriptor) {
  return std::ranges::find(sockets_, descriptor, [](const Socket& each) { return each.descriptor.get(); });
}

// What stays is moved, so the next time is as far off as that is long.
void ByteStream::forget_acknowledged() {
  int unacknowledged = 0;
  if (::ioctl(descriptor_, SIOCOUTQ, &unacknowledged) < 0) throw_ended(-1);
  const size_t under_way = static_cast<size_t>(unacknowledged) + (is_relayed_ ? kMostInRelay : 0);
  const size_t acknowledged = sent_ - std::min(sent_, under_way);
  outgoing_.erase(0, acknowledged);
  forgotten_ += acknowledged;
  sent_ -= acknowledged;
  forget_at_ = sent_ + std::max(kForgetEvery, outgoing_.size() / 2);
}

size_t ByteStream::receive(std::span<char> into) {
  for (;;) {
    if (sockets_.size() > 1) read_offsets();
    Socket& socket = sockets_.front();
    const uint64_t repeated = received_ - socket.offset.value();
    const ssize_t count = ::recv(socket.descriptor.get(), into.data(),
                                 repeated > 0 ? std::min<uint64_t>(repeated, into.size()) : into.size(), 0);
    if (count < 0 && errno == EAGAIN) return 0;
    if (count <= 0) {
      const auto may_go_on = [](const Socket& newer) { return !newer.offset && !newer.has_ended; };
      if (outlive_end(socket, count) || std::ranges::any_of(sockets_, may_go_on)) return 0;
      throw_ended(count);
    }
    *socket.offset += static_cast<uint64_t>(count);
    if (repeated > 0) continue;
    received_ = *socket.offset;
    return static_cast<size_t>(count);
  }
}

// Leaves first the newest socket that goes on from what has been received.
void ByteStream::read_offsets() {
  for (Socket& socket : sockets_) {
    if (!socket.offset && !socket.has_ended) read_offset(socket);
  }
  std::erase_if(sockets_, [this](const Socket& socket) {
    return socket.has_ended && socket.descriptor.get() != descriptor_;
  });
  size_t newest = 0;
  for (size_t at = 0; at < sockets_.size(); ++at) {
    if (sockets_[at].offset.value_or(UINT64_MAX) <= received_) newest = at;
  }
  for (; newest > 0; --newest, sockets_.pop_front()) retired_ = std::move(sockets_.front().descriptor);
}

void ByteStream::read_offset(Socket& socket) {
  std::array<char, sizeof(uint64_t)> bytes{};
  const ssize_t count =
      ::recv(socket.descriptor.get(), bytes.data(), bytes.size() - socket.first_bytes.size(), 0);
  if (count <= 0) {
    socket.has_ended = count == 0 || errno != EAGAIN;
    if (socket.has_ended) outlive_end(socket, count);
    return;
  }
  socket.first_bytes.append(bytes.data(), static_cast<size_t>(count));
  if (socket.first_bytes.size() < bytes.size()) return;
  socket.offset = FieldReader(socket.first_bytes).number<uint64_t>();
  if (place_of(socket.descriptor.get()) > place_of(descriptor_)) write_to(socket);
}

// An unused socket has room for the offset. If it has failed, the next flush finds that out.
void ByteStream::write_to(Socket& socket) {
  forget_acknowledged();
  const std::string offset = FieldWriter().number<uint64_t>(forgotten_).take();
  descriptor_ = socket.descriptor.get();
  is_relayed_ = socket.is_relayed;
  stranded_ = Stranded::kNo;
  sent_ = in_segment_ = 0;
  const ssize_t count = ::send(descriptor_, offset.data(), offset.size(), MSG_NOSIGNAL);
  if (count == std::ssize(offset)) return;
  outlive_end(socket, count);
  ::shutdown(descriptor_, SHUT_RDWR);
}

void ByteStream::move_to(ByteStream& fresh, Move how) {
  if (is_shut_down_) return;
  sockets_.push_back(
      {.descriptor = std::move(fresh.sockets_.front().descriptor), .is_relayed = how.is_relayed});
  is_moving_ = true;
  if (how.role == Role::kDialer) write_to(sockets_.back());
}

void ByteStream::shut_down() noexcept {
  is_shut_down_ = true;
  stranded_ = Stranded::kNo;
  for (const Socket& socket : sockets_) ::shutdown(socket.descriptor.get(), SHUT_RDWR);
}

}  // namespace skein
