#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "record/host_facts.hh"
#include "record/part_file.hh"
#include "results/merge/id_spans.hh"
#include "results/merge/part_source.hh"
#include "results/merge/real_drops.hh"

namespace skein {

// Where a record sorts in its table. Only the kinds that grow with the run have one. A packet's entry and its
// ending share theirs.
std::optional<int64_t> sort_key(const Record& record);
inline int64_t sort_key(const Entry& entry) { return to_ns(entry.sent); }
inline int64_t sort_key(const Ending& packet) { return to_ns(packet.entry.sent); }
inline int64_t sort_key(const Hop& hop) { return to_ns(hop.arrived); }

struct KeyRange {
  int64_t first = INT64_MAX, last = INT64_MIN;

  bool empty() const { return first > last; }
  bool holds(int64_t key) const { return first <= key && key <= last; }
  bool meets(KeyRange other) const { return !empty() && first <= other.last && other.first <= last; }
  void cover(KeyRange other) { *this = {std::min(first, other.first), std::max(last, other.last)}; }
};

// Some tens of kilobytes of a part, and the keys found there.
struct Segment {
  Extent extent;
  std::array<KeyRange, kRecordKinds> keys_by_tag;

  KeyRange keys(Kinds kinds) const;
  // Those of `kinds` that may have a key in `window`.
  Kinds kinds_in(KeyRange window, Kinds kinds) const;
};

// What a host did in one second of run time.
struct SecondTotals {
  uint32_t second = 0;
  uint64_t offered = 0, delivered = 0, dropped = 0, releases = 0, late = 0, out_of_order = 0;
  uint64_t real_offered = 0, real_delivered = 0, real_dropped = 0;  // Among the first three.
};

// What a Checkpoint has of synthetic packets.
struct SyntheticTotals {
  RunTime time{};
  FateCounts fates{};
  uint64_t hops = 0, delay_ns = 0, delay_ns_high = 0, digest = 0, looped = 0, dead_next_hop = 0, skipped = 0;
};

using NodeSums = TallyMap<std::tuple<NodeId>, NodeTotals>;
void add_counts(std::span<const NodeTotals> counts, NodeSums& sums);

// The records that bear on any one packet's story: names, handovers, and what makes the log of changes.
inline constexpr Kinds kOutlineKinds =
    kKinds<PartStart, RunHeader, Handover, AppliedChange, PeerLoss, TakenDown, Outvoted, Stop, PartEnd>;

// A part is all that one host recorded during a run. This is what is intact of one: its small records, and an
// index of the others.
struct Part {
  explicit Part(const PartFile& source);
  Part(PartFile source, std::span<const Extent> extents);

  PartFile file;
  uint64_t intact_bytes = 0;
  uint32_t format = kPartFormat;
  std::optional<RunHeader> header;
  HostFacts facts;
  NodeSums nodes;
  RealDrops real_drops;
  std::vector<AppliedChange> changes;
  std::vector<SecondTotals> seconds;
  std::vector<HostStall> brief_stalls;         // Those of kStallFeltAfter or more.
  std::vector<SyntheticTotals> synthetic{{}};  // At the start, and at each checkpoint.
  std::vector<size_t> synthetic_at_loss;       // For each of facts.losses, the last of those before it.
  // For each endpoint, when its last packet recorded here was sent. No earlier one is missing.
  std::vector<RunTime> last_entry;
  // Before this, the host dropped no packet that the model would have carried.
  RunTime first_fault = kNever;
  std::vector<Segment> segments;
  std::vector<IdsInBlocks> ids;
  BlockEncoder outline;                  // Its records of kOutlineKinds.
  std::optional<uint64_t> files_offset;  // Of the first segment with a FilePiece.
  std::vector<FileOutdated> outdated;
  std::vector<FileTime> file_times;
  std::vector<Part> last_entries;  // If its host died: see record/last_entries.hh.
};

// The longest part of each host that has one, in the hosts' order.
// Those that hold only applications' files go to `file_parts`.
std::vector<Part> read_parts(std::span<const PartSource> sources, std::vector<Part>* file_parts = nullptr);

}  // namespace skein
