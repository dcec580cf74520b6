#pragma once

#include <algorithm>

#include "base/time.hh"

namespace skein {

// A scenario's `host_timeout`, and every wait that follows from it. Unless it says otherwise, each is a
// length of a peer's silence.
struct HostTimeout {
  static constexpr Nanos kProbeInterval = std::chrono::milliseconds{100};

  Nanos length = kHostSilence;  // A shorter cut or stall loses no host.

  constexpr Nanos probe_after() const { return std::min(length / 2, ms(300)); }
  constexpr Nanos suspect_after() const { return std::min(length / 2, ms(1000)); }
  // No harmless fault explains it, and there is still time to tell the others before the first loss.
  constexpr Nanos failing_after() const { return length + ms(150); }
  // Once a fault is over, the next probe has to start, and to make its three round trips.
  constexpr Nanos lost_after() const { return length + ms(300); }
  // How long a client waits for one host's status. Twice that still lets it show a loss in time.
  constexpr Nanos client_patience() const { return std::min(length / 2 + ms(150), ms(600)); }
  constexpr Nanos reported_within() const { return length + ms(700); }
  // From a loss. Had the peer died, or been cut off from all, every other host would have lost it too by now.
  // So would those at the other links that the same fault broke.
  constexpr Nanos only_the_link_after() const { return length + ms(750); }
  // For a connection that passes nothing, though its peer shows signs of life.
  constexpr Nanos longest_blockage() const { return length + ms(8000); }

 private:
  static constexpr Nanos ms(int64_t count) { return std::chrono::milliseconds{count}; }
};

}  // namespace skein
