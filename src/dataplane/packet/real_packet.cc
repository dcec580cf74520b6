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

RealPool::RealPool(uint32_t capacity)
    : audit(capacity), packets_(capacity), below_(capacity), top_(Top{capacity > 0 ? 0 : kNoPacket}) {
  for (uint32_t number = 0; number < capacity; ++number)
    below_[number].store(number + 1 < capacity ? number + 1 : kNoPacket, std::memory_order_relaxed);
}

RealHandle RealPool::take() noexcept {
  RealHandle packet;
  take({&packet, 1});
  return packet;
}

// What it reads of the stack holds only if the top is the same afterwards.
size_t RealPool::take(std::span<Handle> packets) noexcept {
  Top top = top_;
  uint32_t count = 0;
  for (uint32_t rest = kNoPacket; count == 0 || !top_.compare_exchange_weak(top, {rest, top.takes + 1});) {
    if (top.number == kNoPacket || packets.empty()) return 0;
    for (count = 0, rest = top.number; count < packets.size() && rest != kNoPacket; ++count) {
      packets_[rest].prefetch_fields();
      rest = below_[rest].load(std::memory_order_relaxed);
    }
  }
  in_use_ += count;
  uint32_t number = top.number;
  for (Handle& packet : packets.first(count)) {
    packet = {new (&packets_[number]) RealPacket, Return{this}};
    number = below_[number].load(std::memory_order_relaxed);
  }
  return count;
}

void RealPool::give_back(std::span<Handle> packets) noexcept {
  if (packets.empty()) return;
  const uint32_t first = to_number(std::move(packets.front()));
  uint32_t last = first;
  for (Handle& packet : packets.subspan(1)) {
    const uint32_t next = to_number(std::move(packet));
    below_[std::exchange(last, next)].store(next, std::memory_order_relaxed);
  }
  push(first, last, static_cast<uint32_t>(packets.size()));
}

void RealPool::Return::operator()(RealPacket* packet) const noexcept {
  const auto number = static_cast<uint32_t>(packet - pool->packets_.data());
  pool->push(number, number, 1);
}

void RealPool::push(uint32_t first, uint32_t last, uint32_t count) noexcept {
  Top top = top_;
  do {
    below_[last].store(top.number, std::memory_order_relaxed);
  } while (!top_.compare_exchange_weak(top, {first, top.takes}));
  in_use_ -= count;
}

}  // namespace skein
