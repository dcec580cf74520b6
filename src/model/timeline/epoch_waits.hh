#pragma once

#include <atomic>

#include "base/time.hh"

namespace skein {

// How long one thread has been blocked on epochs that were not built yet, through any cursor.
class EpochWaits {
 public:
  // Times one wait of the calling thread, if that is watched.
  class Wait {
   public:
    Wait();
    Wait(const Wait&) = delete;
    ~Wait();
  };

  ~EpochWaits();

  // This must outlive the thread's last wait, unless that thread destroys it.
  void watch_this_thread();
  // Any thread. It includes a wait that is under way.
  Nanos total() const;

 private:
  // The total, less the clock's reading at the start of a wait that is under way. Only then is it negative.
  std::atomic<Nanos> mark_{};
};

}  // namespace skein
