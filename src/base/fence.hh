#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <vector>

#include "base/host_stall.hh"
#include "base/tenure.hh"

namespace skein {

// Keeps a host that the others have given up from releasing anything more, and notes where it stood still.
// Every look at it is a sign of life, so one thread's long wait is no stall while another looks. Any thread
// may call it.
class Fence {
 public:
  Fence() = default;
  explicit Fence(std::function<Tenure()> tenure) : tenure_(std::move(tenure)) {}

  // Waits for as long as the host's tenure is in doubt.
  bool is_open(RunTime now) noexcept {
    if (now - last_look_.load(std::memory_order_acquire) >= std::chrono::milliseconds{1}) look(now);
    return !is_closed();
  }

  // For good.
  void close() noexcept { is_closed_ = true; }
  bool is_closed() const noexcept { return is_closed_; }

  // Those that have ended since the last call, and by the caller's last look.
  std::vector<HostStall> take_stalls();

 private:
  void look(RunTime now) noexcept;

  const std::function<Tenure()> tenure_;
  std::mutex mutex_;  // Guards `stalls_`.
  std::vector<HostStall> stalls_;
  alignas(64) std::atomic<RunTime> last_look_{};
  std::atomic<bool> is_closed_{false};
};

}  // namespace skein
