#pragma once

#include <algorithm>

#include "base/cores.hh"
#include "dataplane/scheduler/window.hh"
#include "model/placement/placement.hh"

namespace skein {

inline constexpr unsigned kMaxWorkers = 128;

// How a host spends its cores.
struct ThreadPlan {
  unsigned threads() const { return workers + io_threads; }
  unsigned slabs() const { return workers == 1 ? 1 : std::min(workers * slabs_each, kMaxWorkers); }
  unsigned slabs_each = 2;

  unsigned workers = 1;
  unsigned io_threads = 0;  // Further threads, which start with no slab.
  unsigned edge_shares = 1;
  Cores own_cores;          // One for each of its threads, or empty if they share cores with everything else.
  Nanos nap = 2 * kWindow;  // How long a thread with nothing to do sleeps at most. With 0 it polls.
  bool steers = false;    // Endpoints receive on an application core, which spares the edge but adds a wait.
  unsigned builders = 1;  // Link-state threads.
  Nanos stagger{};        // How much later each host builds an epoch than the one before it.
  Cores other_cores;      // Empty, or where builders, heartbeats and the recorder run.
  unsigned support_cores = 1;  // For the builders and the threads with no worker.
  unsigned most_workers = 1;   // That would each have a core.
};

struct ThreadRequest {
  Cores cores;           // From --cores. Empty leaves threads unpinned.
  unsigned workers = 0;  // From --workers. 0 sizes them to the load.
  unsigned hosts_on_machine = 1;
  unsigned free_cores = 0;  // Without `cores`, how many this host has. 0 for its share of this machine's.
  bool offline = false;
  bool has_network = false;  // Some host of the run is on another machine.
  double share = 0;          // This host's, of the work. 0 for an even one.
};

ThreadPlan plan_threads(const Network& network, const Demand& demand, const Placement& placement,
                        const ThreadRequest& request);

// For HostPower, which is needed before there is a placement.
unsigned workers_with_a_core(const Network& network, const Demand& demand, unsigned hosts,
                             const ThreadRequest& request);

}  // namespace skein
