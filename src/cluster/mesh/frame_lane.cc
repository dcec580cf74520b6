#include "cluster/mesh/frame_lane.hh"

#include "cluster/clock/shared_clock.hh"

namespace skein {

bool FrameLane::is_called(RunTime /*now*/) const noexcept {
  // For real packets: about once a window. Each look and each peek is a system call.
  constexpr Nanos kLookEvery = std::chrono::microseconds{110};
  constexpr Nanos kPeekEvery = std::chrono::microseconds{10};
  // For receipts, queues that change host, and what a full socket has left.
  constexpr Nanos kLongestRest = std::chrono::milliseconds{1};
  const Nanos now = own_time(), rested = now - turned_at_.load(std::memory_order_relaxed);
  const PeerPort* const port = handler_.port();
  if (port != nullptr && !port->may_need(peers_)) return rested >= kLongestRest;
  // A turn that finds nothing would count as work, and make a host that waits seem slow.
  const bool is_patient = patience() > Nanos{0};
  if (rested >= (is_patient ? kLongestRest : kLookEvery) || has_input_.load(std::memory_order_relaxed))
    return true;
  if (port == nullptr) return false;
  if (port->progress() > progress_.load(std::memory_order_relaxed)) return true;
  if (!is_patient && !port->is_held_up()) return false;
  if (now < peeked_at_.load(std::memory_order_relaxed) + (is_patient ? kLookEvery : kPeekEvery)) return false;
  peeked_at_.store(now, std::memory_order_relaxed);
  if (!thread.has_input()) return false;
  has_input_.store(true, std::memory_order_relaxed);
  return true;
}

Nanos FrameLane::patience() const noexcept {
  const PeerPort* const port = handler_.port();
  return port != nullptr ? port->patience() : Nanos{0};
}

RunTime FrameLane::turn(RunTime /*now*/) {
  turned_at_.store(own_time(), std::memory_order_relaxed);
  has_input_.store(false, std::memory_order_relaxed);
  if (const PeerPort* const port = handler_.port())
    progress_.store(port->progress(), std::memory_order_relaxed);
  thread.poll();
  return kNever;
}

}  // namespace skein
