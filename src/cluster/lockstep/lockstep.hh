#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/cores.hh"
#include "cluster/transport/connection.hh"

// Exact order with nothing to emulate: hosts run empty windows by the clock, and wait for each other's
// watermarks. No run on those hosts can trail the clock by less. The threads sleep and wake as a run's do,
// because a hypervisor steals most from cores that do that, and a probe that spins would miss it.
namespace skein {

// One host's part. It is also a request, whose answer is a LockstepReport.
struct LockstepPlan {
  std::string id;
  std::vector<std::string> hosts;
  std::vector<Nanos> lookahead;  // From this host to each.
  Nanos duration{0};
  Cores cores;  // As --cores.
  uint32_t workers = 1;
  double busy = 0;         // The share of each window for which a worker spins.
  double bytes_per_s = 0;  // To each peer.
  bool dozes = false;      // As a light run: two windows at each waking, and no thread for the network.
};

// How far a host trailed the clock.
struct Trail {
  double over_1ms = 0, over_7ms = 0;  // Shares of its windows.
  Nanos worst{0};
  double drift = 0;  // What it lost for good, in seconds a second.
};

struct LockstepReport {
  std::string host, machine;
  Trail trail;
  std::vector<Nanos> waited_for;  // For each host: how long its watermark held this one over 1 ms behind.
  double stolen_cores = 0;
};

// `done` has the time at which each window was run, for those that were.
Trail trail_of(std::span<const Nanos> done, Nanos window, Nanos duration);

// `peers` has a connection for each of the plan's hosts, and null for this one. The report has no names.
// Throws WireError.
LockstepReport run_lockstep(const LockstepPlan& plan, std::span<const std::shared_ptr<Connection>> peers);

}  // namespace skein
