#include "results/merge/part.hh"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <map>

#include "record/overloaded.hh"
#include "results/merge/in_order.hh"
#include "results/merge/packet_index.hh"

namespace skein {
namespace {

constexpr uint64_t kSegmentBytes = 48 << 10;

SecondTotals tally(const Totals& totals) {
  const FateCounts& synthetic = totals.synthetic;
  const FateCounts& real = totals.real;
  return {.offered = synthetic.offered + real.offered,
          .delivered = synthetic.delivered + real.delivered,
          .dropped = synthetic.dropped() + real.dropped(),
          .releases = totals.releases.total,
          .late = totals.releases.late,
          .out_of_order = totals.releases.out_of_order};
}

SyntheticTotals synthetic_of(const Checkpoint& checkpoint) {
  const Totals& totals = checkpoint.totals;
  return {checkpoint.time,
          totals.synthetic,
          totals.synthetic_hops,
          totals.synthetic_delay_ns,
          totals.synthetic_delay_ns_high,
          totals.synthetic_digest};
}

void add_second(Part& part, const Checkpoint& next) {
  const uint32_t second = second_of(part.facts.latest.time);
  if (part.seconds.empty() || part.seconds.back().second != second) part.seconds.push_back({second});
  const SecondTotals before = tally(part.facts.latest.totals);
  const SecondTotals after = tally(next.totals);
  for (auto count : {&SecondTotals::offered, &SecondTotals::delivered, &SecondTotals::dropped,
                     &SecondTotals::releases, &SecondTotals::late, &SecondTotals::out_of_order})
    part.seconds.back().*count += after.*count - before.*count;
}

void note_fault(Part& part, const Checkpoint& next) {
  if (next.totals.emulator_drops > 0) part.first_fault = std::min(part.first_fault, part.facts.latest.time);
}

void take_format(Part& part, const PartStart& start) {
  part.format = start.format;
  if (start.format > kPartFormat)
    throw std::runtime_error(fmt::format("{} has format {}, and needs a later release of skein",
                                         part.file.path().string(), start.format));
}

void absorb(Part& part, Segment& segment, const Record& record) {
  if (const auto key = sort_key(record)) segment.keys_by_tag[record.index()].cover({*key, *key});
  std::visit(Overloaded{[&](const PartStart& start) { take_format(part, start); },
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
                        [&](const AppliedChange& change) { part.changes.push_back(change); },
                        [&](const FileOutdated& file) { part.outdated.push_back(file); },
                        [&](const FileTime& file) { part.file_times.push_back(file); },
                        [&](const NodeTable& table) { part.nodes = table; },
                        [&](const FilePiece&) {
                          part.files_offset = part.files_offset.value_or(segment.extent.begin);
                        },
                        [](const auto&) {}},
             record);
  part.facts.absorb(record);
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
                               [](const LinkLoads& loads) -> Key { return to_ns(loads.start); },
                               [](const LoggedAnswer& answer) -> Key { return to_ns(answer.holds_from); },
                               [](const Waits& waits) -> Key { return waits.second(); },
                               [](const auto&) -> Key { return std::nullopt; }},
                    record);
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

Part::Part(const std::filesystem::path& path, uint64_t most_bytes) : file(path) {
  for (BlockDecoder decoder;;) {
    Segment segment{.extent = {intact_bytes, std::min(most_bytes, intact_bytes + kSegmentBytes)}};
    segment.extent.end = file.read(segment.extent, decoder, ~kPerPacketKinds,
                                   [&](const Record& record) { absorb(*this, segment, record); });
    if (segment.extent.end == intact_bytes) break;
    intact_bytes = segment.extent.end;
    segments.push_back(segment);
  }
  if (!header && files_offset) return;
  if (const uint64_t well_formed = index_packets(*this); well_formed < intact_bytes)
    *this = Part(path, well_formed);
}

std::vector<Part> read_parts(std::span<const std::filesystem::path> paths, std::vector<Part>* file_parts) {
  std::map<HostId, Part> longest;
  std::vector<Part> additions;
  in_order(
      paths, [](const std::filesystem::path& path) { return Part(path); },
      [&](Part part) {
        if (!part.header && (part.files_offset || !part.facts.not_stored.empty()))
          return additions.push_back(std::move(part));
        const HostId host = part.facts.host;
        const auto rival = longest.find(host);
        if (part.intact_bytes > (rival == longest.end() ? 0 : rival->second.intact_bytes))
          longest.insert_or_assign(host, std::move(part));
      });
  for (Part& addition : additions) {
    const auto own = longest.find(addition.facts.host);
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
