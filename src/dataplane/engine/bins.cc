// Highway compiles this file once for each instruction set.
#include "dataplane/engine/bins.hh"

#include <algorithm>
#include <array>
#include <bit>

#include "base/prefetch.hh"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "dataplane/engine/bins.cc"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace skein::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// Replaces each count with the sum of those before it.
HWY_INLINE void sum_counts(std::span<uint32_t> counts) {
#if HWY_TARGET == HWY_SCALAR
  uint32_t before = 0;
  for (uint32_t& count : counts) before += std::exchange(count, before);
#else
  const hn::FixedTag<uint32_t, 4> tag;
  auto before = hn::Zero(tag);
  for (size_t at = 0; at < counts.size(); at += 4) {
    const auto own = hn::LoadU(tag, &counts[at]);
    auto sums = hn::Add(own, hn::ShiftLeftLanes<1>(tag, own));
    sums = hn::Add(sums, hn::ShiftLeftLanes<2>(tag, sums));
    hn::StoreU(hn::Add(before, hn::Sub(sums, own)), tag, &counts[at]);
    before = hn::Add(before, hn::Broadcast<3>(sums));
  }
#endif
}

void deal_into_bins(std::span<const std::span<Packet>> parts, int shift, std::span<uint32_t> ends,
                    Packet* sorted) {
  constexpr size_t kPerLine = kCacheLine / sizeof(Packet);
  uint32_t* const bins = ends.data();
  const auto bin_of = [by = Course::kOffsetAt + shift,
                       mask = Course::kMaxOffset >> shift](const Packet& packet) {
    return std::bit_cast<uint64_t>(packet.course) >> by & mask;
  };
  // Most packets leave the cache between two hops, so each part is fetched while the one before is counted.
  prefetch_all(parts.front());
  std::ranges::fill(ends, 0);
  for (size_t number = 0; number < parts.size(); ++number) {
    const std::span<const Packet> part = parts[number], next = parts[std::min(number + 1, parts.size() - 1)];
    size_t at = 0;
    for (; at + kPerLine <= part.size(); at += kPerLine) {
      __builtin_prefetch(next.data() + at);
      for (const Packet& packet : part.subspan(at).first<kPerLine>()) ++bins[bin_of(packet)];
    }
    for (const Packet& packet : part.subspan(at)) ++bins[bin_of(packet)];
  }
  sum_counts(ends);
  for (const std::span<Packet> part : parts) {
#pragma GCC unroll 4
    for (Packet& packet : part) sorted[bins[bin_of(packet)]++] = std::move(packet);
  }
}

// Each packet is compared with the next few. A bin that holds more than that is reported whatever is in it.
size_t scan_bins(std::span<const Packet> packets, int shift, Batch<uint32_t>& bins) {
  constexpr size_t kStretch = 512, kCompared = 6;
  const hn::CappedTag<uint32_t, 16> tag;
  std::array<uint32_t, kStretch + kVectorSlack> names;
  // A name is the low half of a course: its router, and enough of its bin to tell it from its neighbours'.
  const auto name_bits =
      hn::Set(tag, static_cast<uint32_t>(Course::kMaxIndex | ~uint64_t{0} << (Course::kOffsetAt + shift)));
  const auto hop_bits = hn::Set(tag, 511U << (Course::kHopsAt - 32)),
             no_hops = hn::Set(tag, 1U << (Course::kHopsAt - 32));
  size_t newborn = 0;
  for (size_t first = 0; first < packets.size(); first += kStretch) {
    const Packet* const stretch = &packets[first];
    const size_t count = std::min(kStretch, packets.size() - first);
    for (size_t at = 0; at < count + kCompared; at += hn::Lanes(tag)) {
      hn::Vec<decltype(tag)> low, high, unused;
      hn::LoadInterleaved4(tag, reinterpret_cast<const uint32_t*>(stretch + at), low, high, unused, unused);
      hn::StoreU(hn::And(low, name_bits), tag, &names[at]);
      auto is_newborn = hn::Eq(hn::And(high, hop_bits), no_hops);
      if (at + hn::Lanes(tag) > count) [[unlikely]]
        is_newborn = hn::And(is_newborn, hn::FirstN(tag, count - std::min(at, count)));
      newborn += hn::CountTrue(tag, is_newborn);
    }
    for (size_t at = 0; at < count; at += hn::Lanes(tag)) {
      const auto own = hn::LoadU(tag, &names[at]);
      const auto bin_of = [](auto name) { return hn::ShiftRight<Course::kIndexBits>(name); };
      auto shared = hn::Eq(bin_of(own), bin_of(hn::LoadU(tag, &names[at + kCompared])));
      for (size_t ahead = 1; ahead < kCompared; ++ahead)
        shared = hn::Or(shared, hn::Eq(own, hn::LoadU(tag, &names[at + ahead])));
      if (hn::AllFalse(tag, shared)) [[likely]]
        continue;
      std::array<uint8_t, 8> lanes{};
      hn::StoreMaskBits(tag, shared, lanes.data());
      for (auto bits = std::bit_cast<uint64_t>(lanes); bits != 0; bits &= bits - 1) {
        const size_t lane = at + std::countr_zero(bits);
        if (lane < count) bins.append() = stretch[lane].course.offset_ns() >> shift;
      }
    }
  }
  return newborn;
}

}  // namespace skein::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace skein {

HWY_EXPORT(deal_into_bins);
HWY_EXPORT(scan_bins);

void sort_into_bins(std::span<const std::span<Packet>> parts, int shift, std::span<uint32_t> ends,
                    Packet* sorted) {
  HWY_DYNAMIC_DISPATCH(deal_into_bins)(parts, shift, ends, sorted);
}

size_t find_shared_bins(std::span<const Packet> packets, int shift, Batch<uint32_t>& bins) {
  return HWY_DYNAMIC_DISPATCH(scan_bins)(packets, shift, bins);
}

}  // namespace skein
#endif
