#include "results/merge/part.hh"

#include <algorithm>
#include <bit>
#include <map>

#include "record/late_share.hh"
#include "record/overloaded.hh"
#include "results/merge/in_order.hh"
#include "results/merge/stretch.hh"
#include "results/verdict/names.hh"

namespace skein {
namespace {

constexpr uint64_t kSegmentBytes = 48 << 10;
constexpr uint64_t kStretchBytes = 1 << 20;

SecondTotals tally(const Totals& totals) {
  const FateCounts& synthetic = totals.synthetic;
  const FateCounts& real = totals.real;
  return {.offered = synthetic.offered + real.offered,
          .delivered = synthetic.delivered + real.delivered,
          .dropped = synthetic.dropped() + real.dropped(),
          .releases = totals.releases.total,
          .late = totals.releases.late,
          .out_of_order = totals.releases.out_of_order,
          .real_offered = real.offered,
          .real_delivered = real.delivered,
          .real_dropped = real.dropped()};
}

SyntheticTotals synthetic_of(const Checkpoint& checkpoint) {
  const Totals& totals = checkpoint.totals;
  return {checkpoint.time,
          totals.synthetic,
          totals.synthetic_hops,
          totals.synthetic_delay_ns,
          totals.synthetic_delay_ns_high,
          totals.synthetic_digest,
          totals.synthetic_looped,
          totals.synthetic_dead_next_hop,
          totals.synthetic_skipped};
}

void add_second(Part& part, const Checkpoint& next) {
  const uint32_t second = second_of(part.facts.latest.time);
  if (part.seconds.empty() || part.seconds.back().second != second) part.seconds.push_back({second});
  const SecondTotals before = tally(part.facts.latest.totals);
  const SecondTotals after = tally(next.totals);
  for (auto count : {&SecondTotals::offered, &SecondTotals::delivered, &SecondTotals::dropped,
                     &SecondTotals::releases, &SecondTotals::late, &SecondTotals::out_of_order,
                     &SecondTotals::real_offered, &SecondTotals::real_delivered, &SecondTotals::real_dropped})
    part.seconds.back().*count += after.*count - before.*count;
}

void note_fault(Part& part, const Checkpoint& next) {
  if (next.totals.emulator_drops > 0) part.first_fault = std::min(part.first_fault, part.facts.latest.time);
}

void absorb(Part& part, const Record& record) {
  std::visit(Overloaded{[&](const PartStart& start) { part.format = start.format; },
                        [&](const RunHeader& header) {
                          part.header = header;
                          part.header->format = part.format;
                          // Format 1 had no choice: its hosts waited for each other only offline.
                          if (part.format == 1 && !header.offline) part.header->sync = Sync::kLoose;
                          part.last_entry.resize(header.endpoints);
                        },
                        [&](const Checkpoint& checkpoint) {
                          add_second(part, checkpoint);
                          part.synthetic.push_back(synthetic_of(checkpoint));
                          note_fault(part, checkpoint);
                        },
                        [&](const PeerLoss&) { part.synthetic_at_loss.push_back(part.synthetic.size() - 1); },
                        [&](const HostStall& stall) {
                          if (stall.is_brief() && stall.length >= kStallFeltAfter)
                            part.brief_stalls.push_back(stall);
                        },
                        [&](const AppliedChange& change) { part.changes.push_back(change); },
                        [&](const FileOutdated& file) { part.outdated.push_back(file); },
                        [&](const FileTime& file) { part.file_times.push_back(file); },
                        [&](const NodeTable& table) {
                          if (part.format < 8) part.nodes.clear();
                          add_counts(table.nodes, part.nodes);
                        },
                        [](const auto&) {}},
             record);
  part.facts.absorb(record);
  if ((kOutlineKinds >> record.index() & 1) != 0) part.outline.add(record);
}

// Makes Part::last_entry of stretches, in order.
class EntryReach {
 public:
  explicit EntryReach(Part& part) : part_(part) {}

  void add(const Stretch& stretch) {
    unmarked_.resize(part_.last_entry.size());
    if (stretch.last_mark) {
      mark_ = *stretch.last_mark;
      raise(stretch.before_mark);
      part_.last_entry = unmarked_;
    }
    raise(stretch.after_mark);
  }
  void finish() {
    if (!mark_.is_open) part_.last_entry = unmarked_;
    for (RunTime& last : part_.last_entry) last = std::min(last, mark_.whole_until);
  }

 private:
  void raise(const LastEntries& entries) {
    if (!part_.header) return;
    for (const auto& [node, sent] : entries) {
      const uint32_t endpoint = endpoint_index(*part_.header, std::get<NodeId>(node));
      if (endpoint < unmarked_.size()) unmarked_[endpoint] = std::max(unmarked_[endpoint], sent);
    }
  }

  Part& part_;
  EntryRound mark_;
  std::vector<RunTime> unmarked_;  // With the entries after mark_.
};

std::vector<std::span<const Extent>> in_stretches(std::span<const Extent> extents) {
  std::vector<std::span<const Extent>> stretches;
  while (!extents.empty()) {
    const auto end =
        std::ranges::lower_bound(extents, extents.front().begin + kStretchBytes, {}, &Extent::begin);
    extents = extents.subspan(stretches.emplace_back(extents.begin(), end).size());
  }
  return stretches;
}

bool has_entries(const Part& part) {
  return std::ranges::any_of(part.segments,
                             [](const Segment& each) { return !each.keys(kKinds<Entry>).empty(); });
}

// A fault does not matter if a mirror has the whole part.
void complete_facts(HostFacts& facts, const Part& addition) {
  if (!addition.files_offset && !facts.ended) facts.not_stored.push_back(addition.facts.not_stored.front());
}

}  // namespace

std::optional<int64_t> sort_key(const Record& record) {
  using Key = std::optional<int64_t>;
  return std::visit(Overloaded{[](const Entry& entry) -> Key { return sort_key(entry); },
                               [](const Ending& ending) -> Key { return sort_key(ending); },
                               [](const Hop& hop) -> Key { return sort_key(hop); },
                               [](const BucketSample& bucket) -> Key { return to_ns(bucket.time); },
                               [](const Handover& handover) -> Key { return to_ns(handover.time); },
                               [](const Notice& notice) -> Key { return to_ns(notice.due); },
                               [](const LinkSample& link) -> Key { return index_of(link.epoch); },
                               [](const AppliedEpoch& epoch) -> Key { return index_of(epoch.epoch); },
                               [](const Capture& capture) -> Key { return to_ns(capture.time); },
                               [](const PathSample& path) -> Key { return to_ns(path.time); },
                               [](const UserSecond& users) -> Key { return users.second; },
                               [](const DemandRows& some) -> Key { return some.first; },
                               [](const LinkLoads& loads) -> Key { return to_ns(loads.start); },
                               [](const LoggedAnswer& answer) -> Key { return to_ns(answer.holds_from); },
                               [](const Waits& waits) -> Key { return waits.second(); },
                               [](const HostStall& stall) -> Key { return to_ns(stall.time); },
                               [](const NodeTable& table) -> Key { return to_ns(table.time); },
                               [](const auto&) -> Key { return std::nullopt; }},
                    record);
}

void add_counts(std::span<const NodeTotals> counts, NodeSums& sums) {
  for (const NodeTotals& node : counts) {
    NodeTotals& sum = sums.at({node.node}, NodeTotals{node.node});
    for (const auto count : NodeTotals::kCounts) sum.*count += node.*count;
  }
}

KeyRange Segment::keys(Kinds kinds) const {
  KeyRange range;
  for (size_t tag = 0; tag < kRecordKinds; ++tag)
    if (((kinds >> tag) & 1) != 0) range.cover(keys_by_tag[tag]);
  return range;
}

Kinds Segment::kinds_in(KeyRange window, Kinds kinds) const {
  Kinds found = 0;
  for (Kinds rest = kinds; rest != 0; rest &= rest - 1) {
    const int tag = std::countr_zero(rest);
    if (keys_by_tag.at(tag).meets(window)) found |= Kinds{1} << tag;
  }
  return found;
}

Part::Part(const PartFile& source) : Part(source, source.cut(kSegmentBytes)) {}

Part::Part(PartFile source, std::span<const Extent> extents) : file(std::move(source)) {
  EntryReach entries(*this);
  bool is_cut_short = false;
  segments.reserve(extents.size());
  const auto add = [&](const Stretch& stretch) {
    if (is_cut_short) return;
    is_cut_short = stretch.is_cut_short;
    if (stretch.segments.empty()) return;
    decode_records(stretch.in_order.plain(), kAllKinds, [&](const Record& record) { absorb(*this, record); });
    segments.insert(segments.end(), stretch.segments.begin(), stretch.segments.end());
    ids.push_back({intact_bytes, segments.back().extent.end, stretch.ids.list()});
    intact_bytes = ids.back().end;
    // In format 1 the engine counted some of them, and the rest stay uncounted.
    if (format > 1) real_drops.add(stretch.real_drops);
    first_fault = std::min(first_fault, stretch.first_fault);
    if (!files_offset) files_offset = stretch.files_offset;
    entries.add(stretch);
  };
  in_order(
      in_stretches(extents), [&](std::span<const Extent> some) { return Stretch::read(file, some); }, add,
      "reading records");
  entries.finish();
}

std::vector<Part> read_parts(std::span<const PartSource> sources, std::vector<Part>* file_parts) {
  std::map<HostId, Part> longest;
  std::vector<Part> additions;
  in_order(
      sources,
      [](const PartSource& source) {
        const PartFile file = source.file ? *source.file : PartFile(source.path);
        return std::tuple(&source, file, file.cut(kSegmentBytes));
      },
      [&](const auto& cut) {
        const auto& [source, file, extents] = cut;
        Part part(file, extents);
        if (source->on_read) source->on_read(part);
        if (!part.header && (part.files_offset || !part.facts.not_stored.empty() || has_entries(part)))
          return additions.push_back(std::move(part));
        const HostId host = part.facts.host;
        const auto rival = longest.find(host);
        if (part.intact_bytes > (rival == longest.end() ? 0 : rival->second.intact_bytes))
          longest.insert_or_assign(host, std::move(part));
      });
  for (Part& addition : additions) {
    const auto own = longest.find(addition.facts.host);
    if (has_entries(addition)) {
      if (own != longest.end() && !own->second.facts.ended)
        own->second.last_entries.push_back(std::move(addition));
      continue;
    }
    if (own != longest.end()) complete_facts(own->second.facts, addition);
    if (file_parts != nullptr && addition.files_offset) file_parts->push_back(std::move(addition));
  }
  if (file_parts != nullptr)
    std::ranges::sort(*file_parts, {}, [](const Part& part) { return part.facts.host; });
  std::vector<Part> parts;
  parts.reserve(longest.size());
  for (auto& host_and_part : longest) parts.push_back(std::move(host_and_part.second));
  return parts;
}

}  // namespace skein
