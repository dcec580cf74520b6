#pragma once

#include <optional>
#include <vector>

#include "cluster/agreement/messages.hh"

namespace skein {

// Finds a moment at which every host is awake and hears all the others, and stops no packet meanwhile. It
// only puts off a proposal, so no decision rests on it. It does no I/O and reads no clock.
//
// A call has two steps, and a host takes a step once every peer that it has not lost has taken the one
// before. So whoever takes the second has heard from all since the call began.
class RollCall {
 public:
  RollCall(HostId self, size_t hosts, TellPeers broadcast);

  void hear(HostId from, RollCallStep step) { steps_[index_of(from)] = step.number; }
  // Takes part in the calls of `kept`. While `is_wanted`, says whether all have answered a call that began
  // since that became so.
  bool advance(HostSet kept, bool is_wanted);

 private:
  const HostId self_;
  const TellPeers broadcast_;
  std::vector<uint64_t> steps_;  // That each host has taken.
  std::optional<uint64_t> wanted_;
};

}  // namespace skein
