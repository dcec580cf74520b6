#pragma once

#include "apps/sandbox/sandbox.hh"
#include "base/run_clock.hh"
#include "dataplane/io/packet_ring.hh"
#include "dataplane/io/stamp_clock.hh"

namespace skein {

// Reads a PacketRing, and gives each frame the run time at which it was sent. It also reports which stations'
// frames the ring had no room for.
class RingReader {
 public:
  struct TimedFrame {
    PacketRing::Frame frame;
    RunTime sent{};  // The kernel's stamp, or the watermark if that is `lag` later.
    Nanos lag{};
  };
  struct Loss {
    uint32_t station = 0;
    uint64_t frames = 0;
  };

  RingReader(PacketRing& ring, const Sandbox& sandbox, StationShare share, const RunClock& clock);

  // The ring's oldest frame, which the caller then pops. `since` was read before the call.
  std::optional<TimedFrame> next(RunTime since);
  // At least so many more frames are waiting.
  uint32_t count_seen() const { return seen_; }
  // No later frame gets an earlier time.
  RunTime watermark() const { return watermark_; }

  // Whether the ring has lost frames that overflows() has not yet named. It costs a system call.
  bool has_overflowed();
  // `sent` is Sandbox::frames_sent(), and the ring has been emptied since it was read.
  std::vector<Loss> overflows(const std::vector<uint64_t>& sent);

 private:
  // Returns the time.
  RunTime compare_clocks();

  PacketRing& ring_;
  const StationShare share_;
  const RunClock& clock_;
  StampClock stamps_;
  RunTime compared_{};
  uint32_t seen_ = 0;  // Frames that had come by then, and are still to be given out.
  RunTime watermark_{};
  std::vector<uint64_t> accounted_;  // For each station: frames taken or missed.
  uint64_t unblamed_ = 0;
};

}  // namespace skein
