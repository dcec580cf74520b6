#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/prefetch.hh"
#include "base/time.hh"

namespace skein {

// A synthetic packet between hosts. Its size and destination follow from its flow and birth.
struct Crossing {
  RunTime time{};  // When it reaches its next router.
  RunTime born{};
  uint32_t flow = 0;
  uint32_t entry_point = 0;  // That router: see entry_point.hh.
  uint32_t hops = 0;
  uint32_t word = 0;  // Its Identity's.

  bool operator==(const Crossing&) const = default;
};

// Nearly every Crossing fits in half the room, and so takes half as many cache lines from core to core.
class ShortCrossing {
 public:
  static bool fits(RunTime time, RunTime born, uint32_t flow, uint32_t entry_point, uint32_t hops,
                   uint32_t word) {
    return (static_cast<uint64_t>(to_ns(time)) >> kTimeBits |
            static_cast<uint64_t>((time - born).count()) >> kAgeBits | flow >> kFlowBits |
            entry_point >> kEntryPointBits | hops >> kHopsBits | word >> (kFlagBits + kParkingBits)) == 0;
  }

  ShortCrossing() = default;
  ShortCrossing(RunTime time, RunTime born, uint32_t flow, uint32_t entry_point, uint32_t hops, uint32_t word)
      : arrival_(static_cast<uint64_t>(to_ns(time)) << kTimeAt | word % (1U << kFlagBits) << kEntryPointBits |
                 entry_point),
        past_(static_cast<uint64_t>((time - born).count()) << kAgeAt | uint64_t{flow} << kFlowAt |
              word >> kFlagBits << kHopsBits | hops) {}

  [[gnu::always_inline]] Crossing whole() const {
    const RunTime time = run_time(static_cast<int64_t>(arrival_ >> kTimeAt));
    return {time,
            time - Nanos{past_ >> kAgeAt},
            bits(past_, kFlowAt, kFlowBits),
            bits(arrival_, 0, kEntryPointBits),
            bits(past_, 0, kHopsBits),
            bits(past_, kHopsBits, kParkingBits) << kFlagBits | bits(arrival_, kEntryPointBits, kFlagBits)};
  }

 private:
  // A word is in two parts, which suit an Identity's flags and its parkings.
  static constexpr int kEntryPointBits = 17, kFlagBits = 3, kTimeAt = kEntryPointBits + kFlagBits;
  static constexpr int kHopsBits = 6, kParkingBits = 4, kFlowAt = kHopsBits + kParkingBits, kFlowBits = 25;
  static constexpr int kAgeAt = kFlowAt + kFlowBits, kTimeBits = 64 - kTimeAt, kAgeBits = 64 - kAgeAt;

  static uint32_t bits(uint64_t word, int at, int count) {
    return static_cast<uint32_t>(word >> at) % (1U << count);
  }

  uint64_t arrival_ = 0, past_ = 0;
};

// No batch holds more.
inline constexpr size_t kMaxBatch = 30'000;

// Appends the batch, in an order of its own. Each field is sent in as few bits as its range in the batch
// needs, and an entry point once for all that share it.
void encode_crossings(std::span<const Crossing> crossings, std::string& message);
void encode_crossings(std::span<const ShortCrossing> crossings, std::string& message);

// A batch as it came. Its packets stay packed until the workers that will run them read them: whoever deals
// it out looks only at its runs.
class PackedCrossings {
 public:
  // Packets with one entry point.
  struct Run {
    uint32_t entry_point = 0;
    uint16_t first = 0, end = 0;
  };

  enum Field : uint8_t { kTime, kFlow, kAge, kHops, kWord, kFields };
  using Widths = std::array<uint8_t, kFields>;

  // A copy of it is small enough for a loop to keep at hand.
  class Reader {
   public:
    Reader(const char* records, RunTime earliest, const Widths& widths);

    RunTime time(size_t packet) const { return earliest_ + Nanos{field(packet, kTime)}; }
    uint32_t flow(size_t packet) const { return static_cast<uint32_t>(field(packet, kFlow)); }
    Nanos age(size_t packet) const { return Nanos{field(packet, kAge)}; }
    uint32_t hops(size_t packet) const { return static_cast<uint32_t>(field(packet, kHops)); }
    uint32_t word(size_t packet) const { return static_cast<uint32_t>(field(packet, kWord)); }

    void prefetch(Run run) const {
      const char* const first = records_ + run.first * record_bits_ / 8;
      __builtin_prefetch(first);
      __builtin_prefetch(std::min(first + kCacheLine, records_ + run.end * record_bits_ / 8));
    }

   private:
    uint64_t field(size_t packet, Field which) const {
      const size_t bit = packet * record_bits_ + starts_[which];
      uint64_t word = 0;
      std::memcpy(&word, records_ + bit / 8, sizeof word);
      return word >> bit % 8 & masks_[which];
    }

    const char* records_;
    RunTime earliest_;
    size_t record_bits_ = 0;
    std::array<uint64_t, kFields> starts_{}, masks_{};
  };

  PackedCrossings() = default;
  explicit PackedCrossings(std::span<const Crossing> crossings);

  // Takes a batch from the start of `message`. False if it is malformed.
  bool take(std::string_view& message);

  size_t size() const { return runs_.empty() ? 0 : runs_.back().end; }
  // No packet's time is before this.
  RunTime earliest() const { return earliest_; }
  std::span<const Run> runs() const { return runs_; }
  Reader reader() const { return {records_.data(), earliest_, widths_}; }
  std::vector<Crossing> unpack() const;

 private:
  RunTime earliest_{};
  Widths widths_{};
  std::string records_;
  std::vector<Run> runs_;
};

}  // namespace skein
