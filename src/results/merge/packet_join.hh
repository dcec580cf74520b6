#pragma once

#include <functional>
#include <span>
#include <tuple>
#include <vector>

#include "results/merge/part.hh"
#include "results/verdict/evidence.hh"

namespace skein {

// Joins packets' entries with their endings, a window at a time. It keeps its memory for the next.
class PacketJoin {
 public:
  // Calls `take` once for each packet sent in `window`, in order, with the best that is known of it. Counts
  // those with no entry, or with too many records, in `tally`.
  void join(std::span<const Part> parts, KeyRange window, PacketTally& tally,
            const std::function<void(const Ending&)>& take);

 private:
  // One record of a packet. Its entries sort after its endings.
  struct Sighting {
    static constexpr uint8_t kEntryRank = 255;

    int64_t sent;
    PacketId id;
    uint8_t rank;    // Of two endings, the one that says more comes first: see Fate's order.
    uint32_t index;  // In entries_ or endings_.

    bool operator<(const Sighting& other) const {
      return std::tie(sent, id, rank, index) < std::tie(other.sent, other.id, other.rank, other.index);
    }
  };

  void add(std::span<const Entry> entries, KeyRange window);
  void add(std::span<const Ending> packets, KeyRange window);
  void add(std::span<const Hop> /*hops*/, KeyRange /*window*/) {}
  void sort();
  void drop_known_last_entries();

  std::vector<Entry> entries_;
  std::vector<Ending> endings_;
  std::vector<Sighting> found_, sorted_;
  std::vector<uint32_t> bucket_ends_;
};

}  // namespace skein
