#include "cluster/mesh/blockage_watch.hh"

#include <fmt/format.h>

#include <utility>

#include "cluster/transport/socket.hh"

namespace skein {
namespace {

// Time is counted in looks, so this host's own stalls add nothing.
constexpr Nanos kBetweenLooks = std::chrono::milliseconds{500};
constexpr Nanos kMoreForADisk = std::chrono::seconds{50};

}  // namespace

// Membership watches the heartbeats. Offline, frames wait for as long as their receiver's engine needs.
BlockageWatch::BlockageWatch(PeerRoster& roster, HostTimeout timeout, bool offline)
    : roster_(roster), longest_(timeout.longest_blockage()) {
  for (const HostId peer : roster.peers()) {
    streams_.push_back({peer, Stream::kMessages, longest_});
    streams_.push_back({peer, Stream::kFrames, offline ? Nanos::max() : longest_});
    streams_.push_back({peer, Stream::kRecords, longest_ + kMoreForADisk});
  }
}

void BlockageWatch::tick(Nanos now) {
  if (now < next_look_) return;
  next_look_ = now + kBetweenLooks;
  HostSet unanswered = 0;
  for (Watched& watched : streams_) {
    if (roster_.is_lost(watched.peer) || roster_.is_closed(watched.peer, watched.stream)) continue;
    look_at(watched);
    if (watched.unanswered > Nanos{0}) unanswered |= only(watched.peer);
  }
  roster_.set_unanswered(unanswered);
}

void BlockageWatch::look_at(Watched& watched) {
  const Connection& connection = *roster_.connection(watched.peer, watched.stream);
  const std::optional<uint64_t> acknowledged = acknowledged_of_more(connection.descriptor());
  const bool has_moved = std::exchange(watched.acknowledged, acknowledged) != acknowledged || !acknowledged;
  if (has_moved && !connection.is_stranded()) {
    watched.waited = watched.unanswered = Nanos{0};
    return;
  }
  const bool is_answered = !connection.is_stranded() && unanswered_tries(connection.descriptor()) == 0;
  watched.waited += kBetweenLooks;
  watched.unanswered = is_answered ? Nanos{0} : watched.unanswered + kBetweenLooks;
  if (watched.unanswered < longest_ && watched.waited < watched.longest_wait) return;
  const Nanos limit = watched.unanswered < longest_ ? watched.longest_wait : longest_;
  roster_.cut(watched.peer, fmt::format("its connection passed nothing for {:g} s", to_seconds(limit)));
}

}  // namespace skein
