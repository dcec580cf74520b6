#include "dataplane/frame/crossings.hh"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <memory>
#include <utility>

namespace skein {
namespace {

static_assert(std::endian::native == std::endian::little);

enum Field : uint8_t { kTime, kAge, kFlow, kEntryPoint, kHops, kWord, kFields };
using Fields = std::array<uint64_t, kFields>;
constexpr std::array<uint8_t, kFields> kWidest{48, 48, 32, 24, 8, 32};

// A message is a Header, then `count` records, then padding for whole-word reads. A record has each field
// less its least value. Records with one entry point make a run, and only the first has that field:
//
//   starts a run (1 bit), [entry point], hops, time, age, flow, word
struct Header {
  Fields least{};
  uint16_t count = 0, runs = 0;
  std::array<uint8_t, kFields> widths{};

  size_t message_size() const {
    const size_t each = 1 + widths[kTime] + widths[kAge] + widths[kFlow] + widths[kHops] + widths[kWord];
    return sizeof(Header) + (each * count + size_t{widths[kEntryPoint]} * runs + 7) / 8 + sizeof(uint64_t);
  }
};

Fields fields_of(const Crossing& crossing) {
  return {static_cast<uint64_t>(to_ns(crossing.time)),
          static_cast<uint64_t>((crossing.time - crossing.born).count()),
          crossing.flow,
          crossing.entry_point,
          crossing.hops,
          crossing.word};
}

Header header_for(std::span<const Crossing> crossings) {
  Header header{.count = static_cast<uint16_t>(crossings.size())};
  if (crossings.empty()) return header;
  Fields least = fields_of(crossings.front()), most = least;
  for (const Crossing& crossing : crossings) {
    const Fields fields = fields_of(crossing);
#pragma GCC unroll 6
    for (size_t at = 0; at < kFields; ++at) {
      least[at] = std::min(least[at], fields[at]);
      most[at] = std::max(most[at], fields[at]);
    }
  }
  header.least = least;
  for (size_t at = 0; at < kFields; ++at)
    header.widths[at] = static_cast<uint8_t>(std::bit_width(most[at] - least[at]));
  return header;
}

// An order of a batch in which those with one entry point are together, as a linked list. Entry points that
// share a bin may be mixed, which only makes more runs.
class Grouping {
 public:
  // Returns the first.
  uint16_t link(std::span<const Crossing> crossings) {
    size_t groups = 0;
    for (size_t at = 0; at < crossings.size(); ++at) {
      uint16_t& latest = after_latest_[crossings[at].entry_point % kBins];
      next_[at] = latest - 1;
      oldest_[groups] = static_cast<uint16_t>(at);
      groups += latest == 0 ? 1 : 0;
      latest = static_cast<uint16_t>(at + 1);
    }
    uint16_t first = 0;
    for (const uint16_t oldest : std::span{oldest_}.first(groups)) {
      next_[oldest] = first;
      first = std::exchange(after_latest_[crossings[oldest].entry_point % kBins], 0) - 1;
    }
    return first;
  }
  uint16_t next(uint16_t at) const { return next_[at]; }

 private:
  static constexpr size_t kBins = 1 << 14;

  std::array<uint16_t, kBins> after_latest_{};  // All 0 between batches.
  std::array<uint16_t, kBins + 1> oldest_{};
  std::array<uint16_t, kMaxBatch> next_{};
};

// These two take up to 56 bits at a time, and touch the 8 bytes from where they are.
struct BitWriter {
  void put(uint64_t value, unsigned width) {
    pending |= value << pending_bits;
    pending_bits += width;
    std::memcpy(out, &pending, sizeof pending);
    out += pending_bits / 8;
    pending >>= pending_bits & ~7U;
    pending_bits %= 8;
  }

  char* out = nullptr;
  uint64_t pending = 0;
  unsigned pending_bits = 0;
};

uint64_t bits_from(const char* bytes, size_t bit) {
  uint64_t word = 0;
  std::memcpy(&word, bytes + bit / 8, sizeof word);
  return word >> bit % 8;
}

}  // namespace

void encode_crossings(std::span<const Crossing> crossings, std::string& message) {
  thread_local const auto grouping = std::make_unique<Grouping>();
  Header header = header_for(crossings);
  header.runs = header.count;
  const size_t start = message.size();
  message.resize(start + header.message_size());

  const Fields least = header.least;
  const std::array widths = header.widths;
  Grouping& order = *grouping;
  BitWriter writer{&message[start + sizeof header]};
  uint64_t entry_point = UINT64_MAX, runs = 0;
  for (size_t left = crossings.size(), at = order.link(crossings); left > 0; --left, at = order.next(at)) {
    const Fields fields = fields_of(crossings[at]);
    const uint64_t starts_run = fields[kEntryPoint] != entry_point ? 1 : 0;
    entry_point = fields[kEntryPoint];
    const unsigned width = 1 + (widths[kEntryPoint] & -starts_run);
    const uint64_t head = (1 | (entry_point - least[kEntryPoint]) << 1) & -starts_run;
    runs += starts_run;
    writer.put(head | (fields[kHops] - least[kHops]) << width, width + widths[kHops]);
    writer.put(fields[kTime] - least[kTime], widths[kTime]);
    writer.put(fields[kAge] - least[kAge], widths[kAge]);
    writer.put(fields[kFlow] - least[kFlow], widths[kFlow]);
    writer.put(fields[kWord] - least[kWord], widths[kWord]);
  }
  header.runs = static_cast<uint16_t>(runs);
  std::memcpy(&message[start], &header, sizeof header);
  message.resize(start + header.message_size());
}

bool decode_crossings(std::string_view& message, std::vector<Crossing>& crossings) {
  Header header;
  if (message.size() < sizeof header) return false;
  std::memcpy(&header, message.data(), sizeof header);
  Fields masks{};
  for (size_t at = 0; at < kFields; ++at) {
    if (header.widths[at] > kWidest[at] || header.least[at] >> kWidest[at] != 0) return false;
    masks[at] = (uint64_t{1} << header.widths[at]) - 1;
  }
  if (message.size() < header.message_size()) return false;

  crossings.resize(header.count);
  const char* const bytes = message.data() + sizeof header;
  size_t bit = 0;
  const auto take = [&](Field field) {
    return header.least[field] +
           (bits_from(bytes, std::exchange(bit, bit + header.widths[field])) & masks[field]);
  };
  uint64_t entry_point = 0, runs = 0;
  for (Crossing& crossing : crossings) {
    const uint64_t head = bits_from(bytes, bit), starts_run = head & 1;
    if ((runs += starts_run) > header.runs) return false;
    entry_point ^= (entry_point ^ (head >> 1 & masks[kEntryPoint])) & -starts_run;
    bit += 1 + (header.widths[kEntryPoint] & -starts_run);
    const auto hops = static_cast<uint32_t>(take(kHops));
    const RunTime time = run_time(static_cast<int64_t>(take(kTime)));
    const RunTime born = time - Nanos{take(kAge)};
    const auto flow = static_cast<uint32_t>(take(kFlow));
    crossing.overwrite(time, born, flow, static_cast<uint32_t>(header.least[kEntryPoint] + entry_point), hops,
                       static_cast<uint32_t>(take(kWord)));
  }
  message.remove_prefix(header.message_size());
  return true;
}

}  // namespace skein
