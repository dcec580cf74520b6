#pragma once

#include <chrono>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "base/brief_mutex.hh"
#include "base/time.hh"
#include "cluster/transport/byte_stream.hh"
#include "cluster/transport/errors.hh"

namespace skein {

using Deadline = std::chrono::steady_clock::time_point;

inline Deadline after(Nanos wait) { return std::chrono::steady_clock::now() + wait; }

inline constexpr size_t kMaxMessage = size_t{16} << 20;

class TlsStream;

// Messages over mutually authenticated TLS 1.3. Any threads may send while one receives. Every failure,
// the other end's closing included, is a WireError.
class Connection {
 public:
  explicit Connection(std::unique_ptr<TlsStream> stream);
  ~Connection();

  // The name in the other end's certificate: a host's, or kClientName.
  const std::string& peer() const;

  // Returns when the kernel has the whole message.
  void send(std::string_view message, Deadline deadline);
  std::string receive(Deadline deadline);
  // As receive, but the deadline's passing is no failure.
  std::optional<std::string> try_receive(Deadline deadline);

  // It grows while a long message arrives.
  uint64_t bytes_received();

  // Makes every call fail, those now waiting too. Any thread may call it.
  void shut_down() noexcept;

  // For event loops; none of these waits.
  int descriptor() const;
  void queue(std::string_view message);
  // Writes what the kernel will take. True if nothing is left.
  bool flush();
  // The next whole message, valid until the next receiving call. Once there is none, wait for descriptor().
  std::optional<std::string_view> next();
  // Goes on over the socket of a connection that has just been answered, and is of no more use. See
  // ByteStream.
  void move_to(Connection& fresh, ByteStream::Move how);
  // Meanwhile, call next() and flush() every few milliseconds, whatever descriptor() says.
  bool is_moving() const;
  // Its socket has ended. Until it moves, do not wait for descriptor().
  bool is_stranded() const;
  // As in ByteStream.
  void outlive_resets();
  bool is_reset() const;

 private:
  std::optional<std::string_view> take_buffered();

  std::mutex mutex_;  // Guards stream_ and sealing_; never held while waiting.
  std::unique_ptr<TlsStream> stream_;
  std::string sealing_;   // What flush() has taken from staged_.
  BriefMutex staging_;    // Guards staged_, so that queue() waits for no system call. Locked after mutex_.
  std::string staged_;    // Framed messages, not yet encrypted.
  std::string received_;  // Decrypted; [taken_, filled_) is unread.
  size_t taken_ = 0;
  size_t filled_ = 0;
};

}  // namespace skein
