#pragma once

#include <algorithm>
#include <cmath>

#include "base/cores.hh"
#include "dataplane/scheduler/window.hh"
#include "model/placement/placement.hh"

namespace skein {

inline constexpr unsigned kMaxWorkers = 128;
// Between forwarding and applications, if those could overload the edge.
inline constexpr unsigned kCoresWorthDividing = 4;
inline constexpr const char* kForwardingThreadName = "skein-worker";

// How a host spends its cores.
struct ThreadPlan {
  unsigned threads() const { return workers + io_threads; }
  unsigned slabs() const {
    if (fronts_slabs != 0) return fronts_slabs;
    return workers == 1 ? 1 : std::min(static_cast<unsigned>(std::ceil(workers * slabs_each)), kMaxWorkers);
  }
  // The host's other threads may run where these do.
  bool shares_cores() const { return own_cores.empty() || !may_move_to.empty(); }
  bool gives_way(unsigned thread) const { return uses_builders_core && thread == 0; }
  // With a lead, the background has the workers, and the front has the further threads.
  ThreadPlan of_background() const;
  ThreadPlan of_front() const;

  double slabs_each = 2;
  unsigned fronts_slabs = 0;  // Only in a front's plan. Its further threads help with them while it is busy.

  const char* name = kForwardingThreadName;
  unsigned workers = 1;
  unsigned io_threads = 0;  // Further threads, which start with no slab.
  // With a lead: so many of the last workers give their cores to the front while it needs them. The front has
  // a thread on each, and those are the last of its io_threads.
  unsigned lent_cores = 0;
  // With a lead, the background has one more worker, its first, on the builder's core. It gives way there
  // between any two turns.
  bool uses_builders_core = false;
  unsigned edge_shares = 1;
  Cores own_cores;          // One for each of its threads, or empty if they share cores with everything else.
  Cores may_move_to;        // If there are any, its threads only start on their own cores.
  bool keeps_time = false;  // The run is in real time.
  bool hurries = false;     // Its threads go ahead of other programs', where the user may ask for that.
  Nanos nap = 2 * kWindow;  // How long a thread with nothing to do sleeps at most. With 0 it polls.
  bool is_fed_by_network = false;  // It has the front, and hosts on other machines feed it.
  bool dozes = false;              // With no clock, a thread with nothing to do sleeps at once.
  bool polls_if_busy = false;      // They stop napping while real packets keep them busy.
  bool steers = false;    // Endpoints receive on an application core, which spares the edge but adds a wait.
  unsigned builders = 1;  // Link-state threads.
  Nanos stagger{};        // How much later each host builds an epoch than the one before it.
  Cores other_cores;      // Empty, or where builders, heartbeats and the recorder run.
  Cores kept_cores;       // Those of them that applications may not use.
  unsigned support_cores = 1;  // For the builders and the threads with no worker.
  unsigned most_workers = 1;   // That would each have a core.
};

struct ThreadRequest {
  Cores cores;           // From --cores. Empty leaves threads unpinned.
  unsigned workers = 0;  // From --workers. 0 sizes them to the load.
  unsigned hosts_on_machine = 1;
  unsigned free_cores = 0;  // Without `cores`, how many this host has. 0 for its share of this machine's.
  bool offline = false;
  bool has_network = false;               // Some host of the run is on another machine.
  double share = 0;                       // This host's, of the work. 0 for an even one.
  std::optional<double> network_cores{};  // What the network took of this host's in a rehearsal.
  uint64_t replayed_packets = 0;          // The real ones that an offline run is given, on all hosts.
  bool follows_front = false;             // With a lead, another host has the front and the endpoints.
  bool has_only_front = false;            // This one has the front, and no satellites.
};

ThreadPlan plan_threads(const Network& network, const Demand& demand, const Placement& placement,
                        const ThreadRequest& request);

// Gives the calling thread the name, core and priority of the plan's thread `number`.
void settle_thread(const ThreadPlan& plan, unsigned number);

// For HostPower, which is needed before there is a placement.
unsigned workers_with_a_core(const Network& network, const Demand& demand, unsigned hosts,
                             const ThreadRequest& request);

}  // namespace skein
