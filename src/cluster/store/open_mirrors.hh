#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>

namespace skein {

// The mirrors that a host is being sent for runs that it is not in. Only their sender can tell it that such a
// run has ended, unless whoever makes the result does. Thread-safe.
class OpenMirrors {
 public:
  // `hang_up` must not wait. Drop the answer once the mirror is sealed.
  std::shared_ptr<void> add(const std::string& run, std::function<void()> hang_up) {
    const std::lock_guard lock(mutex_);
    return {nullptr, [this, entry = open_.emplace(run, std::move(hang_up))](void* /*nothing*/) {
              const std::lock_guard again(mutex_);
              open_.erase(entry);
              changed_.notify_all();
            }};
  }

  // Returns once all of the run's are sealed. With no run: those of all runs.
  void close(const std::string& run) {
    std::unique_lock lock(mutex_);
    for (const auto& [each, hang_up] : open_) {
      if (run.empty() || each == run) hang_up();
    }
    changed_.wait(lock, [&] { return run.empty() ? open_.empty() : !open_.contains(run); });
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::multimap<std::string, std::function<void()>> open_;
};

}  // namespace skein
