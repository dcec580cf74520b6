#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "base/run_clock.hh"
#include "cluster/clock/clock_sync.hh"

namespace skein {

// This kernel's monotonic clock, which setting the system clock does not touch.
inline Nanos own_time() noexcept { return std::chrono::steady_clock::now().time_since_epoch(); }

// Publishes what ClockSync decides. Any thread reads; one steers.
class SharedClock final : public RunClock {
 public:
  RunTime now() const noexcept override { return RunTime{shared_time() - zero_.load()}; }
  Nanos error_bound() const noexcept override { return error_bound_; }
  Nanos lead_over(HostId host) const noexcept override { return std::max(lead_now(host), Nanos{0}); }
  Nanos lag_behind(HostId host) const noexcept override { return std::max(-lead_now(host), Nanos{0}); }
  RunTime skips_from() const noexcept override { return skips_from_; }

  Nanos shared_time() const noexcept;
  void set_zero(Nanos zero) noexcept { zero_ = zero; }
  // For one thread.
  void skip_to(RunTime time) noexcept {
    if (!is_skipping()) skips_from_ = now();
    zero_ = std::min(zero_.load(), shared_time() - time.time_since_epoch());
  }

  // For the thread that steers.
  ClockCourse course() const noexcept { return {since_, origin_, slew_}; }
  void steer(const ClockSync::Steering& steering) noexcept;
  void set_error_bound(Nanos bound) noexcept { error_bound_ = bound; }
  void set_lead_over(HostId host, ClockLead lead) noexcept { leads_[index_of(host)] = lead; }

 private:
  Nanos lead_now(HostId host) const noexcept;

  // A sequence lock: odd while the three below change. Both sides read own time inside it, so no reading
  // follows the old course past the point where the new one starts.
  alignas(64) std::atomic<uint32_t> version_{0};
  std::atomic<Nanos> since_{};
  std::atomic<Nanos> origin_{};
  std::atomic<Nanos> slew_{};
  std::atomic<Nanos> zero_{Nanos::max() / 2};
  std::atomic<RunTime> skips_from_{kNever};

  // These change far more often, and must not take that cache line from the workers.
  alignas(64) std::atomic<Nanos> error_bound_{};
  std::array<std::atomic<ClockLead>, kMaxHosts> leads_{};
};

}  // namespace skein
