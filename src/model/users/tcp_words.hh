#pragma once

#include <cstdint>

#include "model/scenario/user_settings.hh"
#include "model/traffic/identity.hh"

// TCP with no bytes and no scoreboard. Each transmission takes a new number, as in QUIC. The receiver decides
// which are lost, by the rules that a sender with SACK would use, and tells its totals. All that the ends
// know of each other is in their packets' words:
//
//   data:             | number: 20 | reordering window: 7 | answer in full | answer now | CWR | SYN | CE |
//   acknowledgement:  | packets that came in time: 20 | digit: 8 | which digit: 2 | ECE | 0 |
//
// Totals only grow, so a sender raises its own to the least that has the digit. That is never too much, and
// later acknowledgements make up for any number of lost ones.
namespace skein::tcp {

inline constexpr int kNumberAt = 12, kReorderingAt = 5, kDigitAt = 4, kWhichAt = 2, kDigitBits = 8;
inline constexpr uint32_t kNumbers = 1 << 20, kReorderingCodes = 1 << 7;
inline constexpr uint32_t kSyn = Identity::kHeadersOnly, kWindowReduced = 4, kAnswerNow = 8,
                          kAnswerInFull = 16;
inline constexpr uint32_t kEcho = 2;

// The first three are those of the packets that were given up, from the lowest. The last counts those that
// came after all.
enum class Digit : uint8_t { kLow, kMiddle, kHigh, kLate };

// The reordering window is this times the square of its code, so it reaches 1 s.
inline constexpr uint32_t kReorderingUnitUs = 64;

// RFC 5681's threshold of duplicate acknowledgements.
inline constexpr uint32_t kDuplicates = 3;
// RFC 7323's largest window, in packets. There is no other limit.
inline constexpr uint32_t kLargestWindow = (1 << 30) / kPayloadBytes;

}  // namespace skein::tcp
