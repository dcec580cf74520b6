#include "dataplane/edge/admission.hh"

#include "base/prefetch.hh"
#include "base/random.hh"
#include "dataplane/access/packet_entry.hh"
#include "model/topology/fleets.hh"

namespace skein {

RealHandle Admission::admit(const Entry& entry, std::string_view bytes) const {
  RealHandle packet = accounts_.admit(pool_, entry);
  if (packet) bytes.copy(packet->payload.data(), packet->payload.size());
  return packet;
}

void Admission::Batch::add(const Entry& entry, std::string_view bytes, size_t more) {
  if (filled_ == taken_) {
    flush();
    taken_ = admission_.pool_.take(std::span{packets_}.first(std::min(1 + more, kMost)));
    if (taken_ == 0) return admission_.accounts_.turn_away(entry);
  }
  RealPacket& packet = *packets_[filled_++];
  // The next is probably as large.
  for (size_t at = kCacheLine; filled_ < taken_ && at < bytes.size(); at += kCacheLine)
    __builtin_prefetch(&packets_[filled_]->payload[at], 1);
  packet.entry = entry;
  bytes.copy(packet.payload.data(), packet.payload.size());
}

void Admission::Batch::flush() {
  if (taken_ == 0) return;
  const std::span taken = std::span{packets_}.first(std::exchange(taken_, 0));
  const std::span filled = taken.first(std::exchange(filled_, 0));
  admission_.pool_.give_back(taken.subspan(filled.size()));
  admission_.accounts_.number(filled);
  for (RealHandle& packet : filled) {
    admission_.accounts_.write_entry(packet->entry);
    links_.enter(std::move(packet));
  }
}

RealHandle Admission::admit_answer(const RealPacket& expired, RunTime answered) const {
  const std::string bytes = answer_to(network_, expired);
  if (bytes.empty()) return nullptr;

  Entry entry = describe_entry(network_, expired.node, bytes, bytes.size(), answered);
  if (is_fleet(entry.to)) entry.to = expired.entry.from;
  // Any thread may answer for a router, so its messages cannot be counted in order.
  const Entry& probe = expired.entry;
  entry.tie = static_cast<uint32_t>(key_of(network_.draw_key(probe.to), to_ns(probe.sent), probe.tie)) | 1;
  RealHandle answer = admit(entry, bytes);
  if (!answer) return nullptr;
  answer->node = expired.node;
  answer->time = answered;
  // Its time comes from the expired packet's, and from the clock that stamped that.
  answer->entered_on = expired.entered_on;
  if (answer->entry.to != kNoNode) return answer;
  accounts_.drop(*answer, Fate::kNoLink, Detail::kNoRoute);
  return nullptr;
}

void Admission::miss(EndpointId sender, RunTime noticed) const {
  accounts_.turn_away({.from = network_.endpoint_node(sender), .sent = noticed});
}

}  // namespace skein
