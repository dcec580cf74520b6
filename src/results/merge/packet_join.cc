#include "results/merge/packet_join.hh"

#include <bit>
#include <map>
#include <numeric>

#include "base/prefetch.hh"
#include "record/last_entries.hh"
#include "results/merge/windows.hh"

namespace skein {

void PacketJoin::join(std::span<const Part> parts, KeyRange window, PacketTally& tally,
                      const std::function<void(const Ending&)>& take) {
  constexpr ptrdiff_t kFetchAhead = 16;
  entries_.clear();
  endings_.clear();
  found_.clear();
  read_window(
      parts, kKinds<Entry, Ending>, window,
      [&](HostId /*host*/, const Record& record) {
        if (const auto* entry = std::get_if<Entry>(&record)) add(std::span(entry, 1), window);
        if (const auto* packet = std::get_if<Ending>(&record)) add(std::span(packet, 1), window);
      },
      [&](const RecordBatch& batch) { std::visit([&](auto records) { add(records, window); }, batch); });
  sort();
  drop_known_last_entries();

  for (auto next = sorted_.begin(); next != sorted_.end();) {
    const Sighting best = *next;
    uint64_t entries = 0, endings = 0;
    for (; next != sorted_.end() && next->id == best.id; ++next) {
      ++(next->rank == Sighting::kEntryRank ? entries : endings);
      if (sorted_.end() - next > kFetchAhead && next[kFetchAhead].rank != Sighting::kEntryRank)
        prefetch_all(std::span(&endings_[next[kFetchAhead].index], 1));
    }
    if (entries == 0) ++tally.unentered;
    if (entries > 1 || endings > 1) ++tally.repeats;
    if (best.rank == Sighting::kEntryRank) {
      take(Ending{entries_[best.index], Fate::kHostLost, Detail::kUnconfirmed});
    } else {
      take(endings_[best.index]);
    }
  }
}

void PacketJoin::add(std::span<const Entry> entries, KeyRange window) {
  for (const Entry& entry : entries) {
    if (!window.holds(sort_key(entry))) continue;
    found_.push_back(
        {sort_key(entry), entry.id, Sighting::kEntryRank, static_cast<uint32_t>(entries_.size())});
    entries_.push_back(entry);
  }
}

void PacketJoin::add(std::span<const Ending> packets, KeyRange window) {
  for (const Ending& packet : packets) {
    if (!window.holds(sort_key(packet))) continue;
    found_.push_back(
        {sort_key(packet), packet.entry.id, index_of(packet.fate), static_cast<uint32_t>(endings_.size())});
    endings_.push_back(packet);
  }
}

// A last entry was noted before its packet had an id, so each packet that is known cancels one that is like
// it. They sort after the known ones of their time.
void PacketJoin::drop_known_last_entries() {
  if (std::ranges::none_of(sorted_, is_last_entry, &Sighting::id)) return;
  std::map<std::tuple<NodeId, uint8_t, uint16_t, uint16_t, uint16_t>, int64_t> known;
  Sighting before{};
  found_.clear();
  for (const Sighting& each : sorted_) {
    if (each.sent != before.sent) known.clear();
    const Entry& entry =
        each.rank == Sighting::kEntryRank ? entries_[each.index] : endings_[each.index].entry;
    int64_t& alike = known[{entry.from, entry.protocol, entry.src_port, entry.dst_port, entry.bytes}];
    if (each.id != before.id) alike += is_last_entry(each.id) ? -1 : 1;
    if (!is_last_entry(each.id) || alike < 0) found_.push_back(each);
    before = each;
  }
  sorted_.swap(found_);
}

// Into buckets of equal time, each of which then has a few to compare.
void PacketJoin::sort() {
  sorted_.resize(found_.size());
  if (found_.empty()) return;
  KeyRange keys;
  for (const Sighting& each : found_) keys.cover({each.sent, each.sent});
  const auto since_first = [&](int64_t key) {
    return static_cast<uint64_t>(key) - static_cast<uint64_t>(keys.first);
  };
  const auto shift = std::bit_width(since_first(keys.last) / (found_.size() + 1));
  bucket_ends_.assign((since_first(keys.last) >> shift) + 1, 0);
  for (const Sighting& each : found_) ++bucket_ends_[since_first(each.sent) >> shift];
  std::exclusive_scan(bucket_ends_.begin(), bucket_ends_.end(), bucket_ends_.begin(), uint32_t{0});
  for (const Sighting& each : found_) sorted_[bucket_ends_[since_first(each.sent) >> shift]++] = each;
  uint32_t begin = 0;
  for (const uint32_t end : bucket_ends_) {
    if (end - begin > 1) std::sort(sorted_.begin() + begin, sorted_.begin() + end);
    begin = end;
  }
}

}  // namespace skein
