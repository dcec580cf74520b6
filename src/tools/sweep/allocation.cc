#include "tools/sweep/allocation.hh"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <memory>
#include <utility>

#include "base/cgroup.hh"
#include "cluster/capacity/hardware.hh"
#include "cluster/capacity/host_count.hh"
#include "cluster/capacity/preview.hh"
#include "cluster/run/core_affinity.hh"
#include "tools/client/follow.hh"
#include "tools/client/in_parallel.hh"
#include "tools/client/stored_replay.hh"
#include "tools/sweep/host_pool.hh"
#include "tools/sweep/roster.hh"

namespace skein {
namespace {

// Gives what `judge` says of each combination of settings. The plan has checked each seed's sky, and a seed
// does not change a run's size, so the first stands for all. No run starts before this returns, so it uses a
// few threads.
template <typename Judge>
auto judge_each(const SweepPlan& plan, bool offline, const Judge& judge) {
  constexpr size_t kMostThreads = 8;
  const std::vector<PlannedRun>& runs = plan.runs();
  const auto count = static_cast<size_t>(std::ranges::count(runs, runs.front().seed, &PlannedRun::seed));
  const size_t threads = std::min<size_t>(usable_cores(), kMostThreads);
  std::vector<decltype(judge(Scenario{}))> found;
  while (found.size() < count) {
    std::ranges::move(in_parallel(std::min(threads, count - found.size()),
                                  [&](size_t at) {
                                    return judge(load_bundle(runs[found.size() + at].bundle_to_run(offline)));
                                  }),
                      std::back_inserter(found));
  }
  return found;
}

struct RunNeeds {
  size_t emulator_cores = 0, app_cores = 0;
  double memory_bytes = 0;
};

// The most that any run of the plan needs.
RunNeeds needs_of(const SweepPlan& plan, const AllocationRequest& request) {
  const auto needs_of_run = [&](Scenario scenario) {
    RunNeeds needs{.app_cores = request.options.offline ? 0 : scenario.apps.size()};
    needs.app_cores += !request.options.offline && scenario.control.has_controller() ? 1 : 0;
    const Preview preview(std::move(scenario), request.rooms, kQuickSurvey);
    for (const HostNeeds& host : preview.needs) {
      const bool has_estimate = host.workers > 0 && request.options.workers == 0;
      needs.emulator_cores += has_estimate ? host.cores : host.plan.workers + host.plan.support_cores;
      needs.memory_bytes += host.memory_bytes.total();
    }
    return needs;
  };
  RunNeeds most{.emulator_cores = 1, .memory_bytes = 1};
  for (const RunNeeds& needs : judge_each(plan, request.options.offline, needs_of_run)) {
    most = {std::max(most.emulator_cores, needs.emulator_cores), std::max(most.app_cores, needs.app_cores),
            std::max(most.memory_bytes, needs.memory_bytes)};
  }
  return most;
}

// How many of the cluster's hosts each run gets. Any group may get any run, so the slowest hosts decide.
GroupSize group_size(const SweepPlan& plan, const AllocationRequest& request) {
  const size_t all = request.rooms.size();
  std::vector<HostRoom> rooms = request.rooms;
  std::ranges::stable_sort(rooms, {}, [](const HostRoom& room) { return room.cores / room.hop_ns; });
  const auto slowest = [&](size_t count) {
    return std::vector(rooms.begin(), rooms.begin() + static_cast<ptrdiff_t>(count));
  };
  const auto size_for = [&](Scenario scenario) -> GroupSize {
    const bool is_pinned = names_a_host(scenario);
    if (request.hosts > 0 || all == 1 || is_pinned) {
      const Preview refuses_what_cannot_start(scenario, request.rooms, kQuickSurvey);
    }
    if (is_pinned && request.hosts > 0 && request.hosts < all)
      throw InputError("an endpoint names its host, so each run needs the whole cluster; leave --hosts out");
    if (request.hosts > 0) return {request.hosts, request.hosts};
    if (all == 1) return {};
    // A run also waits for the hosts that it names, when it is launched.
    for (Endpoint& endpoint : scenario.endpoints) endpoint.host.clear();
    const size_t fewest = fewer_hosts_that_fit(scenario, all, 1, slowest).value_or(all);
    const size_t wanted =
        is_pinned ? all : std::max<size_t>(all / std::max<size_t>(all / fewest, request.jobs), 1);
    return {wanted, std::min(fewest, wanted)};
  };
  GroupSize most;
  for (const GroupSize& size : judge_each(plan, request.options.offline, size_for))
    most = {std::max(most.wanted, size.wanted), std::max(most.least, size.least)};
  return most;
}

// All of them, if there are too few to share out.
Cores share_of(const Cores& cores, size_t rank, size_t shares) {
  if (cores.size() < shares) return cores;
  const auto edge = [&](size_t at) {
    return cores.begin() + static_cast<ptrdiff_t>(cores.size() * at / shares);
  };
  return {edge(rank), edge(rank + 1)};
}

Cores joined(const Cores& a, const Cores& b) {
  Cores both;
  std::set_union(a.begin(), a.end(), b.begin(), b.end(), std::back_inserter(both));
  return both;
}

Cores without(const Cores& all, const Cores& taken) {
  Cores rest;
  std::ranges::set_difference(all, taken, std::back_inserter(rest));
  return rest;
}

std::vector<Job> jobs_here(const SweepPlan& plan, const AllocationRequest& request) {
  const RunNeeds needs = needs_of(plan, request);
  const Cores& pinned = request.options.cores;
  const Cores others = without(CoreAffinity(pinned).original(), pinned);
  const auto allowed = static_cast<double>(pinned.size() + others.size());
  const double cores = std::min(allowed, cgroup_limits().cores.value_or(allowed));
  size_t fit = static_cast<size_t>(cores) / (needs.emulator_cores + needs.app_cores);
  if (!pinned.empty()) fit = std::min(fit, pinned.size() / needs.emulator_cores);
  fit = std::min(fit, static_cast<size_t>(local_hardware().memory_bytes / needs.memory_bytes));

  std::vector<Job> jobs(std::clamp<size_t>(request.jobs > 0 ? request.jobs : fit, 1, plan.runs().size()));
  for (size_t at = 0; at < jobs.size(); ++at) {
    Allocation allocation{.private_hosts = std::max(request.hosts, 1U), .options = request.options};
    allocation.options.cores = share_of(pinned, at, jobs.size());
    allocation.cores = joined(allocation.options.cores, share_of(others, at, jobs.size()));
    jobs[at] = {.cores = allocation.cores,
                .allocate = [allocation](const PlannedRun&) { return allocation; }};
  }
  return jobs;
}

Cluster part_of(const Cluster& cluster, const HostPool::Hosts& hosts) {
  Cluster part{.file = cluster.file, .credentials = cluster.credentials};
  for (const size_t host : hosts) part.hosts.push_back(cluster.hosts[host]);
  return part;
}

bool takes_a_run(const Reply& reply) {
  return reply.is_ready() && !reply.wants_a_gap() && reply.status->is_idle();
}

[[noreturn]] void wait_for(const std::string& host, const Status& status) {
  throw HostsAreComing(status.is_idle() ? fmt::format("waiting for the repair of the store on {}", host)
                                        : fmt::format("waiting for run {} on {}", status.run, host));
}

// A host that answers, but takes no run just now, is passed over if the run can do without it, and otherwise
// waited for. Throws if too few are up.
HostPool::Hosts muster(HostPool& pool, size_t job, const Roster& roster, size_t least,
                       const PlannedRun& run) {
  const Cluster cluster = roster.cluster();
  HostPool::Hosts named;
  for (size_t host = 0; host < cluster.hosts.size(); ++host) {
    if (run.named_hosts.contains(cluster.hosts[host].name)) named.push_back(host);
  }
  std::optional<HostDirectory> called;
  std::vector<Reply> replies;
  const auto call_roll = [&](const HostPool::Hosts& hosts) {
    replies = called.emplace(part_of(roster.cluster(), hosts)).call_roll();
    HostPool::Hosts ready;
    for (size_t at = 0; at < hosts.size(); ++at) {
      if (takes_a_run(replies[at])) ready.push_back(hosts[at]);
    }
    return ready;
  };
  HostPool::Hosts group = pool.muster(job, call_roll, std::chrono::steady_clock::now(), named);
  const auto answering =
      std::ranges::count_if(replies, [](const Reply& reply) { return reply.status.has_value(); });
  std::vector<size_t> down;
  for (size_t at = 0; at < replies.size(); ++at) {
    const std::string& name = called.value().cluster().hosts[at].name;
    const bool is_needed =
        group.empty() ? std::cmp_greater_equal(answering, least) : run.named_hosts.contains(name);
    if (const std::optional<Status>& status = replies[at].status; !status) {
      down.push_back(at);
    } else if (is_needed && !takes_a_run(replies[at])) {
      wait_for(name, *status);
    }
  }
  if (!group.empty()) return group;
  called.value().require_answer(replies);
  if (const auto refusal = std::ranges::find_if(replies, &Reply::refused); refusal != replies.end())
    throw Refused(refusal->trouble);
  throw TooFewHosts(fmt::format(
      "too few hosts are up for a group of {} without {} ({}); start them with `skein cluster up {}`", least,
      called.value().names_of(down), replies[down.front()].trouble, roster.cluster().file.string()));
}

// `allocation` comes with the cores of all the cluster's hosts.
Allocation on_hosts(Allocation allocation, const Roster& roster, const HostPool::Hosts& hosts) {
  Cluster& whole = allocation.whole.emplace(roster.cluster());
  const std::vector<RunPlan> shares = split_cores(whole.hosts, std::exchange(allocation.options.cores, {}));
  for (const size_t host : hosts)
    allocation.options.cores = joined(allocation.options.cores, shares[host].cores);
  const Cluster& group = allocation.group.emplace(part_of(whole, hosts));
  std::rotate(whole.hosts.begin(), whole.hosts.begin() + static_cast<ptrdiff_t>(hosts.front()),
              whole.hosts.end());
  std::stable_partition(whole.hosts.begin(), whole.hosts.end(), [&](const HostSpec& host) {
    return std::ranges::count(group.hosts, host.name, &HostSpec::name) > 0;
  });
  return allocation;
}

Jobs jobs_on(const Cluster& cluster, const SweepPlan& plan, const AllocationRequest& request) {
  const GroupSize size = group_size(plan, request);
  const size_t fit = cluster.hosts.size() / size.wanted;
  if (fit < std::max(request.jobs, 1U)) {
    throw InputError(
        fmt::format("{} has {} hosts, too few for {} at a time on {} each; lower --hosts or --jobs",
                    cluster.file.string(), cluster.hosts.size(), std::max(request.jobs, 1U), size.wanted));
  }

  const size_t most_jobs = std::min<size_t>(request.jobs > 0 ? request.jobs : kMaxHosts, plan.runs().size());
  const auto pool = std::make_shared<HostPool>(cluster.hosts.size(), most_jobs, size);
  const auto roster = std::make_shared<Roster>(cluster);
  // This machine may be one of the cluster's.
  Allocation common{.cores = without(allowed_cores(), request.options.cores), .options = request.options};
  common.options.least_hosts = size.least;
  const auto further = [=, made = std::make_shared<size_t>(0)] {
    std::vector<Job> jobs;
    for (const size_t count = pool->grow_to(roster->follow_file()); *made < count; ++*made) {
      jobs.push_back({common.cores, size.wanted, [=, job = *made](const PlannedRun& run) {
                        Allocation allocation =
                            on_hosts(common, *roster, muster(*pool, job, *roster, size.least, run));
                        allocation.note_start = [=](bool has_started) {
                          pool->note_start(job, has_started, std::chrono::steady_clock::now());
                        };
                        return allocation;
                      }});
    }
    return jobs;
  };
  return {further(), further, cluster.hosts.size() > size.least ? cluster.hosts.size() : 0};
}

// Until every host has agreed to the run, a refusal says nothing about the run, nor against a host.
void launch_on_group(const Allocation& allocation, const HostDirectory& directory, const std::string& id,
                     const ScenarioBundle& bundle, RunOptions options) {
  bool have_agreed = false;
  options.on_chosen = [&](const ChosenHosts& /*hosts*/) { have_agreed = true; };
  try {
    launch(directory, id, bundle, options);
  } catch (const InputError&) {
    if (have_agreed)
      require_named_hosts(allocation.whole.value_or(directory.cluster()), directory.cluster().hosts, bundle);
    throw;
  } catch (const std::runtime_error& error) {
    const bool is_declined = dynamic_cast<const CatchingUp*>(&error) != nullptr ||
                             dynamic_cast<const HostDeclined*>(&error) != nullptr;
    if (!have_agreed && is_declined) throw HostsAreComing(fmt::format("waiting, since {}", error.what()));
    if (have_agreed) allocation.note_start(false);
    throw;
  }
  allocation.note_start(true);
}

}  // namespace

void Allocation::run(const std::string& id, const ScenarioBundle& bundle, const FolderRules& rules) const {
  RunOptions fresh = options;
  fresh.own_scratch = rules;
  fresh.asked = std::chrono::steady_clock::now();
  if (group) {
    const HostDirectory directory(*group);
    fresh.on_stall = OnStall::kGiveUp;
    launch_on_group(*this, directory, id, bundle, fresh);
    follow_run(directory, id, nullptr, fresh.on_stall);
  } else {
    const PrivateCluster hosts(id, private_hosts);
    launch(hosts.directory(), id, bundle, fresh);
    follow_run(hosts, id, nullptr);
  }
}

StoredRun Allocation::check(Client& client, const StoredRun& stored) const {
  return check_against_exact_model(
      client, stored, options,
      [&](const std::string& id, const ScenarioBundle& bundle, const RunOptions& exact) {
        auto hold = group ? std::make_unique<HostHold>(HostDirectory(*group), Hold{.run = id}) : nullptr;
        Allocation{.group = group, .options = exact}.run(id, bundle, {});
        return hold;
      });
}

size_t Allocation::count_answering() const {
  if (!group) return 0;
  const HostDirectory directory(*group);
  const std::vector<Reply> replies = directory.call_roll();
  // The other groups' hosts save their results on this one's too, so they are told.
  if (!unseen_among(replies).empty()) HostDirectory(whole.value()).call_roll();
  directory.require_answer(replies);
  return std::ranges::count_if(replies, [](const Reply& reply) { return reply.status.has_value(); });
}

Jobs make_jobs(const SweepPlan& plan, const AllocationRequest& request) {
  return request.cluster.empty() ? Jobs{jobs_here(plan, request)}
                                 : jobs_on(load_cluster(request.cluster), plan, request);
}

}  // namespace skein
