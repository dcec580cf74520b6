#pragma once

#include <memory>
#include <mutex>
#include <optional>

#include "cluster/protocol/protocol.hh"
#include "cluster/transport/connection.hh"

namespace skein {

// A control connection. Any threads may send while one receives. A message may be larger than the wire's
// limit, as a scenario's files can be.
class ControlChannel {
 public:
  static constexpr size_t kMaxBytes = size_t{1} << 30;
  static constexpr Nanos kPatience = std::chrono::seconds{30};

  explicit ControlChannel(std::shared_ptr<Connection> connection) : connection_(std::move(connection)) {}

  const std::string& peer() const { return connection_->peer(); }
  uint64_t bytes_received() { return connection_->bytes_received(); }
  void shut_down() noexcept { connection_->shut_down(); }

  // `patience` is for each few megabytes.
  void send(const ControlMessage& message, Nanos patience = kPatience);
  ControlMessage receive(Nanos patience = kPatience);
  // For a message of another protocol.
  std::string receive_bytes(Nanos patience = kPatience);
  // Nothing, if no message has begun to arrive within `wait`.
  std::optional<ControlMessage> try_receive(Nanos wait);

  template <typename Answer>
  Answer ask(const ControlMessage& request, Nanos patience = kPatience) {
    send(request, patience);
    return expect<Answer>(receive(patience));
  }

  // If the answer is a Failure, throws the exception that it describes.
  template <typename Answer>
  static Answer expect(ControlMessage message) {
    if (const auto* failure = std::get_if<Failure>(&message)) throw_failure(*failure);
    if (auto* answer = std::get_if<Answer>(&message)) return std::move(*answer);
    throw WireError("a message came out of turn");
  }

 private:
  std::string complete(std::string frame);

  std::shared_ptr<Connection> connection_;
  std::mutex sending_;
};

// For an answer that depends on a person or a program, not on skein.
inline constexpr Nanos kNoHurry = std::chrono::hours{48};

}  // namespace skein
