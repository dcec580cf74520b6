#pragma once

#include <memory>
#include <vector>

#include "cluster/protocol/protocol.hh"
#include "results/verdict/largest_partition.hh"
#include "results/verdict/summary.hh"

namespace skein {

Counts counts_of(const Progress& word);

// What one host knows of a run at one instant. It outlives the run.
//
// A host cannot tell peers that have died from peers that it is cut off from, but a client that reaches them
// can, and passes their Progress on in its request. Which side is down then follows from the rule that the
// result will use.
struct RunSnapshot {
  Status::State state = Status::State::kIdle;
  std::string run;

  // While it is running, or once it is idle after seeing a run through:
  std::shared_ptr<const RunHeader> header;
  HostId self{};
  std::vector<Progress> hosts;  // The latest from each host.
  std::vector<Counts> told;     // For each host, this one's counts when that was last in reach.
  HostSet out_of_reach = 0;
  RunTime now{};

  // Gives `counted` each host's share.
  Summary summary(const AskStatus& request, std::vector<Counts>* counted = nullptr) const;
  Status status(const AskStatus& request) const;

 private:
  // Those of a host that is not of that side.
  Counts counts_told_to(const HostGroup& side, size_t host) const;
};

}  // namespace skein
