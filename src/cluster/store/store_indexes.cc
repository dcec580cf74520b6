#include <spdlog/spdlog.h>

#include "cluster/store/layout.hh"
#include "cluster/store/object_file.hh"
#include "cluster/store/store.hh"
#include "cluster/transport/codec.hh"

namespace skein {
namespace {

constexpr uint64_t kRoomBesideIndexes = 64 << 20;
// Has the key of each run's start, after a checksum.
constexpr const char* kStartIndex = "starts";

std::string sum_of_index(std::string_view index, const ObjectInfo& object) {
  return FieldWriter{}
      .number(uint64_t{XXH3_64bits_withSeed(index.data(), index.size(), object.digest)})
      .take();
}

}  // namespace

std::unique_ptr<ObjectContent> Store::open_content(const ObjectKey& key, BlockPlace first, uint64_t end) {
  open(key);
  std::unique_ptr<DiskFile> file = open_object_file(*disk_, path_of(key));
  if (!file) throw StoreError("there is no " + key.text() + " here");
  return std::make_unique<ObjectContent>(std::move(file), first, end);
}

Roll Store::read_start_index() try {
  const std::unique_ptr<DiskFile> file = disk_->open(kStartIndex);
  std::string text(file ? file->size() : 0, '\0');
  if (text.size() < sizeof(uint64_t)) return {};
  text.resize(file->read(text.data(), text.size(), 0));
  const std::string_view lines = std::string_view{text}.substr(std::min(text.size(), sizeof(uint64_t)));
  return text.starts_with(sum_of_index(lines, {})) ? roll_in(lines) : Roll{};
} catch (const std::system_error&) {
  return {};
}

void Store::write_start_index(const Roll& starts) try {
  if (room() < kRoomBesideIndexes) return;
  const std::string lines = text_of(starts);
  const std::unique_ptr<DiskFile> file = create_open({kStartIndex, "index"});
  file->append(sum_of_index(lines, {}) + lines);
  disk_->rename(file->path(), kStartIndex);
} catch (const std::system_error& error) {
  spdlog::debug("the runs' starts get no index: {}", error.what());
}

std::vector<std::string> Store::start_names() {
  constexpr size_t kUnindexedAtMost = 64;
  require_folder();
  const Roll indexed = read_start_index();
  Roll present;
  std::vector<std::string> names;
  size_t unindexed = 0;
  for (const std::string& run : readable_names_in(*disk_, kRunsFolder)) {
    const std::string prefix = run + '/';
    if (const auto key = indexed.lower_bound(prefix); key != indexed.end() && key->starts_with(prefix)) {
      names.push_back(present.insert(present.end(), *key)->substr(prefix.size()));
      continue;
    }
    for (const std::string& name : readable_names_in(*disk_, path_in(kRunsFolder, run))) {
      if (!name.starts_with(kStartPrefix) || !may_be_object({run, name})) continue;
      present.insert(prefix + names.emplace_back(name));
      ++unindexed;
    }
  }
  if (unindexed > kUnindexedAtMost) write_start_index(present);
  return names;
}

void Store::write_index(const ObjectKey& key, std::string_view index) {
  try {
    const std::optional<ObjectInfo> object = find(key);
    const std::unique_ptr<DiskLock> exclusive = disk_->lock("");
    if (!object || is_removed(key.run) || room() < index.size() + kRoomBesideIndexes) return;
    const std::string path = path_in(kIndexesFolder, key.text());
    disk_->make_folder(path_in(kIndexesFolder, key.run));
    const std::unique_ptr<DiskFile> file = disk_->create_locked(path);
    // Renamed first, so that a crash leaves no file that the next would not replace.
    disk_->rename(file->path(), path);
    file->append(sum_of_index(index, *object).append(index));
  } catch (const std::system_error& error) {
    spdlog::debug("{} gets no index: {}", key.text(), error.what());
  }
}

std::optional<std::string> Store::read_index(const ObjectKey& key) {
  try {
    const std::optional<ObjectInfo> object = find(key);
    const auto file = object ? open_object_file(*disk_, path_in(kIndexesFolder, key.text())) : nullptr;
    if (!file) return std::nullopt;
    std::string bytes(file->size(), '\0');
    read_exactly(*file, bytes.data(), bytes.size(), 0);
    std::string index = bytes.substr(std::min(bytes.size(), sizeof(uint64_t)));
    if (bytes.starts_with(sum_of_index(index, *object))) return index;
  } catch (const Damaged& damage) {
    spdlog::debug("the index of {} is of no use: {}", key.text(), damage.what());
  }
  return std::nullopt;
}

}  // namespace skein
