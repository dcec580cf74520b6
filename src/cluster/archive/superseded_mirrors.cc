#include "cluster/archive/superseded_mirrors.hh"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/archive/revisions.hh"
#include "record/mirror_index.hh"
#include "record/part_stream.hh"

namespace skein {
namespace {

std::vector<ObjectInfo> mirrors_like(Store& store, const ObjectKey& mirror) {
  std::vector<ObjectInfo> mirrors = store.list(mirror.run);
  std::erase_if(mirrors, [&](const ObjectInfo& each) {
    return !is_mirror_name(each.key.name) || original_of(each.key.name) != original_of(mirror.name);
  });
  return mirrors;
}

// Each is a beginning of the same part.
void keep_longest(Store& store, std::vector<ObjectInfo> mirrors) {
  std::ranges::sort(mirrors, std::greater{}, &ObjectInfo::bytes);
  if (mirrors.size() < 2 || !store.verify(mirrors.front().key)) return;
  for (size_t at = 1; at < mirrors.size(); ++at) store.drop_mirror(mirrors[at].key);
}

MirrorIndex read_mirror_index(Store& store, const ObjectKey& key) {
  MirrorIndex index;
  PartStream records;
  const std::unique_ptr<ObjectReader> reader = store.open(key);
  for (std::string_view piece = reader->next(); !piece.empty(); piece = reader->next())
    records.take(piece, [&](const Record& record) { index.take(record); });
  index.finish();
  return index;
}

void keep_unsurpassed(Store& store, const std::vector<ObjectInfo>& outputs) {
  if (outputs.size() < 2) return;
  std::map<ObjectKey, MirrorIndex> kept;
  for (const ObjectInfo& output : outputs) kept[output.key] = read_mirror_index(store, output.key);
  for (const ObjectInfo& output : outputs) {
    const auto supersedes_it = [&](const auto& other) {
      return other.first != output.key && other.second.supersedes(kept.at(output.key));
    };
    if (std::ranges::none_of(kept, supersedes_it)) continue;
    store.drop_mirror(output.key);
    kept.erase(output.key);
  }
}

}  // namespace

void drop_superseded_mirrors(Store& store, const std::string& run, HostId host) try {
  keep_longest(store, mirrors_like(store, {run, mirror_name(host, {})}));
  keep_unsurpassed(store, mirrors_like(store, {run, output_name(host, {}, 0)}));
} catch (const std::runtime_error& error) {
  spdlog::warn("run {} keeps its superseded mirrors: {}", run, error.what());
}

void drop_mirrors_like(Store& store, const ObjectKey& mirror) try {
  for (const ObjectInfo& each : mirrors_like(store, mirror)) store.drop_mirror(each.key);
} catch (const std::runtime_error& error) {
  spdlog::warn("run {} keeps its earlier mirrors: {}", mirror.run, error.what());
}

}  // namespace skein
