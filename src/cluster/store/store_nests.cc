#include <spdlog/spdlog.h>

#include <algorithm>
#include <regex>

#include "cluster/store/layout.hh"
#include "cluster/store/object_file.hh"
#include "cluster/store/store.hh"

// Given again, `cp -a runs backup/` puts the runs in backup/runs/, so a backup can have them at several
// depths. They are copied into place, not moved: the folder may be a link to the backup itself.
namespace skein {
namespace {

// `tar` and `cp --parents` keep a store's whole path, so folders are searched at any depth. But a link may
// lead in a circle.
constexpr int kDeepestLink = 3;

// A backup may be named for its date and time too, so the suffix counts.
bool looks_like_run(const std::string& name) {
  static const std::regex kId("[0-9]{8}-[0-9]{6}-([0-9a-f]{6}|[0-9a-f]{14})(-replay)?");
  return std::regex_match(name, kId);
}

// Each with its path.
std::multimap<ObjectKey, std::string> nested_objects(Disk& disk, std::string_view run) {
  std::multimap<ObjectKey, std::string> objects;
  for (std::vector<std::pair<std::string, int>> unvisited{{kRunsFolder, 0}}; !unvisited.empty();) {
    const auto [folder, depth] = unvisited.back();
    unvisited.pop_back();
    for (const std::string& entry : readable_names_in(disk, folder)) {
      const std::string path = path_in(folder, entry);
      if (!looks_like_run(entry)) {
        std::error_code unknown;
        if (depth < kDeepestLink ||
            is_directory(std::filesystem::symlink_status(disk.describe(path), unknown)))
          unvisited.emplace_back(path, depth + 1);
      } else if (depth > 0 && (run.empty() || entry == run)) {
        for (const std::string& name : readable_names_in(disk, path))
          objects.emplace(ObjectKey{entry, name}, path_in(path, name));
      }
    }
  }
  return objects;
}

}  // namespace

bool is_nest(Disk& disk, const std::string& name) {
  if (looks_like_run(name)) return false;
  const std::string folder = path_in(kRunsFolder, name);
  return std::ranges::any_of(readable_names_in(disk, folder), [&](const std::string& entry) {
    return entry == kRunsFolder || !readable_names_in(disk, path_in(folder, entry)).empty();
  });
}

void Store::copy_in(const ObjectKey& key, const DiskFile& file) {
  ObjectFileReader reader{file};
  if (reader.key() != key) return;
  const ObjectInfo info = reader.read_seal();
  if (const std::optional<ObjectInfo> held = find(key); held && !info.supersedes(*held)) {
    // The backup may be deleted next, so damage that nobody has met must be found now.
    // Moving or linking a backup in changes only its top folder.
    const std::string top = file.path().substr(0, file.path().find('/', file.path().find('/') + 1));
    const std::pair mark{file.path(),
                         std::max(disk_->times_of(file.path()).changed, disk_->times_of(top).changed)};
    if (const std::lock_guard lock(mutex_); compared_.contains(mark)) return;
    if (verify(key)) {
      const std::lock_guard lock(mutex_);
      compared_.insert(mark);
      return;
    }
  }
  const std::shared_ptr<void> room = reserve_room(info, 0);
  const std::unique_ptr<ObjectWriter> copy = create(key);
  for (std::string_view block = reader.next(); !block.empty(); block = reader.next()) copy->append(block);
  copy->seal(info.torn);
}

std::vector<ObjectKey> Store::take_in_nested(std::string_view run, const WillRead& will_read) {
  std::vector<ObjectKey> failed;
  for (const auto& [key, path] : nested_objects(*disk_, run)) {
    if (!may_be_object(key)) continue;
    if (is_removed(key.run)) {
      if (note_doubt(path_in(kRemovedFolder, key.run), {}))
        spdlog::warn("run {} was removed from this store for good, so it is not restored", key.run);
      // Its tombstone stands for its objects.
      if (failed.empty() || failed.back().run != key.run) failed.push_back({key.run, kTombstone});
      continue;
    }
    try {
      const std::unique_ptr<DiskFile> file = open_object_file(*disk_, path);
      if (!file) continue;
      if (will_read) will_read(key, file->size());
      copy_in(key, *file);
    } catch (const std::runtime_error& error) {
      if (note_doubt(path, {error.what()}))
        spdlog::warn("{} cannot be restored: {}", disk_->describe(path), error.what());
      failed.push_back(key);
    }
  }
  std::erase_if(failed,
                [&](const ObjectKey& key) { return key.name != kTombstone && find(key).has_value(); });
  return failed;
}

}  // namespace skein
