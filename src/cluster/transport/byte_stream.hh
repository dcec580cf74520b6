#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/file_descriptor.hh"

namespace skein {

// Bytes both ways over a non-blocking TCP socket, which can be replaced in mid-stream without losing or
// repeating any. After an outage TCP waits about as long again before it retransmits; a new socket does not.
//
// Each end starts what it writes on a new socket with its offset in the stream: that of the first byte which
// the old socket had not had acknowledged. The reader takes all before that from the old one, whose kernel
// has it, and skips what it already has. The answerer goes on writing to the old socket until the dialer's
// offset has come, because the dialer may have given up on the new one.
//
// A socket may lead through a relay, which acknowledges bytes that it has yet to pass on. So the writer keeps
// as many more as a relay can hold. The end of such a socket only strands the stream, until it moves again.
// After outlive_resets(), so does the reset of any socket: the kernel keeps what it had acknowledged.
//
// For one thread at a time, except where noted. Failures are WireErrors.
class ByteStream {
 public:
  enum class Role : uint8_t { kDialer, kAnswerer };
  struct Move {
    Role role{};
    bool is_relayed = false;
  };

  static constexpr size_t kMostInRelay = 3 << 20;
  // Linux sends no part of a segment that is larger than the other end's window until a timer runs out, and
  // restarts that timer whenever anything arrives. Where segments can be 60 kB, a busy connection could so
  // stop for good. MSG_EOR ends a segment, and is used to keep them all well under any usual window.
  static constexpr size_t kLongestSegment = 24 << 10;

  explicit ByteStream(FileDescriptor socket);

  // Any thread. The socket that is being written.
  int descriptor() const { return descriptor_; }

  void append(std::string_view bytes) { outgoing_.append(bytes); }
  // Sends what the kernel will take. True if nothing is left.
  bool flush();
  // Returns 0 when nothing more has arrived.
  size_t receive(std::span<char> into);
  uint64_t received() const { return received_; }
  void shut_down() noexcept;

  // Takes the socket of a stream that has nothing under way. Both ends must add sockets in the same order.
  void move_to(ByteStream& fresh, Move how);
  void outlive_resets() { outlives_resets_ = true; }
  // Any thread. While it is, descriptor() does not tell when to call receive() and flush().
  bool is_moving() const { return is_moving_; }
  // Any thread. While it is, nothing passes, and descriptor() may always be ready.
  bool is_stranded() const { return stranded_ != Stranded::kNo; }
  // Any thread. Whether it is stranded on a socket that led straight to the other end, which may have died.
  bool is_reset() const { return stranded_ == Stranded::kByReset; }

 private:
  enum class Stranded : uint8_t { kNo, kByRelay, kByReset };
  struct Socket {
    FileDescriptor descriptor;
    std::optional<uint64_t> offset;  // In the stream, of the next byte that it gives.
    std::string first_bytes;         // Of the offset, until that is whole.
    bool has_ended = false;          // Before its offset came.
    bool is_relayed = false;
    bool was_reset = false;
  };

  bool outlive_end(Socket& socket, ssize_t count);
  std::deque<Socket>::iterator place_of(int descriptor);
  void read_offsets();
  void read_offset(Socket& socket);
  void write_to(Socket& socket);
  void forget_acknowledged();

  std::deque<Socket> sockets_;  // Oldest first. The first is being read.
  FileDescriptor retired_;      // Closing it at once could make a proxy drop what it still holds.
  std::atomic<int> descriptor_;
  std::atomic<bool> is_moving_{false};
  std::atomic<Stranded> stranded_{Stranded::kNo};
  bool is_relayed_ = false;  // Of the socket that is being written.
  bool outlives_resets_ = false;
  bool is_shut_down_ = false;
  uint64_t received_ = 0;

  std::string outgoing_;    // From the first byte that may not have been acknowledged.
  uint64_t forgotten_ = 0;  // How many came before it.
  size_t sent_ = 0;         // Of `outgoing_`.
  size_t forget_at_ = 0;    // When `sent_` has reached this.
  size_t in_segment_ = 0;   // Bytes sent since a segment was last ended.
};

}  // namespace skein
