#include "cluster/store/intakes.hh"

namespace skein {

std::shared_ptr<void> Intakes::add(const ObjectKey& key, IfComing if_coming) {
  const std::shared_ptr<Mutex> own = scheduler_.new_mutex();
  std::unique_lock held(*own);
  std::unique_lock lock(mutex_);
  while (if_coming != IfComing::kTakeToo && coming_.contains(key)) {
    if (if_coming == IfComing::kLeave) return nullptr;
    const std::shared_ptr<Mutex> other = coming_.find(key)->second;
    lock.unlock();
    other->lock();
    other->unlock();
    lock.lock();
  }
  const auto entry = coming_.emplace(key, own);
  held.release();
  return {this, [this, entry, own](void* /*self*/) {
            const std::lock_guard again(mutex_);
            coming_.erase(entry);
            own->unlock();
          }};
}

}  // namespace skein
