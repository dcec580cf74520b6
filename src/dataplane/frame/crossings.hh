#pragma once

#include <cstddef>
#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.hh"

namespace skein {

// A synthetic packet between hosts. Its size and destination follow from its flow and birth.
struct Crossing {
  RunTime time{};  // When it reaches its next router.
  RunTime born{};
  uint32_t flow = 0;
  uint32_t entry_point : 24 = 0;  // That router: see entry_point.hh.
  uint32_t hops : 8 = 0;
  uint32_t word = 0;  // Its Identity's.

  // In four stores. Assigning the bit fields would first read them.
  void overwrite(RunTime new_time, RunTime new_born, uint32_t new_flow, uint32_t new_entry_point,
                 uint32_t new_hops, uint32_t new_word) {
    time = new_time;
    born = new_born;
    word = new_word;
    const uint64_t rest = new_flow | uint64_t{(new_entry_point & 0xffffff) | new_hops << 24} << 32;
    std::memcpy(reinterpret_cast<char*>(this) + offsetof(Crossing, flow), &rest, sizeof rest);
  }

  bool operator==(const Crossing&) const = default;
};

// No batch holds more.
inline constexpr size_t kMaxBatch = 30'000;

// Appends the batch, in an order of its own. Each field is sent in as few bits as its range in the batch
// needs, and an entry point once for all that share it.
void encode_crossings(std::span<const Crossing> crossings, std::string& message);

// Takes a batch from the start of `message`, and replaces `crossings`. False if it is malformed.
bool decode_crossings(std::string_view& message, std::vector<Crossing>& crossings);

}  // namespace skein
