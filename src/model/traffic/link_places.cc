#include "model/traffic/link_places.hh"

#include <mutex>
#include <utility>

#include "model/scenario/limits.hh"

namespace skein {
namespace {

constexpr uint32_t kFree = 1U << 31;
static_assert(kMaxTerminals < kFree);

}  // namespace

LinkPlaces::LinkPlaces(uint32_t terminals, bool lends) {
  if (!lends) return;
  place_of_ = HugeArray<uint32_t>{terminals};
  place_of_.touch(terminals);
  borrower_ = HugeArray<uint32_t>{terminals + 1};
}

void LinkPlaces::lend(std::span<const uint32_t> terminals) {
  const std::lock_guard lock{mutex_};
  for (const uint32_t terminal : terminals) {
    if (place_of_[terminal] != kShared) continue;
    const uint32_t place =
        first_free_ == kShared ? end_++ : std::exchange(first_free_, borrower_[first_free_] - kFree);
    place_of_[terminal] = place;
    borrower_[place] = terminal;
  }
}

std::span<uint32_t> LinkPlaces::start_review(uint32_t round, Batch& space) {
  const std::lock_guard lock{mutex_};
  if (unreviewed_end_ == 1 && reviews_ == 0 && std::exchange(round_, round) != round) unreviewed_end_ = end_;
  size_t found = 0;
  for (size_t tried = 0; tried < space.size() && unreviewed_end_ > 1; ++tried) {
    space[found] = borrower_[--unreviewed_end_];
    found += space[found] < kFree ? 1 : 0;
  }
  reviews_ += found > 0 ? 1 : 0;
  return {space.data(), found};
}

void LinkPlaces::finish_review(std::span<const uint32_t> to_take_back) {
  const std::lock_guard lock{mutex_};
  --reviews_;
  for (const uint32_t terminal : to_take_back) {
    const uint32_t place = std::exchange(place_of_[terminal], kShared);
    borrower_[place] = kFree + std::exchange(first_free_, place);
  }
}

}  // namespace skein
