#include "dataplane/engine/due_list.hh"

#include <algorithm>
#include <bit>
#include <tuple>

#include "dataplane/engine/bins.hh"
#include "dataplane/engine/plain_hops.hh"

namespace skein {

constexpr auto kWindowNs = static_cast<uint32_t>(kWindow.count());

constexpr size_t kSlack = std::max(PlainHops::kOverrun, kVectorSlack);

// A slot's first window also has the packets that waited for it, and growing would hold up every slab.
DueList::DueList(Pools& pools)
    : pools_(pools), packets_(pools.expected_per_worker / 8), bin_ends_(kWindowNs + 1 + kVectorSlack) {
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
  // Packets that have waited for a slot's start tie in hundreds.
  constexpr uint32_t kMany = 16;
  if (all.size() >= kMany) {
    for (const Packet& packet : all) __builtin_prefetch(&pools_.buffers[packet.buffer()]);
  }
  std::sort(all.begin(), all.end(), [&](const Packet& a, const Packet& b) {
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
