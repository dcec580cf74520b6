#pragma once

#include "results/merge/part.hh"

namespace skein {

// When each node last sent.
using LastEntries = TallyMap<std::tuple<NodeId>, RunTime>;

// What a Part keeps of some segments in a row. Stretches are read side by side, and then added in order.
class Stretch {
 public:
  // It ends before the first block that is damaged. Throws for a part of a later format.
  static Stretch read(const PartFile& file, std::span<const Extent> extents);

  bool is_cut_short = false;
  std::vector<Segment> segments;
  IdSpans ids;
  RealDrops real_drops;
  RunTime first_fault = kNever;
  std::optional<EntryRound> last_mark;
  LastEntries before_mark, after_mark;
  std::optional<uint64_t> files_offset;
  // The records that must be taken in order. A Record is too large to keep many.
  BlockEncoder in_order;

 private:
  void add(const Record& record);
  template <typename Kind>
  void add_batch(std::span<const Kind> records);
  void count(const Entry& entry);
  void count(const Ending& packet);
  void count(const Hop& hop) { ids.cover(hop.id); }
};

}  // namespace skein
