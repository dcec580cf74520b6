#include "cluster/transport/connection.hh"

#include <fmt/format.h>
#include <poll.h>

#include "cluster/transport/codec.hh"
#include "cluster/transport/socket.hh"
#include "cluster/transport/tls_stream.hh"

// A frame is a message's length, in 32 little-endian bits, and then the message.
namespace skein {
namespace {

using Length = uint32_t;
constexpr size_t kRecordSize = 16 << 10;

void check_size(size_t size) {
  if (size > kMaxMessage) {
    throw WireError(fmt::format("a message of {} bytes is over the limit of {}", size, kMaxMessage));
  }
}

}  // namespace

Connection::Connection(std::unique_ptr<TlsStream> stream) : stream_(std::move(stream)) {}
Connection::~Connection() = default;

const std::string& Connection::peer() const { return stream_->peer(); }
int Connection::descriptor() const { return stream_->records().descriptor(); }
bool Connection::is_moving() const { return stream_->records().is_moving(); }
bool Connection::is_stranded() const { return stream_->records().is_stranded(); }
bool Connection::is_reset() const { return stream_->records().is_reset(); }

void Connection::outlive_resets() {
  const std::lock_guard lock{mutex_};
  stream_->records().outlive_resets();
}

uint64_t Connection::bytes_received() {
  const std::lock_guard lock{mutex_};
  return stream_->records().received();
}

void Connection::shut_down() noexcept {
  const std::lock_guard lock{mutex_};
  stream_->records().shut_down();
}

void Connection::move_to(Connection& fresh, ByteStream::Move how) {
  const std::scoped_lock lock{mutex_, fresh.mutex_};
  stream_->records().move_to(fresh.stream_->records(), how);
}

void Connection::send(std::string_view message, Deadline deadline) {
  queue(message);
  while (!flush()) {
    if (!wait_for(descriptor(), POLLOUT, deadline)) throw WireError("the other end has stopped reading");
  }
}

std::string Connection::receive(Deadline deadline) {
  std::optional<std::string> message = try_receive(deadline);
  if (!message) throw Unanswered("no answer in time");
  return std::move(*message);
}

std::optional<std::string> Connection::try_receive(Deadline deadline) {
  do {
    if (const auto message = next()) return std::string{*message};
  } while (wait_for(descriptor(), POLLIN, deadline));
  return std::nullopt;
}

void Connection::queue(std::string_view message) {
  check_size(message.size());
  const std::lock_guard lock{staging_};
  append_text(staged_, message);
}

bool Connection::flush() {
  const std::lock_guard lock{mutex_};
  sealing_.clear();
  {
    const std::lock_guard taking{staging_};
    sealing_.swap(staged_);
  }
  if (!sealing_.empty()) stream_->encrypt(sealing_);
  return stream_->records().flush();
}

std::optional<std::string_view> Connection::take_buffered() {
  FieldReader unread{std::string_view{received_}.substr(taken_, filled_ - taken_)};
  if (unread.rest().size() < sizeof(Length)) return std::nullopt;
  const size_t size = unread.number<Length>();
  check_size(size);
  if (unread.rest().size() < size) return std::nullopt;
  taken_ += sizeof(Length) + size;
  return unread.raw(size);
}

std::optional<std::string_view> Connection::next() {
  for (;;) {
    if (const auto message = take_buffered()) return message;
    if (taken_ > 0) std::memmove(received_.data(), &received_[taken_], filled_ - taken_);
    filled_ -= std::exchange(taken_, 0);
    if (received_.size() < filled_ + kRecordSize) received_.resize(filled_ + kRecordSize);

    const std::lock_guard lock{mutex_};
    const size_t count = stream_->decrypt(std::span{received_}.subspan(filled_));
    if (count == 0) return std::nullopt;
    filled_ += count;
  }
}

}  // namespace skein
