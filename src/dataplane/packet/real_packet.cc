#include "dataplane/packet/real_packet.hh"

#include <netinet/ip.h>

#include <new>
#include <utility>

namespace skein {
namespace {

TrafficClass present_class(const RealPacket& packet) {
  const std::optional<uint8_t> dscp = dscp_of(packet.entry.traffic_class);
  return dscp && packet.is_marked != 0 ? traffic_class_of(*dscp, IPTOS_ECN_CE) : packet.entry.traffic_class;
}

}  // namespace

Ending ending_of(const RealPacket& packet, Fate fate, Detail detail) {
  const bool is_traced = fate == Fate::kDelivered && packet.traced_arrival > RunTime{};
  return {.entry = packet.entry,
          .fate = fate,
          .detail = detail,
          .node = packet.hops == 0 ? packet.entry.from : packet.node,
          .due = packet.time,
          .hops = packet.hops,
          .propagation = packet.propagation,
          .wait = packet.time - packet.entry.sent - packet.propagation,
          .jitter = packet.jitter,
          .bucket_to = packet.bucket_to,
          .over_trace = is_traced ? packet.time - packet.traced_arrival : Nanos{0},
          .drop_rule = packet.bucket_to == kNoNode ? DropRule::kNone : packet.drop_rule,
          .delivered_class = fate == Fate::kDelivered ? present_class(packet) : TrafficClass::kUnknown,
          .is_rough = packet.is_rough};
}

RealPool::RealPool(uint32_t capacity) : audit(capacity), packets_(capacity), free_(capacity) {}

void RealPool::prepare_for(uint32_t count) {
  packets_.touch(std::min<size_t>(count, capacity()));
  free_.prepare_for(std::min<size_t>(count, capacity()));
}

RealHandle RealPool::take() noexcept {
  RealHandle packet;
  take({&packet, 1});
  return packet;
}

size_t RealPool::take(std::span<Handle> packets) noexcept {
  size_t filled = 0;
  for (std::array<uint32_t, FreeStack::kBundle> room; filled < packets.size();) {
    const std::span numbers{room.data(),
                            free_.take({room.data(), std::min(room.size(), packets.size() - filled)})};
    if (numbers.empty()) break;
    for (const uint32_t number : numbers) packets_[number].prefetch_fields();
    for (const uint32_t number : numbers)
      packets[filled++] = {new (&packets_[number]) RealPacket, Return{this}};
  }
  return filled;
}

void RealPool::give_back(std::span<Handle> packets) noexcept {
  for (std::array<uint32_t, FreeStack::kBundle> room; !packets.empty();) {
    const std::span numbers{room.data(), std::min(room.size(), packets.size())};
    for (size_t at = 0; at < numbers.size(); ++at) numbers[at] = to_number(std::move(packets[at]));
    packets = packets.subspan(numbers.size());
    free_.give(numbers);
  }
}

void RealPool::Return::operator()(RealPacket* packet) const noexcept {
  Handle handle{packet, *this};
  pool->give_back({&handle, 1});
}

}  // namespace skein
