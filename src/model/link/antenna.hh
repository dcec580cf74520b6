#pragma once

#include <optional>

#include "model/timeline/timeline.hh"

namespace skein {

struct MissedAntenna {
  RunTime turned{}, again{};  // The second is when the packet looks up its route again.
};

// A gateway's antenna sends nothing on a link once it has turned away. This is for a packet that enters such
// a link of `slot` at `enters`, and would be sent from `turn` to `leaves`. If that is too late, the packet
// stays at the link's near end. It is also empty for a packet that is lost first, for which
// LinkOutlook::is_cut() holds.
std::optional<MissedAntenna> misses_antenna(EpochCursor& cursor, const Slot& slot, const Link& link,
                                            RunTime enters, RunTime turn, RunTime leaves);

// The queue of an antenna that turns away as `slot` starts goes on no faster than this: what its satellite's
// own bucket and each link to another can then take. No event makes it slower than the antenna.
double rate_to_pass_on(const Network& network, const Slot& slot, NodeId satellite, NodeId gateway);
// The time for a satellite's packet that would have had its `turn` then.
RunTime time_to_pass_on(const Network& network, const Slot& slot, NodeId satellite, NodeId gateway,
                        RunTime turn);

// A packet at a gateway looks up its route again no sooner than this after it came, so that the host of any
// other antenna can be told in time.
inline constexpr Nanos kLeastAntennaChange = std::chrono::milliseconds{10};

}  // namespace skein
