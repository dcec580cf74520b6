#include "record/sheet.hh"

#include <algorithm>

namespace skein {
namespace {

// Of each kind: enough for 5 ms of a million records a second.
constexpr size_t kKeptBatches = 40;

}  // namespace

template <typename Kind>
size_t Sheet::pack() {
  auto& pile = std::get<Pile<Kind>>(piles_);
  const std::span<Kind> records(pile.loose.data(), std::exchange(pile.loose_count, 0));
  if (records.empty()) return 0;
  lost_ += records.size();  // Until it is known that there was memory for them.
  const size_t sums_before = bytes_of_sums();
  count(std::span<const Kind>(records));
  if (pile.batch_count == pile.batches.size()) pile.batches.emplace_back();
  std::string& batch = pile.batches[pile.batch_count];
  batch.clear();
  pack_columns(records, batch);
  ++pile.batch_count;
  lost_ -= records.size();
  const size_t growth = sizeof(std::string) + batch.capacity() + bytes_of_sums() - sums_before;
  bytes_ += growth;
  return growth;
}

template size_t Sheet::pack<Entry>();
template size_t Sheet::pack<Ending>();
template size_t Sheet::pack<Hop>();

void Sheet::clear() {
  const auto clear_pile = [](auto& pile) {
    pile.batches.resize(std::min(pile.batches.size(), kKeptBatches));
    pile.batch_count = 0;
  };
  std::apply([&](auto&... piles) { (clear_pile(piles), ...); }, piles_);
  first_sent_.clear();
  bytes_ = lost_ = 0;
  if (tally_) tally_->hand_in();
}

void Sheet::count(std::span<const Entry> entries) {
  for (const Entry& entry : entries) {
    const int64_t second = std::chrono::floor<std::chrono::seconds>(entry.sent.time_since_epoch()).count();
    RunTime& first = first_sent_.at({second, entry.from, entry.to}, entry.sent);
    first = std::min(first, entry.sent);
  }
  if (tally_) tally_->add(entries);
}

void Sheet::count(std::span<const Ending> packets) {
  if (tally_) tally_->add(packets);
}

size_t Sheet::bytes_of_sums() const { return first_sent_.bytes() + (tally_ ? tally_->bytes() : 0); }

}  // namespace skein
