#include "results/merge/stretch.hh"

#include <fmt/format.h>

#include "record/overloaded.hh"

namespace skein {
namespace {

// A Part keeps only their keys.
constexpr Kinds kOnlyInTables =
    kKinds<LinkSample, BucketSample, Capture, PathSample, UserSecond, LinkLoads, DemandRows>;

void raise_entry(LastEntries& entries, NodeId node, RunTime sent) {
  RunTime& last = entries.at({node}, sent);
  last = std::max(last, sent);
}

}  // namespace

Stretch Stretch::read(const PartFile& file, std::span<const Extent> extents) {
  Stretch stretch;
  const RecordVisitor take = [&](const Record& record) {
    if (const auto* const start = std::get_if<PartStart>(&record); start && start->format > kPartFormat) {
      throw std::runtime_error(
          fmt::format("{} has format {}, and needs a later release of skein", file.name(), start->format));
    }
    stretch.add(record);
  };
  const BatchVisitor take_batch = [&](const RecordBatch& batch) {
    std::visit([&](auto records) { stretch.add_batch(records); }, batch);
  };
  BlockDecoder decoder;
  for (const Extent& extent : extents) {
    stretch.segments.push_back({.extent = extent});
    const uint64_t end = file.read(extent, decoder, kAllKinds, take, take_batch);
    if (end == extent.end) continue;
    // Some records of a malformed block may have been added.
    std::vector<Extent> sound(extents.data(), &extent);
    if (end > extent.begin) sound.push_back({extent.begin, end});
    stretch = read(file, sound);
    stretch.is_cut_short = true;
    break;
  }
  return stretch;
}

void Stretch::add(const Record& record) {
  const auto add_other = [&](const auto& /*kind*/) {
    if (const auto key = sort_key(record)) segments.back().keys_by_tag[record.index()].cover({*key, *key});
    if ((kOnlyInTables >> record.index() & 1) == 0) in_order.add(record);
  };
  std::visit(Overloaded{[&](const Entry& entry) { add_batch(std::span(&entry, 1)); },
                        [&](const Ending& packet) { add_batch(std::span(&packet, 1)); },
                        [&](const Hop& hop) { add_batch(std::span(&hop, 1)); },
                        [&](const EntryRound& mark) {
                          last_mark = mark;
                          for (const auto& [node, sent] : after_mark)
                            raise_entry(before_mark, std::get<NodeId>(node), sent);
                          after_mark.clear();
                        },
                        [&](const LoggedAnswer& answer) {
                          const int64_t key = to_ns(answer.holds_from);
                          segments.back().keys_by_tag[record.index()].cover({key, key});
                          in_order.add(LoggedAnswer{answer.holds_from, {}, answer.is_late, answer.is_last});
                        },
                        [&](const FilePiece& /*piece*/) {
                          files_offset = files_offset.value_or(segments.back().extent.begin);
                        },
                        add_other},
             record);
}

template <typename Kind>
void Stretch::add_batch(std::span<const Kind> records) {
  KeyRange keys;
  for (const Kind& record : records) {
    keys.cover({sort_key(record), sort_key(record)});
    count(record);
  }
  segments.back().keys_by_tag[tag_of<Kind>()].cover(keys);
}

void Stretch::count(const Entry& entry) {
  ids.cover(entry.id);
  raise_entry(after_mark, entry.from, entry.sent);
}

void Stretch::count(const Ending& packet) {
  ids.cover(packet.entry.id);
  real_drops.add(packet);
  if (packet.fate == Fate::kHostLost || packet.detail == Detail::kEmulator)
    first_fault = std::min(first_fault, packet.entry.sent);
}

}  // namespace skein
