#include "cluster/archive/stored_part.hh"

#include "base/bytes.hh"
#include "record/field_codec.hh"
#include "record/overloaded.hh"
#include "results/merge/part.hh"

namespace skein {
namespace {

// A smaller part is read in a few hundredths of a second.
constexpr uint64_t kLeastIndexedBytes = 2 << 20;
constexpr size_t kExcerptBlockBytes = 1 << 20;

struct IndexedBlocks {
  IdsInBlocks ids;
  BlockPlace place;
};
auto fields(IndexedBlocks& r) { return std::tie(r.ids, r.place.in_content, r.place.in_file); }

struct PartIndex {
  uint32_t reader_format = 0;  // A later release may know more of the same records.
  uint64_t bytes = 0, intact_bytes = 0;
  std::string outline;
  std::vector<IndexedBlocks> blocks;
};
auto fields(PartIndex& r) { return std::tie(r.reader_format, r.bytes, r.intact_bytes, r.outline, r.blocks); }

PartFile part_file_of(const ObjectKey& key, uint64_t end, const std::shared_ptr<ObjectContent>& content) {
  return {key.text(), end, [content](uint64_t offset, size_t size) { return content->read(offset, size); }};
}

// A part may end in a torn block. Only the store can tell that from damage to its copy.
PartIndex take_in(Store& store, const ObjectKey& key, const Part& part, ObjectContent& content) {
  if (part.intact_bytes < part.file.size() && !store.verify(key))
    throw Damaged("no sound copy of " + key.text() + " is within reach");
  PartIndex index{kPartFormat, part.file.size(), part.intact_bytes, std::string(part.outline.plain())};
  for (const IdsInBlocks& ids : part.ids) index.blocks.push_back({ids, content.block_with(ids.begin)});
  if (index.bytes >= kLeastIndexedBytes) {
    std::string text;
    PreviousWords none{};
    FieldEncoder(text, none).put(index);
    if (store.read_index(key) != text) store.write_index(key, text);
  }
  return index;
}

std::optional<PartIndex> kept_index(Store& store, const ObjectKey& key, uint64_t bytes) {
  const std::optional<std::string> text = store.read_index(key);
  PartIndex index;
  PreviousWords none{};
  if (!text || !FieldDecoder(*text, none).take(index) || index.reader_format != kPartFormat ||
      index.bytes != bytes)
    return std::nullopt;
  return index;
}

std::string excerpt_by(const PartIndex& index, Store& store, const ObjectKey& key, PacketId packet) {
  std::string excerpt{bytes_of(index.intact_bytes)};
  if (index.intact_bytes == 0) return excerpt;
  BlockEncoder encoder;
  const auto add = [&](const Record& record) {
    if (encoder.plain().size() >= kExcerptBlockBytes) excerpt += encoder.seal();
    encoder.add(record);
  };
  decode_records(index.outline, kAllKinds, add);

  const Overloaded is_wanted{[&](const Entry& entry) { return entry.id == packet; },
                             [&](const Ending& ending) { return ending.entry.id == packet; },
                             [&](const Hop& hop) { return hop.id == packet; },
                             [](const auto&) { return false; }};
  BlockDecoder decoder;
  for (const auto& [ids, place] : index.blocks) {
    if (!ids.may_hold(packet)) continue;
    part_file_of(key, ids.end, store.open_content(key, place, ids.end))
        .read_again({ids.begin, ids.end}, decoder, kKinds<Entry, Ending, Hop>, [&](const Record& record) {
          if (std::visit(is_wanted, record)) add(record);
        });
  }
  return excerpt + encoder.seal();
}

}  // namespace

PartSource part_in_store(Store& store, const ObjectKey& key, uint64_t bytes) {
  const std::shared_ptr<ObjectContent> content = store.open_content(key, {}, bytes);
  return {.file = part_file_of(key, bytes, content),
          .on_read = [&store, key, content](const Part& part) { take_in(store, key, part, *content); }};
}

std::string excerpt_of_part(Store& store, const ObjectKey& key, uint64_t bytes, PacketId packet) {
  if (const std::optional<PartIndex> index = kept_index(store, key, bytes)) {
    try {
      return excerpt_by(*index, store, key, packet);
    } catch (const std::runtime_error&) {
      // The copy may have been replaced by one whose blocks lie elsewhere.
    }
  }
  const std::shared_ptr<ObjectContent> content = store.open_content(key, {}, bytes);
  return excerpt_by(take_in(store, key, Part(part_file_of(key, bytes, content)), *content), store, key,
                    packet);
}

}  // namespace skein
