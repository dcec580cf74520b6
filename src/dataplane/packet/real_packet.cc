#include "dataplane/packet/real_packet.hh"

#include <netinet/ip.h>

#include <new>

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
          .slip = packet.slip,
          .bucket_to = packet.bucket_to,
          .over_trace = is_traced ? packet.time - packet.traced_arrival : Nanos{0},
          .drop_rule = packet.bucket_to == kNoNode ? DropRule::kNone : packet.drop_rule,
          .delivered_class = fate == Fate::kDelivered ? present_class(packet) : TrafficClass::kUnknown,
          .is_rough = packet.is_rough};
}

RealPool::RealPool(uint32_t capacity)
    : audit(capacity), packets_(capacity), below_(capacity), top_(Top{capacity > 0 ? 0 : kNoPacket}) {
  for (uint32_t number = 0; number < capacity; ++number)
    below_[number].store(number + 1 < capacity ? number + 1 : kNoPacket, std::memory_order_relaxed);
}

RealHandle RealPool::take() noexcept {
  for (Top top = top_; top.number != kNoPacket;) {
    const Top next{below_[top.number].load(std::memory_order_relaxed), top.takes + 1};
    if (!top_.compare_exchange_weak(top, next)) continue;
    ++in_use_;
    return {new (&packets_[top.number]) RealPacket, Return{this}};
  }
  return nullptr;
}

void RealPool::Return::operator()(RealPacket* packet) const noexcept {
  const auto number = static_cast<uint32_t>(packet - pool->packets_.data());
  Top top = pool->top_;
  do {
    pool->below_[number].store(top.number, std::memory_order_relaxed);
  } while (!pool->top_.compare_exchange_weak(top, {number, top.takes}));
  --pool->in_use_;
}

}  // namespace skein
