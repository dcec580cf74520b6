#include "results/merge/packet_index.hh"

#include "record/overloaded.hh"
#include "results/merge/in_order.hh"
#include "results/verdict/names.hh"

namespace skein {
namespace {

constexpr size_t kSegmentsPerStretch = 32;

// When each endpoint last sent.
using LastEntries = std::vector<RunTime>;

void raise_to(LastEntries& last, const LastEntries& more) {
  for (size_t endpoint = 0; endpoint < last.size(); ++endpoint)
    last[endpoint] = std::max(last[endpoint], more[endpoint]);
}

// What some segments in a row hold.
class Stretch {
 public:
  Stretch(const Part& part, std::span<Segment> segments)
      : last_entry(part.last_entry.size()), header_(part.header ? &*part.header : nullptr) {
    BlockDecoder decoder;
    for (Segment& segment : segments) {
      const auto take = [&]<typename Kind>(std::span<const Kind> records) {
        KeyRange keys;
        for (const Kind& record : records) keys.cover({sort_key(record), sort_key(record)});
        segment.keys_by_tag[tag_of<Kind>()].cover(keys);
        add(records);
      };
      const Overloaded take_one{[&](const Entry& entry) { take(std::span(&entry, 1)); },
                                [&](const Ending& packet) { take(std::span(&packet, 1)); },
                                [&](const Hop& hop) { take(std::span(&hop, 1)); },
                                [&](const EntryRound& round) { add(round); }, [](const auto&) {}};
      const uint64_t end = part.file.read(
          segment.extent, decoder, kPerPacketKinds | kKinds<EntryRound>,
          [&](const Record& record) { std::visit(take_one, record); },
          [&](const RecordBatch& batch) { std::visit(take, batch); });
      if (end != segment.extent.end) malformed_at = std::min(malformed_at, end);
    }
  }

  uint64_t malformed_at = UINT64_MAX;
  RealDrops real_drops;
  RunTime first_fault = kNever;
  LastEntries last_entry;
  std::optional<EntryRound> last_mark;
  LastEntries last_entry_at_mark;

 private:
  void add(std::span<const Entry> entries) {
    if (header_ == nullptr) return;
    for (const Entry& entry : entries) {
      const uint32_t endpoint = endpoint_index(*header_, entry.from);
      if (endpoint < last_entry.size()) last_entry[endpoint] = std::max(last_entry[endpoint], entry.sent);
    }
  }
  void add(std::span<const Ending> packets) {
    real_drops.add(packets);
    for (const Ending& packet : packets) {
      if (packet.fate == Fate::kHostLost || packet.detail == Detail::kEmulator)
        first_fault = std::min(first_fault, packet.entry.sent);
    }
  }
  void add(std::span<const Hop> /*hops*/) {}
  void add(EntryRound round) {
    last_mark = round;
    last_entry_at_mark = last_entry;
  }

  const RunHeader* header_;
};

}  // namespace

uint64_t index_packets(Part& part) {
  std::vector<std::span<Segment>> stretches;
  for (std::span rest(part.segments); !rest.empty(); rest = rest.subspan(stretches.back().size()))
    stretches.push_back(rest.first(std::min(rest.size(), kSegmentsPerStretch)));

  uint64_t well_formed = part.intact_bytes;
  LastEntries all = part.last_entry;
  RunTime whole_until = kNever;
  std::optional<LastEntries> before_open_round;
  in_order(
      stretches, [&](std::span<Segment> segments) { return Stretch(part, segments); },
      [&](const Stretch& stretch) {
        well_formed = std::min(well_formed, stretch.malformed_at);
        // In format 1 the engine counted some of them, and the rest stay uncounted.
        if (part.format > 1) part.real_drops.add(stretch.real_drops);
        part.first_fault = std::min(part.first_fault, stretch.first_fault);
        if (stretch.last_mark) whole_until = stretch.last_mark->whole_until;
        if (stretch.last_mark) before_open_round.reset();
        if (stretch.last_mark && stretch.last_mark->is_open)
          raise_to(before_open_round.emplace(all), stretch.last_entry_at_mark);
        raise_to(all, stretch.last_entry);
      });
  part.last_entry = before_open_round.value_or(all);
  for (RunTime& last : part.last_entry) last = std::min(last, whole_until);
  return well_formed;
}

}  // namespace skein
