#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <tuple>
#include <utility>
#include <vector>

namespace skein {

// A hash map for sums that every packet adds to. The key is a tuple or pair of integers and enums. Items lie
// in one array, in the order in which they came, and clearing it keeps its memory.
template <typename Key, typename Value>
class TallyMap {
 public:
  using Item = std::pair<Key, Value>;

  // The value of `key`, which starts as `initial`. The reference lasts until the next key is added.
  template <typename... Initial>
  Value& at(const Key& key, const Initial&... initial) {
    if (2 * items_.size() >= slots_.size()) make_slots(std::max(kLeastSlots, 2 * slots_.size()));
    uint32_t& slot = slot_of(key);
    if (slot == kFree) {
      items_.emplace_back(std::piecewise_construct, std::tie(key), std::tie(initial...));
      slot = static_cast<uint32_t>(items_.size() - 1);
    }
    return items_[slot].second;
  }

  // For many keys at once, each step for all of them, so that their misses overlap.
  [[gnu::always_inline]] void prefetch_slot(const Key& key) const {
    if (!slots_.empty()) __builtin_prefetch(&slots_[first_place(key)]);
  }
  [[gnu::always_inline]] void prefetch_item(const Key& key) const {
    if (!items_.empty())
      __builtin_prefetch(&items_[std::min<size_t>(slots_[first_place(key)], items_.size() - 1)]);
  }

  auto begin() const { return items_.begin(); }
  auto end() const { return items_.end(); }
  size_t size() const { return items_.size(); }
  // The memory that its items take.
  size_t bytes() const { return items_.size() * (sizeof(Item) + 2 * sizeof(uint32_t)); }

  std::vector<Item> sorted() const {
    std::vector<Item> items = items_;
    std::sort(items.begin(), items.end(), [](const Item& a, const Item& b) { return a.first < b.first; });
    return items;
  }

  void clear() {
    if (items_.empty()) return;
    // What a burst left it with is given back.
    if (items_.capacity() > 4 * items_.size() + kKeptItems) return void(*this = {});
    items_.clear();
    std::fill(slots_.begin(), slots_.end(), kFree);
  }

 private:
  static constexpr uint32_t kFree = UINT32_MAX;
  static constexpr size_t kLeastSlots = 16, kKeptItems = 1024;

  size_t first_place(const Key& key) const {
    uint64_t hash = 0;
    const auto mix = [&](auto word) {
      hash = (std::rotl(hash, 26) ^ static_cast<uint64_t>(word)) * 0x9e3779b97f4a7c15;
    };
    std::apply([&](auto... words) { (mix(words), ...); }, key);
    return hash >> shift_;
  }

  uint32_t& slot_of(const Key& key) {
    for (size_t at = first_place(key);; at = (at + 1) & (slots_.size() - 1))
      if (slots_[at] == kFree || items_[slots_[at]].first == key) return slots_[at];
  }

  void make_slots(size_t count) {
    slots_.assign(count, kFree);
    shift_ = 64 - std::countr_zero(count);
    for (uint32_t item = 0; item < items_.size(); ++item) slot_of(items_[item].first) = item;
  }

  std::vector<Item> items_;
  std::vector<uint32_t> slots_;  // Positions in items_. At most half are taken.
  int shift_ = 0;
};

}  // namespace skein
