#pragma once

#include <string>
#include <string_view>

#include "base/host_set.hh"
#include "base/time.hh"

namespace skein {

// How packets travel between hosts. Each ordered pair has one reliable, ordered stream of frames: see
// frame.hh.

// The engine, as the network sees it. Calls about different peers may overlap.
class PeerPort {
 public:
  virtual ~PeerPort() = default;

  // Appends the frame that is due to `to`, if one is. Call it again until there is none, whenever the last
  // has been written out. What is not collected waits in bounded queues.
  virtual void collect(HostId to, std::string& frame) = 0;

  // Whether any later frame makes this one needless.
  virtual bool has_only_marks(std::string_view /*frame*/) const { return false; }

  // False if the frame is malformed: cut that peer.
  virtual bool receive(HostId from, std::string_view frame) = 0;

  // Call it after receiving: only then do the frames' watermarks count.
  virtual void caught_up() = 0;

  // These four are for any thread, and cost a few loads. Most frames fall due as the progress moves.
  virtual RunTime progress() const noexcept = 0;
  // Whether the workers can do nothing more until a frame comes.
  virtual bool is_held_up() const noexcept = 0;
  // Whether a frame may be due to one of these peers, or soon be needed from one. In real time that is always
  // so.
  virtual bool may_need(HostSet /*peers*/) const noexcept { return true; }
  // For how much run time a frame can wait, if every thread has windows to run.
  virtual Nanos patience() const noexcept { return Nanos{0}; }
  // Whether a frame that is a few milliseconds late can make a real packet late.
  virtual bool is_urgent() const noexcept { return true; }

  // Any thread. The least progress that the frames of a peer which may still send packets have told of.
  virtual RunTime peers_progress() const noexcept = 0;
};

}  // namespace skein
