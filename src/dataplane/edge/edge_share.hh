#pragma once

#include <deque>
#include <vector>

#include "dataplane/edge/receiver.hh"

namespace skein {

// The tasks that serve a share of the stations: one that receives for them all, and several that transmit.
// Stations are dealt to the shares in turn.
class EdgeShare {
 public:
  EdgeShare(const Receiver::Setup& receiver, EndpointLinks::Setup links,
            const Transmitter::Setup& transmitter, Sandbox& sandbox, StationShare share);

  void add_tasks_to(std::vector<Task*>& tasks);

  // Any thread.
  void arrive(RealHandle packet) noexcept { receiver_.arrive(std::move(packet)); }
  RunTime audited_until() const { return receiver_.audited_until(); }
  void close_entry() { receiver_.close_entry(); }
  void finish();

 private:
  std::deque<Transmitter> transmitters_;
  Receiver receiver_;
};

}  // namespace skein
