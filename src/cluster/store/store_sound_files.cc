#include "cluster/store/store.hh"

// Which files are known to be sound.
namespace skein {

std::optional<std::chrono::nanoseconds> Store::last_change(const ObjectKey& key) {
  try {
    return disk_->times_of(path_of(key)).changed;
  } catch (const std::system_error&) {
    return std::nullopt;
  }
}

void Store::note_sound(const ObjectKey& key, std::optional<std::chrono::nanoseconds> changed) {
  if (!changed || changed != last_change(key)) return;
  const std::lock_guard lock(mutex_);
  sound_[key] = *changed;
}

std::vector<ObjectKey> Store::list_unread() {
  const auto is_sound = [this](const ObjectKey& key) {
    const std::optional<std::chrono::nanoseconds> changed = last_change(key);
    const std::lock_guard lock(mutex_);
    const auto known = sound_.find(key);
    return known != sound_.end() && known->second == changed;
  };
  std::vector<ObjectKey> keys;
  for (const ObjectInfo& info : list()) {
    if (info.key.name != kTombstone && !is_sound(info.key)) keys.push_back(info.key);
  }
  if (keys.empty()) return keys;
  // Some may have been just being published, or removed.
  disk_->lock("").reset();
  std::erase_if(keys, [&](const ObjectKey& key) { return is_sound(key) || is_removed(key.run); });
  return keys;
}

SoundFiles Store::sound_files() const {
  const std::lock_guard lock(mutex_);
  return sound_;
}

void Store::set_sound_files(SoundFiles files) {
  const std::lock_guard lock(mutex_);
  sound_ = std::move(files);
}

}  // namespace skein
