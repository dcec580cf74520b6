#include "dataplane/front/page_bytes.hh"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <numeric>
#include <span>
#include <tuple>
#include <vector>

#include "base/bytes.hh"

namespace skein {
namespace {

auto lists_of(auto& page) {
  auto& [copies, summaries] = page;
  return std::tie(copies, summaries);
}

bool is_sound(const Copy& copy, const EngineSetup& setup) {
  const Network& network = setup.network;
  return network.is_router(copy.course.node()) && copy.course.offset_ns() < kWindow.count() &&
         index_of(copy.to) < network.routers() + network.terminals() &&
         copy.identity.flow < setup.demand.flow_count() && copy.window * kWindow < Feed::kPageSpan;
}

bool is_sound(const BucketSummary& summary, const EngineSetup& setup) {
  return setup.network.is_router(summary.from) && setup.network.is_router(summary.to);
}

// A copy's numbers. Each goes in as few bits as its range on the page needs, which about halves the feed.
enum Number : uint8_t {
  kBorn,
  kFlow,
  kWord,
  kRouter,
  kColumn,
  kHops,
  kOffset,
  kWindowOfPage,
  kTo,
  kBytes,
  kNumbers
};
using Numbers = std::array<uint64_t, kNumbers>;
using Widths = std::array<uint8_t, kNumbers>;
constexpr int kWidest = 56;  // So that any number lies within one word that starts at a byte.

Numbers numbers_of(const Copy& copy) {
  const auto& [identity, course, to, bytes, window] = copy;
  return {static_cast<uint64_t>(to_ns(identity.born)),
          identity.flow,
          identity.word,
          index_of(course.node()),
          course.column(),
          course.hops() << 1 | (course.is_oversize() ? 1U : 0U),
          course.offset_ns(),
          window,
          index_of(to),
          bytes};
}

Copy copy_of(const Numbers& numbers) {
  const auto at = [&](Number which) { return static_cast<uint32_t>(numbers[which]); };
  Course course{NodeId{static_cast<uint32_t>(numbers[kRouter] & Course::kMaxIndex)},
                static_cast<uint32_t>(numbers[kColumn] & Course::kMaxIndex),
                std::min(at(kHops) >> 1, kMaxHops)};
  if ((at(kHops) & 1) != 0) course.mark_oversize();
  course.set_offset_ns(at(kOffset));
  return {{run_time(static_cast<int64_t>(numbers[kBorn])), at(kFlow), at(kWord)},
          course,
          NodeId{at(kTo)},
          static_cast<uint16_t>(at(kBytes)),
          static_cast<uint16_t>(at(kWindowOfPage))};
}

// With a word to spare at the end.
size_t packed_size(size_t count, const Widths& widths) {
  return count * std::accumulate(widths.begin(), widths.end(), size_t{0}) / 8 + sizeof(uint64_t);
}

void append_list(const std::vector<Copy>& copies, std::string& bytes) {
  append_values(bytes, static_cast<uint32_t>(copies.size()));
  if (copies.empty()) return;
  Numbers least = numbers_of(copies.front()), most = least;
  for (const Copy& copy : copies) {
    const Numbers numbers = numbers_of(copy);
#pragma GCC unroll 16
    for (size_t at = 0; at < kNumbers; ++at) {
      least[at] = std::min(least[at], numbers[at]);
      most[at] = std::max(most[at], numbers[at]);
    }
  }
  Widths widths{};
  for (size_t at = 0; at < kNumbers; ++at)
    widths[at] = static_cast<uint8_t>(std::bit_width(most[at] - least[at]));
  append_values(bytes, least, widths);
  const size_t start = bytes.size();
  bytes.resize(start + packed_size(copies.size(), widths));
  char* out = &bytes[start];
  uint64_t word = 0;
  unsigned bits = 0;
  for (const Copy& copy : copies) {
    const Numbers numbers = numbers_of(copy);
#pragma GCC unroll 16
    for (size_t at = 0; at < kNumbers; ++at) {
      word |= (numbers[at] - least[at]) << bits;
      bits += widths[at];
      std::memcpy(out, &word, sizeof word);
      out += bits / 8;
      word >>= bits / 8 * 8;
      bits %= 8;
    }
  }
}

bool take_list(std::string_view& bytes, const EngineSetup& setup, std::vector<Copy>& copies) {
  uint32_t count = 0;
  Numbers least{};
  Widths widths{};
  if (!take_values(bytes, count)) return false;
  if (count == 0) return true;
  // No two copies are alike, so each takes a bit at least.
  if (!take_values(bytes, least, widths) || std::ranges::max(widths) > kWidest ||
      bytes.size() < std::max<size_t>(packed_size(count, widths), count / 8))
    return false;
  const size_t first = copies.size();
  copies.resize(first + count);
  size_t bit = 0;
  bool are_sound = true;
  for (Copy& copy : std::span{copies}.subspan(first)) {
    Numbers numbers = least;
#pragma GCC unroll 16
    for (size_t at = 0; at < kNumbers; ++at) {
      uint64_t word = 0;
      std::memcpy(&word, bytes.data() + bit / 8, sizeof word);
      numbers[at] += word >> bit % 8 & ((uint64_t{1} << widths[at]) - 1);
      bit += widths[at];
    }
    are_sound &= is_sound(copy = copy_of(numbers), setup);
  }
  bytes.remove_prefix(packed_size(count, widths));
  return are_sound;
}

template <typename Item>
void append_list(const std::vector<Item>& items, std::string& bytes) {
  append_values(bytes, static_cast<uint32_t>(items.size()));
  if (!items.empty()) bytes.append(bytes_of(items.front()).data(), items.size() * sizeof(Item));
}

template <typename Item>
bool take_list(std::string_view& bytes, const EngineSetup& setup, std::vector<Item>& items) {
  uint32_t count = 0;
  if (!take_values(bytes, count) || bytes.size() / sizeof(Item) < count) return false;
  if (count == 0) return true;
  items.resize(items.size() + count);
  const std::span added = std::span{items}.last(count);
  std::memcpy(added.data(), bytes.data(), added.size_bytes());
  bytes.remove_prefix(added.size_bytes());
  return std::ranges::all_of(added, [&](const Item& item) { return is_sound(item, setup); });
}

}  // namespace

bool is_blank(const Feed::Page& page) {
  return std::apply([](const auto&... list) { return (list.empty() && ...); }, lists_of(page));
}

void append_page(const Feed::Page& page, std::string& bytes) {
  std::apply([&](const auto&... list) { (append_list(list, bytes), ...); }, lists_of(page));
}

bool take_page(std::string_view& bytes, const EngineSetup& setup, Feed::Page& page) {
  return std::apply([&](auto&... list) { return (take_list(bytes, setup, list) && ...); }, lists_of(page));
}

void erase_page(Feed::Page& page) {
  std::apply([](auto&... list) { (list.clear(), ...); }, lists_of(page));
}

}  // namespace skein
