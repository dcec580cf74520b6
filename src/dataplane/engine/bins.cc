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

#include "dataplane/engine/lanes-inl.hh"

HWY_BEFORE_NAMESPACE();
namespace skein::HWY_NAMESPACE {

// Each lane plus all those before it.
template <size_t kBy = 1, typename D>
HWY_INLINE hn::Vec<D> running_sums(D d, hn::Vec<D> sums) {
  if constexpr (kBy >= hn::MaxLanes(D{})) {
    return sums;
  } else {
    const auto lane = hn::Iota(d, 0), by = hn::Set(d, kBy);
    const auto earlier = hn::TableLookupLanes(sums, hn::IndicesFromVec(d, hn::Sub(hn::Max(lane, by), by)));
    return running_sums<2 * kBy>(d, hn::Add(sums, hn::IfThenZeroElse(hn::Lt(lane, by), earlier)));
  }
}

// Replaces each count with the sum of those before it.
HWY_INLINE void sum_counts(std::span<uint32_t> counts) {
  const Words d;
  const auto last = hn::IndicesFromVec(d, hn::Set(d, hn::Lanes(d) - 1));
  auto before = hn::Zero(d);
#pragma GCC unroll 2
  for (uint32_t *at = counts.data(), *const end = at + counts.size(); at < end; at += hn::Lanes(d)) {
    const auto own = hn::LoadU(d, at), sums = running_sums(d, own);
    hn::StoreU(hn::Add(before, hn::Sub(sums, own)), d, at);
    before = hn::Add(before, hn::TableLookupLanes(sums, last));
  }
}

// Calls `visit` for each packet, in a loop that is unrolled.
template <typename Visit>
HWY_INLINE void for_each_packet(std::span<Packet> packets, Visit&& visit) {
  constexpr ptrdiff_t kAtOnce = 8, kPerLine = kCacheLine / sizeof(Packet);
  Packet *packet = packets.data(), *const end = packet + packets.size();
  for (Packet* const stop = end - std::ssize(packets) % kAtOnce; packet != stop; packet += kAtOnce) {
#pragma GCC unroll 8
    for (ptrdiff_t at = 0; at < kAtOnce; ++at) visit(packet[at], at % kPerLine == 0);
  }
  for (; packet != end; ++packet) visit(*packet, false);
}

void deal_into_bins(std::span<const std::span<Packet>> parts, int shift, std::span<uint32_t> ends,
                    Packet* sorted) {
  const auto end_of = [bins = ends.data(),
                       by = Course::kOffsetAt + shift](const Packet& packet) -> uint32_t& {
    return bins[std::bit_cast<uint64_t>(packet.course) >> by];
  };
  std::ranges::fill(ends, 0);
  // Most packets leave the cache between two hops, so each part is fetched while the one before is counted.
  prefetch_all(parts.front());
  for (size_t number = 0; number < parts.size(); ++number) {
    const int64_t to_next =
        address_of(parts[std::min(number + 1, parts.size() - 1)].data()) - address_of(parts[number].data());
    for_each_packet(parts[number], [=](const Packet& packet, bool starts_line) {
      if (starts_line) __builtin_prefetch(at_address<Packet>(address_of(&packet) + to_next));
      end_of(packet) += sizeof(Packet);
    });
  }
  sum_counts(ends);
  for (const std::span<Packet> part : parts) {
    for_each_packet(part, [=](Packet& packet, bool /*starts_line*/) {
      uint32_t& end = end_of(packet);
      const uint32_t place = std::exchange(end, end + sizeof(Packet));
      *at_address<Packet>(address_of(sorted) + place) = std::move(packet);
    });
  }
}

// Each packet is compared with the next few. A bin that holds more than that is reported whatever is in it.
size_t scan_bins(std::span<const Packet> packets, int shift, Batch<uint32_t>& bins) {
  constexpr size_t kStretch = 512, kCompared = 5, kAtOnce = 64;
  const Words d;
  // A name is the low bits of a packet's router, over its offset. Taking a later packet's name from it leaves
  // less than a bin's width if the two are at one router, and tied or out of order.
  std::array<uint32_t, kStretch + 2 * kAtOnce> names;
  const auto hop_bits = hn::Set(d, ((1U << Course::kHopsBits) - 1) << (Course::kHopsAt - 32)),
             no_hops = hn::Set(d, 1U << (Course::kHopsAt - 32));
  const auto offset_bits = hn::Set(d, Course::kMaxOffset), bin_bits = hn::Set(d, ~0U << shift);
  auto newborn = hn::Zero(d);
  for (size_t first = 0; first < packets.size(); first += kStretch) {
    const Packet* const stretch = &packets[first];
    const size_t count = std::min(kStretch, packets.size() - first);
    const auto name = [&](size_t at) {
      hn::Vec<Words> low, high;
      load_course_halves(d, stretch + at, low, high);
      const auto offset = hn::ShiftRight<Course::kOffsetAt - 32>(high);
      hn::StoreU(hn::Or(hn::ShiftLeft<Course::kOffsetBits>(low), offset), d, &names[at]);
      return hn::Eq(hn::And(high, hop_bits), no_hops);
    };
    size_t named = 0;
    for (; named + hn::Lanes(d) <= count; named += hn::Lanes(d))
      newborn = hn::Sub(newborn, hn::VecFromMask(d, name(named)));
    for (; named < count + kCompared; named += hn::Lanes(d)) {
      const auto is_due = hn::FirstN(d, count - std::min(named, count));
      newborn = hn::Sub(newborn, hn::VecFromMask(d, hn::And(name(named), is_due)));
    }
    std::fill_n(&names[named], kAtOnce, 0);

    for (size_t block = 0; block < count; block += kAtOnce) {
      uint64_t unsettled = 0;
#pragma GCC unroll 8
      for (size_t at = 0; at < kAtOnce; at += hn::Lanes(d)) {
        const uint32_t* const own = &names[block + at];
        auto least = hn::And(offset_bits, hn::Xor(hn::LoadU(d, own), hn::LoadU(d, own + kCompared)));
        for (size_t ahead = 1; ahead < kCompared; ++ahead)
          least = hn::Min(least, hn::Sub(hn::LoadU(d, own), hn::LoadU(d, own + ahead)));
        unsettled |= bits_of(d, hn::Eq(hn::And(least, bin_bits), hn::Zero(d))) << at;
      }
      for (unsettled &= ~uint64_t{0} >> (kAtOnce - std::min(kAtOnce, count - block)); unsettled != 0;
           unsettled &= unsettled - 1)
        bins.append() = stretch[block + std::countr_zero(unsettled)].course.offset_ns() >> shift;
    }
  }
  return hn::GetLane(hn::SumOfLanes(d, newborn));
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

size_t find_unsettled_bins(std::span<const Packet> packets, int shift, Batch<uint32_t>& bins) {
  return HWY_DYNAMIC_DISPATCH(scan_bins)(packets, shift, bins);
}

}  // namespace skein
#endif
