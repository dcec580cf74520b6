#include <spdlog/spdlog.h>

#include "cluster/store/layout.hh"
#include "cluster/store/object_file.hh"
#include "cluster/store/store.hh"
#include "cluster/transport/codec.hh"

namespace skein {
namespace {

constexpr uint64_t kRoomBesideIndexes = 64 << 20;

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
