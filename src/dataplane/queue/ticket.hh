#pragma once

#include <vector>

#include "dataplane/packet/real_packet.hh"
#include "model/traffic/demand.hh"
#include "model/traffic/identity.hh"

namespace skein {

enum class Ecn : uint8_t { kNotEct, kEct1, kEct0, kCe };

// What a queue reads from a packet's headers.
struct Label {
  uint32_t flow = 0;
  uint8_t dscp = 0;
  Ecn ecn = Ecn::kNotEct;
};

// Real flows are hashed to 1,024 numbers. Each synthetic one has its own.
Label label_of(const RealPacket& packet);
Label label_of(const Demand& demand, const Identity& packet);
// With "congestion experienced", whether or not its payload is here.
void set_mark(RealPacket& packet);

// All that a discipline knows of a packet, real or synthetic. A replay has neither its bytes nor the clock.
struct Ticket : Label {
  RunTime joined{};
  uint32_t bytes = 0;
};

// The tickets of one queue, by number. Its discipline keeps them in lines.
class Tickets {
 public:
  static constexpr uint32_t kNone = UINT32_MAX;

  struct Line {
    uint32_t first = kNone, last = kNone;
    int64_t packets = 0, bytes = 0;

    bool empty() const { return packets == 0; }
  };

  // Numbers count from 0, and are used again.
  uint32_t issue(const Ticket& ticket);
  // For one that is in no line.
  void retire(uint32_t number);
  const Ticket& operator[](uint32_t number) const { return all_[number].ticket; }
  bool is_newer(uint32_t number, uint32_t other) const { return all_[number].order > all_[other].order; }
  std::vector<uint32_t> oldest_first() const;
  // In its line, or kNone.
  uint32_t next_after(uint32_t number) const { return all_[number].after; }

  void append(Line& line, uint32_t number);
  // Returns `number`.
  uint32_t remove(Line& line, uint32_t number);

 private:
  struct Place {
    Ticket ticket;
    uint64_t order = 0;  // Of issue. 0 once it is retired.
    uint32_t before = kNone, after = kNone;
  };

  std::vector<Place> all_;
  uint32_t retired_ = kNone;  // The last. They are chained by `after`.
  uint64_t issued_ = 0;
};

}  // namespace skein
