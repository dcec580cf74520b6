#include "cluster/protocol/control_channel.hh"

namespace skein {
namespace {

constexpr size_t kFrameBytes = size_t{8} << 20;
// A frame's last byte.
constexpr char kMore = 1, kLast = 0;

}  // namespace

void ControlChannel::send(const ControlMessage& message, Nanos patience) {
  const std::string bytes = encode_message(message);
  if (bytes.size() > kMaxBytes) throw InputError("a scenario and its files may be 1 GiB at most");
  const std::lock_guard lock(sending_);
  for (size_t at = 0; at < bytes.size(); at += kFrameBytes) {
    const bool more = at + kFrameBytes < bytes.size();
    connection_->send(bytes.substr(at, kFrameBytes) + (more ? kMore : kLast), after(patience));
  }
}

ControlMessage ControlChannel::receive(Nanos patience) { return decode_message(receive_bytes(patience)); }

std::string ControlChannel::receive_bytes(Nanos patience) {
  return complete(connection_->receive(after(patience)));
}

std::optional<ControlMessage> ControlChannel::try_receive(Nanos wait) {
  std::optional<std::string> frame = connection_->try_receive(after(wait));
  if (!frame) return std::nullopt;
  return decode_message(complete(std::move(*frame)));
}

std::string ControlChannel::complete(std::string frame) {
  std::string bytes;
  while (true) {
    if (frame.empty() || bytes.size() > kMaxBytes) throw WireError("a message is empty or too long");
    bytes.append(frame, 0, frame.size() - 1);
    if (frame.back() == kLast) return bytes;
    frame = connection_->receive(after(kPatience));
  }
}

}  // namespace skein
