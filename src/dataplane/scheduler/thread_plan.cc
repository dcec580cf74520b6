#include "dataplane/scheduler/thread_plan.hh"

#include <fmt/format.h>
#include <sys/prctl.h>

#include <algorithm>
#include <cmath>

#include "base/cgroup.hh"
#include "base/errors.hh"
#include "dataplane/scheduler/terminal_rates.hh"
#include "model/timeline/build_ahead.hh"

namespace skein {
namespace {

constexpr double kPacketsPerBusyWorker = 2.3e6;
constexpr double kFlowsPerWorker = 1e7;  // A thin flow costs more for each packet.
// Below this, a worker that sleeps between windows keeps time as well as one that polls.
constexpr double kPacketsWorthSpinning = 2e5;
// Applications' packets cost less on one thread than spread over all: see journal/real-time-gap.md. With
// fewer threads than this, too much would be lost where they send few.
constexpr unsigned kThreadsWorthATaskCore = 12;
// Steering adds 0.1 ms to a round trip, and cannot begin during a run. So it is for hosts whose edge could
// need more threads than they have, or than this. See journal/downloads-on-four-cores.md.
constexpr unsigned kMostUnsteered = 4, kGainOfSteering = 4;
// That is a second or two of work. See journal/long-runs.md.
constexpr double kReplayedPerWorker = 250'000, kMostReplayWorkers = 12;
constexpr unsigned kMostReplayShares = 8;
constexpr unsigned kMostFrontSlabs = 4;
// They only follow the flows and take the feed in. One could not keep up: see journal/a-lead-on-hosts.md.
constexpr unsigned kWorkersBesideFront = 2;

// A builder's work grows with the route table, and with how often a slot comes round.
unsigned builders_needed(const Network& network) {
  return 1 + static_cast<unsigned>(2 * slot_cpu_seconds(network) * slots_per_s(network));
}

// The most that could be needed: if applications filled every terminal's link, and each send ran its
// endpoint's network stack. One flow's sends cannot be shared out, so the fastest link counts twice.
unsigned most_edge_threads(const Scenario& scenario, unsigned hosts) {
  constexpr double kBpsPerThread = 200e6;
  const TerminalRates rates = terminal_rates(scenario);
  const double bps = std::max(rates.total_bps / hosts, 2 * rates.fastest_bps);
  return static_cast<unsigned>(
      std::clamp<double>(std::ceil(bps / kBpsPerThread), 1, kGainOfSteering * kMaxWorkers));
}

// Each share costs time however little it carries, so past four they go by the threads that are set aside.
unsigned edge_shares_for(unsigned set_aside, unsigned endpoints, unsigned cores) {
  if (cores < 6) return 1;
  return std::clamp(endpoints, 1U, cores < 8 ? 2U : std::clamp(set_aside * 2 / 3, 4U, 8U));
}

unsigned cores_of(const ThreadRequest& request) {
  if (!request.cores.empty()) return static_cast<unsigned>(request.cores.size());
  return request.free_cores > 0 ? request.free_cores
                                : std::max(usable_cores() / request.hosts_on_machine, 1U);
}

// Those that are left to builders, applications and the kernel.
unsigned reserved_cores(const ThreadRequest& request, unsigned cores, unsigned builders, bool has_edge) {
  const bool pinned = !request.cores.empty();
  const unsigned app_cores = has_edge && !pinned ? std::max(cores / 8, 1U) : 0;
  // Between machines, builders and applications share a quarter, or with no clock an eighth, with the
  // kernel's network stack. That is cut down to twice what it was measured to take, and under half a core
  // fits beside them.
  const bool has_clock = !request.offline && !request.follows_front;
  unsigned network_cores = request.has_network && !pinned ? cores / (has_clock ? 4 : 8) : 0;
  if (request.network_cores && builders + app_cores + 2 * *request.network_cores < network_cores)
    network_cores = builders + app_cores + static_cast<unsigned>(std::max(2 * *request.network_cores, 0.0));
  // Offline nothing is late, and a core of their own would be idle whenever the builders are ahead.
  const unsigned builder_cores = request.offline && !request.has_network ? 0 : builders;
  return std::max(builder_cores + app_cores, network_cores);
}

// An application that starts or ends can keep a thread from its core for 20 ms. So a host that has a whole
// machine divides it unasked, as --cores would. If it takes half or less, another run may have chosen the
// same cores. Its threads then only start there, and the kernel moves one that finds its core taken.
void divide_cores(ThreadPlan& plan, const ThreadRequest& request, bool has_edge, bool may_fill) {
  constexpr unsigned kLeastLeft = 2;
  const bool pinned = !request.cores.empty();
  const Cores own = pinned ? request.cores : allowed_cores();
  if (!pinned) {
    if ((request.offline && !request.has_network) || own.size() != cores_of(request)) return;
    const bool takes_machine = may_fill || plan.is_fed_by_network || plan.threads() > own.size() / 2;
    if (!takes_machine && (!has_edge || own.size() < plan.threads() + kLeastLeft)) return;
    if (!takes_machine) plan.may_move_to = own;
  }
  CoreShares shares = dedicate_cores(physical_cores(own), plan.threads(), plan.builders);
  plan.own_cores.assign(shares.dedicated.rbegin(), shares.dedicated.rend());
  plan.other_cores = std::move(shares.shared);
}

// Workers that doze leave them time enough, which frees a core for the front.
bool builds_beside_workers(const ThreadPlan& plan) { return plan.dozes && plan.builders < plan.workers; }

// Among busy applications a builder can get a fiftieth of a core: see journal/a-core-for-the-builder.md.
void keep_builders_cores(ThreadPlan& plan, const Network& network) {
  if (builds_beside_workers(plan) && !plan.shares_cores()) {
    plan.kept_cores.assign(plan.own_cores.begin(), plan.own_cores.begin() + plan.workers);
    plan.other_cores.insert(plan.other_cores.end(), plan.kept_cores.begin(), plan.kept_cores.end());
    for (Cores* cores : {&plan.kept_cores, &plan.other_cores}) std::ranges::sort(*cores);
    return;
  }
  const bool has_slow_slots = slot_cpu_seconds(network) > to_seconds(network.scenario().time.epoch);
  if ((has_slow_slots || network.scenario().background.has_lead()) && plan.may_move_to.empty() &&
      plan.other_cores.size() >= size_t{2} * plan.builders)
    plan.kept_cores.assign(plan.other_cores.end() - plan.builders, plan.other_cores.end());
}

}  // namespace

ThreadPlan ThreadPlan::of_background() const {
  ThreadPlan plan = *this;
  plan.io_threads = plan.lent_cores = 0;
  plan.own_cores.resize(std::min<size_t>(own_cores.size(), workers));
  if (uses_builders_core) {
    ++plan.workers;
    plan.own_cores.insert(plan.own_cores.begin(), other_cores.back());
  }
  plan.keeps_time = false;
  plan.name = "skein-ahead";
  if (is_fed_by_network) plan.hurries = false;
  return plan;
}

ThreadPlan ThreadPlan::of_front() const {
  ThreadPlan plan = *this;
  plan.workers = keeps_time ? 1 : std::max(io_threads, 1U);
  plan.dozes = plan.uses_builders_core = false;
  plan.io_threads = std::max(io_threads, 1U) - plan.workers + lent_cores;
  // A thread that polls for the edge runs no windows.
  const unsigned may_run = plan.threads() - (nap == Nanos{0} && plan.io_threads > 0 ? 1 : 0);
  plan.fronts_slabs = !keeps_time ? std::min(workers, kMostFrontSlabs) : may_run > 1 ? kMostFrontSlabs : 1;
  plan.own_cores.erase(plan.own_cores.begin(),
                       plan.own_cores.begin() + std::min<ptrdiff_t>(std::ssize(own_cores), workers));
  for (unsigned lent = 1; lent <= lent_cores; ++lent) plan.own_cores.push_back(own_cores[workers - lent]);
  return plan;
}

ThreadPlan plan_threads(const Network& network, const Demand& demand, const Placement& placement,
                        const ThreadRequest& request) {
  if (request.workers > kMaxWorkers) {
    throw InputError(fmt::format("--workers {} is too many; the most is {}", request.workers, kMaxWorkers));
  }
  const bool pinned = !request.cores.empty();
  const unsigned cores = cores_of(request);
  const double share = request.share > 0 ? request.share : 1.0 / placement.hosts;
  const double packets_per_s = demand.packets_per_s() * share;

  ThreadPlan plan;
  plan.builders = std::min(builders_needed(network), std::max(cores / 2, 1U));
  // Builders that start together can take every core that the hosts share, for milliseconds.
  if (!pinned && !request.offline && request.hosts_on_machine > 1)
    plan.stagger = network.scenario().time.epoch / placement.hosts;
  const bool has_lead = network.scenario().background.has_lead();
  const bool has_edge = !request.offline && network.endpoints() > 0 && !request.follows_front;
  const bool has_tasks = has_edge || (!request.offline && placement.hosts > 1 && !has_lead);
  const unsigned edge_hosts = has_lead ? 1 : placement.hosts;
  const unsigned reserved = reserved_cores(request, cores, plan.builders, has_edge);

  // Hosts on one machine share what is left over, and their other threads mostly sleep.
  const unsigned at_least = std::max(!pinned && request.hosts_on_machine > 1 ? cores * 3 / 4 : 0, 1U);
  const unsigned most_threads = std::max(cores > reserved ? cores - reserved : 0, at_least);
  // A front starts with one worker, so it is spared the edge sooner.
  const bool keeps_task_core = has_edge && (has_lead || !request.has_network) &&
                               !network.scenario().apps.empty() &&
                               most_threads >= (has_lead ? 4 : kThreadsWorthATaskCore);
  const unsigned front_threads = has_lead && !request.follows_front ? 1 : 0;
  plan.most_workers = std::clamp(most_threads - (keeps_task_core ? 1 : 0) - front_threads, 1U,
                                 request.has_only_front ? kWorkersBesideFront : kMaxWorkers);
  const double flows = static_cast<double>(demand.flows().size()) * share;
  const auto workers_at = [&](double packets_each) {
    return 1 + packets_per_s / packets_each + flows / kFlowsPerWorker;
  };
  // Past half of a machine's cores, threads that poll share physical cores and crowd out all else, and each
  // is one more that can stall. So it takes more of those only if it must, or was given them.
  const bool is_free = !pinned && !request.offline && !request.has_network;
  // Between machines a step's work comes between one frame and the next, so it is spread more thinly.
  const double wanted =
      std::min(workers_at(kPacketsPerWorker / (request.has_network ? 4 : 1)),
               is_free ? std::max(cores / 2.0, workers_at(kPacketsPerBusyWorker)) : INFINITY);
  const unsigned edge_threads = has_edge ? most_edge_threads(network.scenario(), edge_hosts) : 1;
  const unsigned steered_threads = (edge_threads + kGainOfSteering - 1) / kGainOfSteering;
  // Applications that could overload a whole machine at the edge leave no room for a second run.
  const bool may_fill = is_free && cores >= kCoresWorthDividing && 2 * edge_threads >= 3 * cores;
  // A real packet's hops cost about a third of what its way in and out does.
  const double for_real_hops =
      pinned || may_fill ? std::round(std::min(steered_threads, cores / 2) / 3.0) : 0;
  const double for_replay = std::min(
      static_cast<double>(request.replayed_packets) * share / kReplayedPerWorker, kMostReplayWorkers);
  plan.workers = request.workers > 0 ? request.workers
                                     : static_cast<unsigned>(std::min<double>(
                                           std::max({wanted, for_real_hops, for_replay}), plan.most_workers));

  // Any thread serves the edge and the network, but one with nothing else to do keeps real packets more
  // exact.
  const unsigned spare = most_threads - std::min(plan.workers, most_threads);
  // Cores that it was given would otherwise be idle. Of a whole machine, applications need half.
  const unsigned room = pinned                ? spare
                        : is_free || has_lead ? cores / 2 - std::min(plan.workers, cores / 2)
                                              : 0;
  // Those that are not needed stand by: see TaskCrew.
  const bool is_heavy = edge_threads > kMostUnsteered;
  const unsigned set_aside =
      std::min(is_heavy ? std::max(steered_threads, kMostUnsteered) : edge_threads - 1, room);
  plan.edge_shares = is_heavy ? edge_shares_for(set_aside, network.endpoints() / edge_hosts, cores) : 1;
  if (request.replayed_packets > 0) plan.edge_shares = std::clamp(plan.workers / 2, 1U, kMostReplayShares);
  plan.is_fed_by_network = has_lead && has_edge && request.has_network;
  plan.dozes = request.has_only_front;
  // The network needs cores too, and takes them from whichever threads leave theirs idle.
  const unsigned for_tasks = plan.is_fed_by_network && !pinned
                                 ? std::min(std::max(plan.edge_shares, set_aside),
                                            std::max(room, 2U) - (builds_beside_workers(plan) ? 0 : 1))
                                 : std::max(plan.edge_shares, set_aside);
  const unsigned for_front =
      front_threads * (request.replayed_packets > 0 ? std::clamp(plan.workers / 2, 1U, kMostFrontSlabs) : 1);
  plan.io_threads = std::max(std::min(spare, (has_tasks ? for_tasks : 0) + for_front), front_threads);
  plan.support_cores = plan.builders + std::min(plan.io_threads, (is_heavy ? for_tasks : 1) + front_threads);

  // Each slab adds work. Where only the mean pace counts, a few spare ones keep every thread busy. Between
  // machines in exact order, the hosts wait for frames more than for one slab.
  const bool has_slack = network.scenario().background.has_slack();
  if (request.offline || has_slack) plan.slabs_each = 1.25;
  if (request.has_network && !has_slack) plan.slabs_each = 1;

  // A thread that spins keeps the kernel's own from its core, and between machines those carry the frames.
  const bool has_room = plan.threads() < cores;
  if (!request.offline && (pinned || plan.is_fed_by_network || packets_per_s > kPacketsWorthSpinning))
    plan.nap = has_room && !request.has_network ? Nanos{0} : kWindow;

  plan.other_cores = request.cores;
  plan.keeps_time = !request.offline;
  if (has_room) divide_cores(plan, request, has_edge, may_fill);
  keep_builders_cores(plan, network);
  plan.steers = edge_threads > std::clamp(plan.threads(), 2U, kMostUnsteered);
  // Those that nap must not go ahead of whatever carries their frames. A front waits for none.
  // One that is bound to its core may come to poll, and would then take turns with any program there.
  const bool is_bound = is_free && !plan.shares_cores();
  plan.hurries = !plan.own_cores.empty() && (plan.nap == Nanos{0} || is_bound || plan.is_fed_by_network);
  if (front_threads > 0 && has_edge && plan.nap == Nanos{0} && !plan.shares_cores())
    plan.lent_cores =
        std::min(std::max(plan.threads() * 3 / 4, plan.io_threads) - plan.io_threads, plan.workers - 1);
  // Without --cores, applications may be on that core too.
  plan.uses_builders_core = has_lead && pinned && plan.nap == Nanos{0} && !plan.shares_cores() &&
                            request.workers == 0 && wanted >= plan.workers + 1;
  plan.polls_if_busy = !plan.own_cores.empty() && is_free;
  return plan;
}

void settle_thread(const ThreadPlan& plan, unsigned number) {
  name_and_pin_thread(plan.name, plan.own_cores.empty() ? plan.other_cores : Cores{plan.own_cores[number]});
  name_and_pin_thread(plan.name, plan.may_move_to);
  if (plan.hurries && !plan.gives_way(number)) hurry_thread();
  if (plan.keeps_time && plan.nap > Nanos{0}) shorten_time_slice();
  ::prctl(PR_SET_TIMERSLACK, 1);
}

unsigned workers_with_a_core(const Network& network, const Demand& demand, unsigned hosts,
                             const ThreadRequest& request) {
  const unsigned most = plan_threads(network, demand, {.hosts = hosts}, request).most_workers;
  return request.workers > 0 ? std::min(request.workers, most) : most;
}

}  // namespace skein
