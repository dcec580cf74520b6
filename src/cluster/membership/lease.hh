#pragma once

#include <atomic>

#include "base/tenure.hh"
#include "base/time.hh"

namespace skein {

// Runs out before any peer can have given this host up. So whichever thread runs first after a long stall
// finds the host's tenure in doubt, until the lease is renewed or revoked. One thread does that; any may ask.
class Lease {
 public:
  void renew(Nanos until) noexcept { expiry_ = until; }
  // Stops it from running out. Call it when no peer is left to give this host up.
  void end() noexcept { renew(Nanos::max()); }
  void revoke() noexcept { is_revoked_ = true; }
  bool is_revoked() const noexcept { return is_revoked_; }

  // Read `now` before the call, so that a stall of the calling thread alone does not count.
  Tenure at(Nanos now) const noexcept {
    if (is_revoked_) return Tenure::kLost;
    return now < expiry_.load() ? Tenure::kHeld : Tenure::kInDoubt;
  }

 private:
  std::atomic<Nanos> expiry_{Nanos::max()};
  std::atomic<bool> is_revoked_{false};
};

}  // namespace skein
