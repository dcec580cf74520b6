#include "dataplane/engine/due_list.hh"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <tuple>

#include "dataplane/engine/bins.hh"
#include "dataplane/engine/plain_hops.hh"

namespace skein {

constexpr auto kWindowNs = static_cast<uint32_t>(kWindow.count());

constexpr size_t kSlack = std::max(PlainHops::kOverrun, kVectorSlack);

// A slot's first window also has the packets that waited for it, and growing would hold up every slab.
DueList::DueList(Pools& pools)
    : pools_(pools),
      packets_(pools.expected_per_worker / 8),
      bin_ends_(kWindowNs + 1 + kVectorSlack),
      keyed_(pools.expected_per_worker / 16),
      rekeyed_(keyed_.size()) {
  spans_.reserve(1024);
}

void DueList::fill(std::initializer_list<TimingWheel*> wheels) {
  size_ = newborn_ = 0;
  spans_.clear();
  for (TimingWheel* const wheel : wheels) {
    wheel->turn([&](std::span<Packet> due) {
      spans_.push_back(due);
      size_ += due.size();
    });
  }
  if (size_ == 0) return;
  if (size_ + kSlack > packets_.size()) packets_.resize(2 * size_ + kSlack);

  const int shift = std::bit_width(kWindowNs / size_ / 2);
  uint32_t* const bins = bin_ends_.data();
  const uint32_t bin_count = (kWindowNs >> shift) + 1;
  sort_into_bins(spans_, shift, {bins, bin_count}, packets_.data());

  unsettled_.clear();
  newborn_ = find_unsettled_bins(packets(), shift, unsettled_);
  std::for_each(unsettled_.begin(), std::unique(unsettled_.begin(), unsettled_.end()),
                [&](uint32_t bin) { sort_bin(bin); });
}

void DueList::sort_bin(uint32_t bin) {
  const auto end_of = [&](uint32_t number) { return packets_.begin() + bin_ends_[number] / sizeof(Packet); };
  const std::span all{bin == 0 ? packets_.begin() : end_of(bin - 1), end_of(bin)};
  constexpr uint32_t kMany = 64;
  all.size() < kMany ? sort_few(all) : sort_many(all);
}

// Packets that have waited for a slot's start tie in thousands. This is a radix sort, by those bytes of the
// key that differ.
void DueList::sort_many(std::span<Packet> packets) {
  constexpr size_t kAhead = 16;
  constexpr int kFlowBits = 64 - Course::kOffsetBits - Course::kIndexBits;
  constexpr uint32_t kLast = (1U << kFlowBits) - 1;
  const size_t count = packets.size();
  if (keyed_.size() < count) keyed_.resize(2 * count), rekeyed_.resize(2 * count);
  uint64_t differ = 0;
  for (size_t at = 0; at < count; ++at) {
    if (at + kAhead < count) __builtin_prefetch(&pools_.buffers[packets[at + kAhead].buffer()]);
    const Course course = packets[at].course;
    const uint32_t flow =
        course.is_real() ? kLast : std::min(pools_.buffers[packets[at].buffer()].flow, kLast);
    const uint64_t where = uint64_t{course.offset_ns()} << Course::kIndexBits | index_of(course.node());
    keyed_[at] = {where << kFlowBits | flow, std::move(packets[at])};
    differ |= keyed_[at].key ^ keyed_[0].key;
  }
  for (int shift = 0; shift < 64; shift += 8) {
    if ((differ >> shift & 255) == 0) continue;
    std::array<uint32_t, 256> places{};
    for (const Keyed& one : std::span{keyed_}.first(count)) ++places[one.key >> shift & 255];
    std::exclusive_scan(places.begin(), places.end(), places.begin(), 0U);
    for (Keyed& one : std::span{keyed_}.first(count))
      rekeyed_[places[one.key >> shift & 255]++] = std::move(one);
    keyed_.swap(rekeyed_);
  }
  for (size_t at = 0, first = 0; at < count; ++at) {
    packets[at] = std::move(keyed_[at].packet);
    if (at + 1 < count && keyed_[at + 1].key == keyed_[at].key) continue;
    if (at > first) sort_few(packets.subspan(first, at + 1 - first));
    first = at + 1;
  }
}

void DueList::sort_few(std::span<Packet> packets) const {
  std::sort(packets.begin(), packets.end(), [&](const Packet& a, const Packet& b) {
    if (a.course.offset_ns() != b.course.offset_ns()) return a.course.offset_ns() < b.course.offset_ns();
    return a.course.node() != b.course.node() ? a.course.node() < b.course.node() : goes_first(a, b);
  });
}

bool DueList::goes_first(const Packet& a, const Packet& b) const {
  if (a.is_real() != b.is_real()) return b.is_real();
  if (a.is_real()) return pools_.real[a.buffer()].entry.id < pools_.real[b.buffer()].entry.id;
  const Identity& first = pools_.buffers[a.buffer()];
  const Identity& second = pools_.buffers[b.buffer()];
  return std::tie(first.flow, first.born) < std::tie(second.flow, second.born);
}

}  // namespace skein
