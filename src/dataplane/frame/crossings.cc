#include "dataplane/frame/crossings.hh"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <functional>
#include <memory>
#include <numeric>
#include <utility>

#include "base/errors.hh"

namespace skein {
namespace {

static_assert(std::endian::native == std::endian::little);

using enum PackedCrossings::Field;
constexpr PackedCrossings::Widths kWidest{48, 32, 48, 8, 32};
constexpr unsigned kWidestEntryPoint = 24, kMostBitsAtOnce = 56;

// A message is a Header and three lists, each in whole bytes, and then padding for whole-word reads:
//
//   for each packet, a record: its time less the earliest, its flow, its age, its hops and its word
//   for each packet, a bit: whether it starts a run
//   for each run, its entry point less the least
struct Header {
  uint64_t earliest = 0;
  uint32_t least_entry_point = 0;
  uint16_t count = 0, runs = 0;
  PackedCrossings::Widths widths{};
  uint8_t entry_point_width = 0;
  std::array<uint8_t, 7 - kFields> unused{};

  size_t records_size() const {
    return (std::reduce(widths.begin(), widths.end(), size_t{0}) * count + 7) / 8;
  }
  size_t starts_size() const { return (size_t{count} + 7) / 8; }
  size_t message_size() const {
    return sizeof(Header) + records_size() + starts_size() + (size_t{entry_point_width} * runs + 7) / 8 +
           sizeof(uint64_t);
  }
  bool is_sound() const {
    return std::ranges::equal(widths, kWidest, std::less_equal{}) && earliest >> kWidest[kTime] == 0 &&
           entry_point_width <= kWidestEntryPoint && least_entry_point >> kWidestEntryPoint == 0;
  }
};
static_assert(std::has_unique_object_representations_v<Header>);

uint8_t width_of(uint64_t value) { return static_cast<uint8_t>(std::bit_width(value)); }
uint64_t low_bits(size_t count) { return (uint64_t{1} << count) - 1; }
const Crossing& whole(const Crossing& crossing) { return crossing; }
Crossing whole(ShortCrossing crossing) { return crossing.whole(); }
uint64_t time_of(const Crossing& crossing) { return static_cast<uint64_t>(to_ns(crossing.time)); }
uint64_t age_of(const Crossing& crossing) {
  return static_cast<uint64_t>((crossing.time - crossing.born).count());
}

// As if each packet were a run.
template <typename Any>
Header header_for(std::span<const Any> crossings) {
  if (crossings.empty()) return {};
  uint64_t earliest = UINT64_MAX, latest = 0, ages = 0;
  uint32_t least = UINT32_MAX, most = 0, flows = 0, hops = 0, words = 0;
  for (const Any& any : crossings) {
    const Crossing crossing = whole(any);
    earliest = std::min(earliest, time_of(crossing));
    latest = std::max(latest, time_of(crossing));
    least = std::min<uint32_t>(least, crossing.entry_point);
    most = std::max<uint32_t>(most, crossing.entry_point);
    ages |= age_of(crossing);
    flows |= crossing.flow;
    hops |= crossing.hops;
    words |= crossing.word;
  }
  const auto count = static_cast<uint16_t>(crossings.size());
  return {earliest,
          least,
          count,
          count,
          {width_of(latest - earliest), width_of(flows), width_of(ages), width_of(hops), width_of(words)},
          width_of(most - least)};
}

// An order of a batch in which those with one entry point are together, as a linked list. Entry points that
// share a bin may be mixed, which only makes more runs.
class Grouping {
 public:
  // Returns the first.
  template <typename Any>
  uint16_t link(std::span<const Any> crossings) {
    size_t groups = 0;
    for (size_t at = 0; at < crossings.size(); ++at) {
      uint16_t& latest = after_latest_[whole(crossings[at]).entry_point % kBins];
      next_[at] = latest - 1;
      oldest_[groups] = static_cast<uint16_t>(at);
      groups += latest == 0 ? 1 : 0;
      latest = static_cast<uint16_t>(at + 1);
    }
    uint16_t first = 0;
    for (const uint16_t oldest : std::span{oldest_}.first(groups)) {
      next_[oldest] = first;
      first = std::exchange(after_latest_[whole(crossings[oldest]).entry_point % kBins], 0) - 1;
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

// These two take up to kMostBitsAtOnce, and touch the 8 bytes from where they are.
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

struct Encoder {
  Grouping order;
  // Of each run, and room for one that does not start.
  std::array<uint32_t, kMaxBatch + 1> entry_points{};
  std::array<uint16_t, kMaxBatch + 1> firsts{};

  // Returns the number of runs.
  template <typename Any>
  uint16_t write_records(std::span<const Any> crossings, const Header header, char* out) {
    BitWriter writer{out};
    uint32_t entry_point = UINT32_MAX;
    size_t runs = 0;
    for (size_t place = 0, at = order.link(crossings); place < crossings.size();
         ++place, at = order.next(at)) {
      const Crossing crossing = whole(crossings[at]);
      entry_points[runs] = crossing.entry_point;
      firsts[runs] = static_cast<uint16_t>(place);
      runs += std::exchange(entry_point, uint32_t{crossing.entry_point}) != crossing.entry_point ? 1 : 0;
      writer.put(time_of(crossing) - header.earliest, header.widths[kTime]);
      writer.put(crossing.flow, header.widths[kFlow]);
      writer.put(age_of(crossing) | uint64_t{crossing.hops} << header.widths[kAge],
                 header.widths[kAge] + header.widths[kHops]);
      if (header.widths[kWord] != 0) writer.put(crossing.word, header.widths[kWord]);
    }
    return static_cast<uint16_t>(runs);
  }

  // `out` is all zeros.
  void write_runs(const Header header, char* out) const {
    BitWriter writer{out + header.starts_size()};
    for (size_t run = 0; run < header.runs; ++run) {
      out[firsts[run] / 8] = static_cast<char>(out[firsts[run] / 8] | 1 << firsts[run] % 8);
      writer.put(entry_points[run] - header.least_entry_point, header.entry_point_width);
    }
  }
};

// False unless they are as many as the header says, and hold every packet.
bool read_runs(const Header header, const char* starts, std::vector<PackedCrossings::Run>& runs) {
  const char* const entry_points = starts + header.starts_size();
  runs.resize(header.runs);
  size_t run = 0;
  for (size_t from = 0; from < header.count; from += kMostBitsAtOnce) {
    uint64_t left =
        bits_from(starts, from) & low_bits(std::min<size_t>(kMostBitsAtOnce, header.count - from));
    for (; left != 0; left &= left - 1, ++run) {
      if (run == runs.size()) return false;
      const uint64_t above_least =
          bits_from(entry_points, run * header.entry_point_width) & low_bits(header.entry_point_width);
      runs[run].entry_point = header.least_entry_point + static_cast<uint32_t>(above_least);
      runs[run].first = static_cast<uint16_t>(from + static_cast<size_t>(std::countr_zero(left)));
    }
  }
  uint16_t end = header.count;
  for (size_t at = runs.size(); at-- > 0;) runs[at].end = std::exchange(end, runs[at].first);
  return run == runs.size() && end == 0;
}

Encoder& this_threads_encoder() {
  thread_local const auto encoder = std::make_unique<Encoder>();
  return *encoder;
}

template <typename Any>
void encode_any(std::span<const Any> crossings, std::string& message) {
  Encoder& encoder = this_threads_encoder();
  Header header = header_for(crossings);
  const size_t start = message.size();
  message.resize(start + header.message_size());
  char* const records = &message[start + sizeof header];
  header.runs = encoder.write_records(crossings, header, records);
  encoder.write_runs(header, records + header.records_size());
  std::memcpy(&message[start], &header, sizeof header);
  message.resize(start + header.message_size());
}

}  // namespace

void encode_crossings(std::span<const Crossing> crossings, std::string& message) {
  encode_any(crossings, message);
}
void encode_crossings(std::span<const ShortCrossing> crossings, std::string& message) {
  encode_any(crossings, message);
}

PackedCrossings::Reader::Reader(const char* records, RunTime earliest, const Widths& widths)
    : records_(records), earliest_(earliest) {
  for (size_t at = 0; at < kFields; ++at) {
    starts_[at] = std::exchange(record_bits_, record_bits_ + widths[at]);
    masks_[at] = low_bits(widths[at]);
  }
}

PackedCrossings::PackedCrossings(std::span<const Crossing> crossings) {
  std::string message;
  encode_crossings(crossings, message);
  std::string_view whole = message;
  ensure(take(whole), "a batch can be read back");
}

bool PackedCrossings::take(std::string_view& message) {
  Header header;
  if (message.size() < sizeof header) return false;
  std::memcpy(&header, message.data(), sizeof header);
  if (!header.is_sound() || header.count > kMaxBatch || message.size() < header.message_size() ||
      !read_runs(header, &message[sizeof header + header.records_size()], runs_))
    return false;
  earliest_ = run_time(static_cast<int64_t>(header.earliest));
  widths_ = header.widths;
  records_ = message.substr(sizeof header, header.records_size() + sizeof(uint64_t));
  message.remove_prefix(header.message_size());
  return true;
}

std::vector<Crossing> PackedCrossings::unpack() const {
  std::vector<Crossing> all(size());
  const Reader read = reader();
  for (const Run& run : runs_) {
    for (size_t at = run.first; at < run.end; ++at)
      all[at] = {read.time(at), read.time(at) - read.age(at), read.flow(at), run.entry_point, read.hops(at),
                 read.word(at)};
  }
  return all;
}

}  // namespace skein
