#pragma once

#include "base/ids.hh"
#include "base/time.hh"

namespace skein {

// The clock of a real-time run. It is monotonic, and negative before the start. Any thread may read it.
class RunClock {
 public:
  virtual ~RunClock() = default;

  virtual RunTime now() const noexcept = 0;
  // How far this host's reading may be from any other host's, either way.
  virtual Nanos error_bound() const noexcept = 0;
  // How far it may be ahead of that one host's. Holding what that host timed for this long keeps it from
  // being early.
  virtual Nanos lead_over(HostId) const noexcept { return error_bound(); }
  // How far it is certainly behind that host's. What that host timed is late by this much more than it seems.
  virtual Nanos lag_behind(HostId) const noexcept { return Nanos{0}; }
  // Its reading as it began to skip ahead, to end a long drain, or kNever. No application is left by then,
  // and as in an offline run, nothing gets any later.
  virtual RunTime skips_from() const noexcept { return kNever; }
  bool is_skipping() const noexcept { return skips_from() != kNever; }
};

// A run clock for a host that has no other to agree with.
class LocalClock final : public RunClock {
 public:
  explicit LocalClock(std::chrono::steady_clock::time_point zero) : zero_(zero) {}

  RunTime now() const noexcept override { return RunTime{std::chrono::steady_clock::now() - zero_}; }
  Nanos error_bound() const noexcept override { return Nanos{0}; }

 private:
  std::chrono::steady_clock::time_point zero_;
};

}  // namespace skein
