#include "dataplane/queue/ticket.hh"

#include <utility>

#include "base/random.hh"
#include "dataplane/packet/ip_packet.hh"

namespace skein {
namespace {

constexpr uint32_t kRealFlows = 1024;

// A recording before part format 5 says only whether the sender understands ECN.
Ecn ecn_as_sent(const Entry& entry) {
  return entry.ecn ? static_cast<Ecn>(ecn_of(entry.traffic_class).value_or(index_of(Ecn::kEct0)))
                   : Ecn::kNotEct;
}

}  // namespace

// Only a datagram's first fragment has ports, so, as in Linux, the ports of all fragments are ignored.
Label label_of(const RealPacket& packet) {
  const Entry& entry = packet.entry;
  const uint16_t src_port = entry.fragment ? 0 : entry.src_port,
                 dst_port = entry.fragment ? 0 : entry.dst_port;
  const uint64_t hash = key_of(index_of(entry.from), index_of(entry.to), entry.protocol, src_port, dst_port);
  return {static_cast<uint32_t>(hash % kRealFlows), dscp_of(entry.traffic_class).value_or(0),
          packet.is_marked != 0 ? Ecn::kCe : ecn_as_sent(entry)};
}

Label label_of(const Demand& demand, const Identity& packet) {
  const uint8_t sent = demand.traffic_class(packet.flow);
  return {kRealFlows + packet.flow, static_cast<uint8_t>(sent >> 2),
          packet.is_marked() ? Ecn::kCe : static_cast<Ecn>(sent & 3)};
}

void set_mark(RealPacket& packet) {
  packet.is_marked = 1;
  if (!packet.detached_by) mark_congestion({packet.payload.data(), packet.entry.bytes});
}

uint32_t Tickets::issue(const Ticket& ticket) {
  if (retired_ == kNone) {
    retired_ = static_cast<uint32_t>(all_.size());
    all_.emplace_back();
  }
  const uint32_t number = std::exchange(retired_, all_[retired_].after);
  all_[number] = {ticket, ++issued_};
  return number;
}

void Tickets::retire(uint32_t number) {
  all_[number].order = 0;
  all_[number].after = std::exchange(retired_, number);
}

std::vector<uint32_t> Tickets::oldest_first() const {
  std::vector<uint32_t> numbers;
  for (uint32_t number = 0; number < all_.size(); ++number) {
    if (all_[number].order != 0) numbers.push_back(number);
  }
  std::ranges::sort(numbers, {}, [this](uint32_t number) { return all_[number].order; });
  return numbers;
}

void Tickets::append(Line& line, uint32_t number) {
  all_[number].before = line.last;
  all_[number].after = kNone;
  (line.empty() ? line.first : all_[line.last].after) = number;
  line.last = number;
  ++line.packets;
  line.bytes += all_[number].ticket.bytes;
}

uint32_t Tickets::remove(Line& line, uint32_t number) {
  const Place& place = all_[number];
  (place.before == kNone ? line.first : all_[place.before].after) = place.after;
  (place.after == kNone ? line.last : all_[place.after].before) = place.before;
  --line.packets;
  line.bytes -= place.ticket.bytes;
  return number;
}

}  // namespace skein
