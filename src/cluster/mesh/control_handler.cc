#include "cluster/mesh/control_handler.hh"

namespace skein {

ControlHandler::ControlHandler(PeerRoster& roster, MeshEvents& events, BlockageWatch blockages,
                               std::function<void(HostId)> on_loss)
    : roster_(roster),
      events_(events),
      blockages_(std::move(blockages)),
      on_loss_(std::move(on_loss)),
      outboxes_(roster.size()),
      present_(roster.peers()) {}

bool ControlHandler::post(HostId to, std::string_view message) {
  return outboxes_[index_of(to)].post(message);
}

bool ControlHandler::fill(HostId to, Connection& connection, Occasion occasion) {
  outboxes_[index_of(to)].drain(occasion == Occasion::kLast,
                                [&](std::string_view message) { connection.queue(message); });
  return false;
}

std::vector<HostId> ControlHandler::wait_for_ends(Deadline deadline) {
  std::unique_lock lock{mutex_};
  ended_.wait_until(lock, deadline, [this] { return present_.empty(); });
  return present_;
}

void ControlHandler::tick(Nanos now) {
  std::vector<HostId> present = present_;
  if (present.empty()) return;
  if (roster_.was_paused()) {
    for (const HostId peer : std::exchange(present, {})) roster_.cut(peer, "this host was paused");
    events_.paused();
  }
  blockages_.tick(now);
  std::erase_if(present, [&](HostId peer) { return report_end_of(peer); });
  const std::lock_guard lock{mutex_};
  present_ = std::move(present);
  if (present_.empty()) ended_.notify_all();
}

bool ControlHandler::report_end_of(HostId peer) {
  // A broken stream is cut before it is closed, so closure must be looked at first.
  const bool drained = roster_.is_closed(peer, Stream::kMessages);
  const bool closed = roster_.is_only_beating(peer) && roster_.is_closed(peer, Stream::kHeartbeats);
  const bool lost = roster_.is_lost(peer);
  // A host that wakes to closed connections may have its own stall to blame.
  if (roster_.tenure() != Tenure::kHeld) return false;
  if (lost && drained) {
    on_loss_(peer);
    events_.lost(peer, roster_.why_lost(peer));
    return true;
  }
  if (closed && !lost) events_.left(peer);
  return closed && !lost;
}

}  // namespace skein
