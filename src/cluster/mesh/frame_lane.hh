#pragma once

#include "base/task.hh"
#include "cluster/mesh/frame_handler.hh"

namespace skein {

// Sends and receives the frames of some of the peers, on the engine's threads. The thread that finishes a
// step last finds it called at once, and so does one that waits for a frame when that comes.
class FrameLane final : public Task {
 public:
  FrameLane(PeerRoster& roster, FrameHandler& handler, const std::vector<HostId>& peers)
      : thread(roster, Stream::kFrames, handler, peers), handler_(handler) {
    for (const HostId peer : peers) peers_ |= only(peer);
  }

  StreamThread thread;

 private:
  bool is_called(RunTime now) const noexcept override;
  Nanos patience() const noexcept override;
  RunTime turn(RunTime now) override;

  const FrameHandler& handler_;
  HostSet peers_ = 0;
  // As its last turn began. Offline the run's time stands still while a host waits, so these are own times.
  std::atomic<RunTime> progress_{};
  std::atomic<Nanos> turned_at_{};
  mutable std::atomic<bool> has_input_{false};  // As a peek has found since.
  alignas(64) mutable std::atomic<Nanos> peeked_at_{};
};

}  // namespace skein
