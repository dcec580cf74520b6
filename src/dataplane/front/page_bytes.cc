#include "dataplane/front/page_bytes.hh"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <numeric>
#include <span>
#include <vector>

#include "base/bytes.hh"
#include "dataplane/exchange/front_cut.hh"

namespace skein {
namespace {

bool is_sound(const Copy& copy, const EngineSetup& setup) {
  const Network& network = setup.network;
  return network.is_router(copy.course.node()) && copy.course.offset_ns() < kWindow.count() &&
         index_of(copy.to) < network.routers() + network.terminals() &&
         copy.identity.flow < setup.demand.flow_count() && copy.window * kWindow < Feed::kPageSpan;
}

bool is_sound(const BucketSummary& summary, const EngineSetup& setup) {
  return setup.network.is_router(summary.from) && setup.network.is_router(summary.to) &&
         setup.network.is_satellite(std::min(summary.from, summary.to));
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
  kPart,
  kNumbers
};
using Numbers = std::array<uint64_t, kNumbers>;
using Widths = std::array<uint8_t, kNumbers>;
constexpr int kWidest = 56;  // So that any number lies within one word that starts at a byte.

Numbers numbers_of(const Copy& copy) {
  const auto& [identity, course, to, bytes, window, part] = copy;
  return {static_cast<uint64_t>(to_ns(identity.born)),
          identity.flow,
          identity.word,
          index_of(course.node()),
          course.column(),
          course.hops() << 1 | (course.is_oversize() ? 1U : 0U),
          course.offset_ns(),
          window,
          index_of(to),
          bytes,
          part};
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
          static_cast<uint8_t>(at(kWindowOfPage)),
          static_cast<uint8_t>(at(kPart))};
}

// With a word to spare at the end.
size_t packed_size(size_t count, const Widths& widths) {
  return count * std::accumulate(widths.begin(), widths.end(), size_t{0}) / 8 + sizeof(uint64_t);
}

template <typename Visit>
[[gnu::always_inline]] inline void for_each_copy(const Feed::Page& page, Visit&& visit) {
  for (const std::vector<Copy>& copies : page.copies) {
    for (const Copy& copy : copies) visit(numbers_of(copy));
  }
}

// The parts go as one list, since its head is as long as several copies.
void append_copies(const Feed::Page& page, std::string& bytes) {
  const size_t count = page.count_copies();
  append_values(bytes, static_cast<uint32_t>(count));
  if (count == 0) return;
  Numbers least{}, most{};
  least.fill(UINT64_MAX);
  for_each_copy(page, [&](const Numbers& numbers) {
#pragma GCC unroll 16
    for (size_t at = 0; at < kNumbers; ++at) {
      least[at] = std::min(least[at], numbers[at]);
      most[at] = std::max(most[at], numbers[at]);
    }
  });
  Widths widths{};
  for (size_t at = 0; at < kNumbers; ++at)
    widths[at] = static_cast<uint8_t>(std::bit_width(most[at] - least[at]));
  append_values(bytes, least, widths);
  const size_t start = bytes.size();
  bytes.resize(start + packed_size(count, widths));
  char* out = &bytes[start];
  uint64_t word = 0;
  unsigned bits = 0;
  for_each_copy(page, [&](const Numbers& numbers) {
#pragma GCC unroll 16
    for (size_t at = 0; at < kNumbers; ++at) {
      word |= (numbers[at] - least[at]) << bits;
      bits += widths[at];
      std::memcpy(out, &word, sizeof word);
      out += bits / 8;
      word >>= bits / 8 * 8;
      bits %= 8;
    }
  });
}

bool take_copies(std::string_view& bytes, const EngineSetup& setup, Feed::Page& page) {
  uint32_t count = 0;
  Numbers least{};
  Widths widths{};
  if (!take_values(bytes, count)) return false;
  if (count == 0) return true;
  // No two copies are alike, so each takes a bit at least.
  if (!take_values(bytes, least, widths) || std::ranges::max(widths) > kWidest ||
      bytes.size() < std::max<size_t>(packed_size(count, widths), count / 8))
    return false;
  for (size_t left = count, bit = 0; left != 0; --left) {
    Numbers numbers = least;
#pragma GCC unroll 16
    for (size_t at = 0; at < kNumbers; ++at) {
      uint64_t word = 0;
      std::memcpy(&word, bytes.data() + bit / 8, sizeof word);
      numbers[at] += word >> bit % 8 & ((uint64_t{1} << widths[at]) - 1);
      bit += widths[at];
    }
    if (numbers[kPart] >= kFrontParts ||
        !is_sound(page.copies[numbers[kPart]].emplace_back() = copy_of(numbers), setup))
      return false;
  }
  bytes.remove_prefix(packed_size(count, widths));
  return true;
}

void append_summaries(const std::vector<BucketSummary>& items, std::string& bytes) {
  append_values(bytes, static_cast<uint32_t>(items.size()));
  if (!items.empty()) bytes.append(bytes_of(items.front()).data(), items.size() * sizeof(BucketSummary));
}

bool take_summaries(std::string_view& bytes, const EngineSetup& setup, std::vector<BucketSummary>& items) {
  uint32_t count = 0;
  if (!take_values(bytes, count) || bytes.size() / sizeof(BucketSummary) < count) return false;
  if (count == 0) return true;
  items.resize(items.size() + count);
  const std::span added = std::span{items}.last(count);
  std::memcpy(added.data(), bytes.data(), added.size_bytes());
  bytes.remove_prefix(added.size_bytes());
  return std::ranges::all_of(added, [&](const BucketSummary& item) { return is_sound(item, setup); });
}

}  // namespace

bool is_blank(const Feed::Page& page) { return page.count_copies() == 0 && page.summaries.empty(); }

void append_page(const Feed::Page& page, std::string& bytes) {
  append_copies(page, bytes);
  append_summaries(page.summaries, bytes);
}

bool take_page(std::string_view& bytes, const EngineSetup& setup, Feed::Page& page) {
  return take_copies(bytes, setup, page) && take_summaries(bytes, setup, page.summaries);
}

}  // namespace skein
