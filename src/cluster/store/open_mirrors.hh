#pragma once

#include <algorithm>
#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/ids.hh"

namespace skein {

// The mirrors that a host is being sent for runs that it is not in. Only their sender can tell it that such a
// run has ended, unless whoever makes the result does. Thread-safe.
class OpenMirrors {
 public:
  // `hang_up` must not wait. Drop the answer once the mirror is sealed. A host calls again only when it has
  // given up its last connection, so that one's mirror is sealed first.
  std::shared_ptr<void> add(const std::string& run, HostId from, std::function<void()> hang_up) {
    const Key key{run, from};
    std::unique_lock lock(mutex_);
    for (; open_.contains(key); changed_.wait(lock)) open_.at(key)();
    open_[key] = std::move(hang_up);
    return {nullptr, [this, key](void* /*nothing*/) {
              const std::lock_guard again(mutex_);
              open_.erase(key);
              changed_.notify_all();
            }};
  }

  // Returns once all of the run's are sealed. With no run: those of all runs.
  void close(const std::string& run) {
    std::unique_lock lock(mutex_);
    const auto is_meant = [&](const auto& each) { return run.empty() || each.first.first == run; };
    for (; std::ranges::any_of(open_, is_meant); changed_.wait(lock)) {
      for (const auto& each : open_) {
        if (is_meant(each)) each.second();
      }
    }
  }

 private:
  using Key = std::pair<std::string, HostId>;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::map<Key, std::function<void()>> open_;
};

}  // namespace skein
