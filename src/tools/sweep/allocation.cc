#include "tools/sweep/allocation.hh"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>

#include "base/cgroup.hh"
#include "cluster/capacity/hardware.hh"
#include "cluster/capacity/host_count.hh"
#include "cluster/capacity/preview.hh"
#include "cluster/run/core_affinity.hh"
#include "tools/client/follow.hh"
#include "tools/client/in_parallel.hh"

namespace skein {
namespace {

// Gives what `judge` says of each combination of settings. The plan has checked each seed's sky, and a seed
// does not change a run's size, so the first stands for all. No run starts before this returns, so it uses a
// few threads.
template <typename Judge>
auto judge_each(const SweepPlan& plan, const Judge& judge) {
  constexpr size_t kMostThreads = 8;
  const std::vector<PlannedRun>& runs = plan.runs();
  const auto count = static_cast<size_t>(std::ranges::count(runs, runs.front().seed, &PlannedRun::seed));
  const size_t threads = std::min<size_t>(usable_cores(), kMostThreads);
  std::vector<decltype(judge(Scenario{}))> found;
  while (found.size() < count) {
    std::ranges::move(
        in_parallel(std::min(threads, count - found.size()),
                    [&](size_t at) { return judge(load_bundle(runs[found.size() + at].bundle())); }),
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
  for (const RunNeeds& needs : judge_each(plan, needs_of_run)) {
    most = {std::max(most.emulator_cores, needs.emulator_cores), std::max(most.app_cores, needs.app_cores),
            std::max(most.memory_bytes, needs.memory_bytes)};
  }
  return most;
}

// How many of the cluster's hosts each run gets. Any group may get any run, so the slowest hosts decide.
size_t group_size(const SweepPlan& plan, const AllocationRequest& request) {
  const size_t all = request.rooms.size();
  std::vector<HostRoom> rooms = request.rooms;
  std::ranges::stable_sort(rooms, {}, [](const HostRoom& room) { return room.cores / room.hop_ns; });
  const auto slowest = [&](size_t count) {
    return std::vector(rooms.begin(), rooms.begin() + static_cast<ptrdiff_t>(count));
  };
  const auto size_for = [&](const Scenario& scenario) -> size_t {
    if (request.hosts == 0 && all > 1 && !names_a_host(scenario)) {
      const size_t fewest = fewer_hosts_that_fit(scenario, all, 1, slowest).value_or(all);
      return std::max<size_t>(all / std::max<size_t>(all / fewest, request.jobs), 1);
    }
    const Preview refuses_what_cannot_start(scenario, request.rooms, kQuickSurvey);
    if (request.hosts == 0) return all;
    if (names_a_host(scenario) && request.hosts < all)
      throw InputError("an endpoint names its host, so each run needs the whole cluster; leave --hosts out");
    return request.hosts;
  };
  return std::ranges::max(judge_each(plan, size_for));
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

std::vector<Allocation> allocations_here(const SweepPlan& plan, const AllocationRequest& request) {
  const RunNeeds needs = needs_of(plan, request);
  const Cores& pinned = request.options.cores;
  const Cores others = without(CoreAffinity(pinned).original(), pinned);
  const auto allowed = static_cast<double>(pinned.size() + others.size());
  const double cores = std::min(allowed, cgroup_limits().cores.value_or(allowed));
  size_t fit = static_cast<size_t>(cores) / (needs.emulator_cores + needs.app_cores);
  if (!pinned.empty()) fit = std::min(fit, pinned.size() / needs.emulator_cores);
  fit = std::min(fit, static_cast<size_t>(local_hardware().memory_bytes / needs.memory_bytes));

  std::vector<Allocation> allocations(
      std::clamp<size_t>(request.jobs > 0 ? request.jobs : fit, 1, plan.runs().size()),
      {.private_hosts = std::max(request.hosts, 1U), .options = request.options});
  for (size_t at = 0; at < allocations.size(); ++at) {
    allocations[at].options.cores = share_of(pinned, at, allocations.size());
    allocations[at].cores = joined(allocations[at].options.cores, share_of(others, at, allocations.size()));
  }
  return allocations;
}

std::vector<Allocation> allocations_on(const Cluster& cluster, const SweepPlan& plan,
                                       const AllocationRequest& request) {
  const size_t size = group_size(plan, request);
  const size_t fit = cluster.hosts.size() / size;
  if (fit < std::max(request.jobs, 1U)) {
    throw InputError(
        fmt::format("{} has {} hosts, too few for {} at a time on {} each; lower --hosts or --jobs",
                    cluster.file.string(), cluster.hosts.size(), std::max(request.jobs, 1U), size));
  }

  const std::vector<RunPlan> shares = split_cores(cluster.hosts, request.options.cores);
  std::vector<Allocation> allocations(std::min(request.jobs > 0 ? request.jobs : fit, plan.runs().size()));
  for (size_t at = 0; at < allocations.size(); ++at) {
    Cluster group{.file = cluster.file, .credentials = cluster.credentials};
    RunOptions options = request.options;
    options.cores.clear();
    for (size_t host = at * size; host < (at + 1) * size; ++host) {
      group.hosts.push_back(cluster.hosts[host]);
      options.cores = joined(options.cores, shares[host].cores);
    }
    Cluster whole = cluster;
    std::rotate(whole.hosts.begin(), whole.hosts.begin() + static_cast<ptrdiff_t>(at * size),
                whole.hosts.end());
    // This machine may be one of the cluster's.
    allocations[at] = {.group = std::move(group),
                       .whole = std::move(whole),
                       .cores = without(allowed_cores(), request.options.cores),
                       .options = std::move(options)};
  }
  return allocations;
}

}  // namespace

void Allocation::run(const std::string& id, const ScenarioBundle& bundle, const FolderRules& rules) const {
  RunOptions fresh = options;
  fresh.own_scratch = rules;
  fresh.asked = std::chrono::steady_clock::now();
  if (group) {
    const HostDirectory directory(*group);
    fresh.on_stall = OnStall::kGiveUp;
    launch(directory, id, bundle, fresh);
    follow_run(directory, id, nullptr, fresh.on_stall);
  } else {
    const PrivateCluster hosts(id, private_hosts);
    launch(hosts.directory(), id, bundle, fresh);
    follow_run(hosts, id, nullptr);
  }
}

GroupState Allocation::state() const {
  if (!group) return {};
  const HostDirectory directory(*group);
  const std::vector<Reply> replies = directory.call_roll();
  // The other groups' hosts save their results on this one's too, so they are told.
  if (!unseen_among(replies).empty()) HostDirectory(whole.value()).call_roll();
  directory.require_answer(replies);
  GroupState state;
  for (const Reply& reply : replies) {
    if (!reply.status) continue;
    ++state.answering;
    state.is_taken |= !reply.status->is_idle();
  }
  return state;
}

std::vector<Allocation> make_allocations(const SweepPlan& plan, const AllocationRequest& request) {
  return request.cluster.empty() ? allocations_here(plan, request)
                                 : allocations_on(load_cluster(request.cluster), plan, request);
}

}  // namespace skein
