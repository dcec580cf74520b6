#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "base/scheduler.hh"
#include "cluster/store/object.hh"

namespace skein {

// The objects that are on their way to a store, so that repair does not send one twice. Thread-safe.
class Intakes {
 public:
  // What to do if the object is on its way already.
  enum class IfComing : uint8_t { kTakeToo, kLeave, kWait };

  explicit Intakes(Scheduler& scheduler) : scheduler_(scheduler) {}

  // The same thread drops the answer once the object is in, or has failed. Null if it is to be left.
  std::shared_ptr<void> add(const ObjectKey& key, IfComing if_coming);

 private:
  Scheduler& scheduler_;
  std::mutex mutex_;
  std::multimap<ObjectKey, std::shared_ptr<Mutex>> coming_;  // Each is locked until its intake ends.
};

}  // namespace skein
