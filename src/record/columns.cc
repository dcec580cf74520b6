#include "record/columns.hh"

#include <algorithm>
#include <bit>
#include <cstring>

#include "record/field_codec.hh"

namespace skein {
namespace {

constexpr uint8_t kHasChangeMap = 0x80;
// Up to this width, a value lies within 8 bytes wherever it starts. Wider ones take whole words.
constexpr unsigned kMostPackedBits = 56;
// Its head, a change map, its values, and the slack that lets each value be moved as a whole word.
constexpr size_t kMostColumnBytes = 2 + kMostVarintBytes + kBatchRecords / 8 + 8 * kBatchRecords + 8;

using Column = std::array<uint64_t, kBatchRecords>;

template <typename Kind>
constexpr size_t kColumns = std::tuple_size_v<decltype(fields(std::declval<Kind&>()))>;

constexpr size_t bytes_for_bits(size_t bits) { return (bits + 7) / 8; }

// Adds `sign` times `amount`, wrapping round, so that any values come back as they were.
void shift_by(RunTime& time, uint64_t sign, uint64_t amount) {
  time = std::bit_cast<RunTime>(stored_word(time) + sign * amount);
}

// A field that others foretell is stored as its difference from them. kTake makes it that; kGive undoes it.
constexpr uint64_t kTake = ~uint64_t{0}, kGive = 1;

void foretell(Entry& /*entry*/, uint64_t /*sign*/) {}
void foretell(Hop& hop, uint64_t sign) { shift_by(hop.left, sign, stored_word(hop.arrived)); }
void foretell(Ending& packet, uint64_t sign) {
  const uint64_t due = stored_word(packet.due);
  shift_by(packet.entry.sent, sign, due - stored_word(packet.propagation) - stored_word(packet.wait));
  if (packet.fate != Fate::kDelivered) return;
  shift_by(packet.released, sign, due);
  packet.node = static_cast<NodeId>(index_of(packet.node) ^ index_of(packet.entry.to));
}

char* put_bits(char* out, std::span<const uint64_t> words, uint64_t least, unsigned shift, unsigned width) {
  uint64_t pending = 0;
  unsigned filled = 0;
  for (const uint64_t word : words) {
    pending |= (word - least) >> shift << filled;
    filled += width;
    std::memcpy(out, &pending, sizeof pending);
    out += filled / 8;
    pending = width > kMostPackedBits ? 0 : pending >> (filled & ~7U);
    filled %= 8;
  }
  return out + (filled > 0 ? 1 : 0);
}

// `varying` has the bits in which some word differs from the first.
char* put_column(char* out, std::span<const uint64_t> words, uint64_t varying) {
  if (varying == 0) {
    *out++ = 0;
    return put_varint(out, zigzag(words[0]));
  }
  Column changes;
  size_t changed = 0;
  auto least = static_cast<int64_t>(words[0]), most = least;
  uint64_t before = ~words[0];
  for (const uint64_t word : words) {
    changes[changed] = word;
    changed += word != std::exchange(before, word) ? 1 : 0;
    least = std::min(least, static_cast<int64_t>(word));
    most = std::max(most, static_cast<int64_t>(word));
  }
  const auto base = static_cast<uint64_t>(least);
  const auto shift = static_cast<unsigned>(std::countr_zero(varying));
  auto width = static_cast<unsigned>(std::bit_width((static_cast<uint64_t>(most) - base) >> shift));
  if (width > kMostPackedBits) width = 64;
  const bool has_map = (words.size() - changed) * width > 2 * words.size();

  *out++ = static_cast<char>(width | (has_map ? kHasChangeMap : 0));
  out = put_varint(out, zigzag(base));
  *out++ = static_cast<char>(shift);
  if (!has_map) return put_bits(out, words, base, shift, width);
  before = ~words[0];
  for (size_t first = 0; first < words.size(); first += 64) {
    const size_t count = std::min<size_t>(64, words.size() - first);
    uint64_t map = 0;
    for (const uint64_t word : words.subspan(first, count))
      map = map >> 1 | uint64_t{word != std::exchange(before, word)} << 63;
    map >>= 64 - count;
    std::memcpy(out, &map, sizeof map);
    out += bytes_for_bits(count);
  }
  return put_bits(out, {changes.data(), changed}, base, shift, width);
}

template <size_t kField, typename Kind>
char* put_field(char* out, std::span<Kind> records) {
  Column words;
  const uint64_t first = stored_word(std::get<kField>(fields(records[0])));
  uint64_t varying = 0;
  for (size_t at = 0; at < records.size(); ++at) {
    words[at] = stored_word(std::get<kField>(fields(records[at])));
    varying |= words[at] ^ first;
  }
  return put_column(out, {words.data(), records.size()}, varying);
}

// Takes a column off `bytes`. Returns how many words it has set: 1 if all are alike, or 0 if it is malformed.
size_t take_column(std::string_view& bytes, std::span<uint64_t> words) {
  const auto head = static_cast<uint8_t>(bytes.front());
  bytes.remove_prefix(1);
  uint64_t base = 0;
  if (!take_varint(bytes, base)) return 0;
  words[0] = base = unzigzag(base);
  if (head == 0) return 1;

  const unsigned width = head & ~unsigned{kHasChangeMap};
  const size_t map_bytes = (head & kHasChangeMap) != 0 ? bytes_for_bits(words.size()) : 0;
  if (width == 0 || (width > kMostPackedBits && width != 64) || bytes.size() <= map_bytes) return 0;
  const auto shift = static_cast<uint8_t>(bytes.front());
  std::array<uint64_t, kBatchRecords / 64> map{};
  std::memcpy(map.data(), bytes.data() + 1, map_bytes);
  bytes.remove_prefix(1 + map_bytes);
  size_t count = map_bytes > 0 ? 0 : words.size();
  for (const uint64_t bits : map) count += static_cast<size_t>(std::popcount(bits));
  const size_t size = bytes_for_bits(count * width);
  if (shift > 63 || count > words.size() || size > bytes.size() || (map_bytes > 0 && map[0] % 2 == 0))
    return 0;

  std::array<char, 8 * kBatchRecords + 8> padded;
  std::memcpy(padded.data(), bytes.data(), size);
  std::memset(padded.data() + size, 0, 8);
  bytes.remove_prefix(size);
  const uint64_t mask = ~uint64_t{0} >> (64 - width);
  const auto word_at = [&](size_t bit) {
    uint64_t bits = 0;
    std::memcpy(&bits, padded.data() + bit / 8, sizeof bits);
    return base + ((bits >> bit % 8 & mask) << shift);
  };
  if (map_bytes == 0) {
    for (size_t at = 0; at < words.size(); ++at) words[at] = word_at(at * width);
  } else {
    size_t end = 0;
    for (size_t at = 0; at < words.size(); ++at) {
      end += (map[at / 64] >> at % 64 & 1) * width;
      words[at] = word_at(end - width);
    }
  }
  return words.size();
}

template <size_t kField, typename Kind>
bool take_field(std::string_view& bytes, std::span<Kind> records) {
  const auto field_of = [](Kind & record) -> auto& { return std::get<kField>(fields(record)); };
  Kind alike{};
  if (!bytes.empty()) {
    Column words;
    const size_t count = take_column(bytes, {words.data(), records.size()});
    if (count > 1) {
      bool fits = true;
      for (size_t at = 0; at < count; ++at) fits &= set_from_stored(field_of(records[at]), words[at]);
      return fits;
    }
    if (count == 0 || !set_from_stored(field_of(alike), words[0])) return false;
  }
  for (Kind& record : records) field_of(record) = field_of(alike);
  return true;
}

}  // namespace

template <typename Kind>
void pack_columns(std::span<Kind> records, std::string& bytes) {
  for (Kind& record : records) foretell(record, kTake);
  std::array<char, 1 + kColumns<Kind> * kMostColumnBytes> packed;
  char* out = packed.data();
  *out++ = static_cast<char>(records.size());
  [&]<size_t... kFields>(std::index_sequence<kFields...>) { ((out = put_field<kFields>(out, records)), ...); }
  (std::make_index_sequence<kColumns<Kind>>());
  bytes.append(packed.data(), out);
}

template <typename Kind>
bool unpack_columns(std::string_view bytes, std::vector<Kind>& records) {
  const size_t count = bytes.empty() ? 0 : static_cast<uint8_t>(bytes.front());
  if (count == 0 || count > kBatchRecords) return false;
  bytes.remove_prefix(1);
  records.resize(count);
  const auto take_fields = [&]<size_t... kFields>(std::index_sequence<kFields...>) {
    return (take_field<kFields, Kind>(bytes, records) && ...);
  };
  if (!take_fields(std::make_index_sequence<kColumns<Kind>>())) return false;
  for (Kind& record : records) foretell(record, kGive);
  return true;
}

template void pack_columns(std::span<Entry>, std::string&);
template void pack_columns(std::span<Ending>, std::string&);
template void pack_columns(std::span<Hop>, std::string&);
template bool unpack_columns(std::string_view, std::vector<Entry>&);
template bool unpack_columns(std::string_view, std::vector<Ending>&);
template bool unpack_columns(std::string_view, std::vector<Hop>&);

}  // namespace skein
