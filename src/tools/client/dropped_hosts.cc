#include "tools/client/dropped_hosts.hh"

#include <fmt/format.h>

#include <set>

#include "base/polling.hh"
#include "base/remark.hh"
#include "tools/client/cluster_results.hh"
#include "tools/client/host_hold.hh"
#include "tools/client/in_parallel.hh"

namespace skein {
namespace {

// Empty for a host that does not answer. Most are taken out because their machine is gone.
std::vector<Setup> setups_of(const HostDirectory& directory) {
  return in_parallel(directory.size(), [&](size_t host) -> Setup {
    try {
      return directory.ask_patiently<Setup>(*directory.connect(host), AskSetup{});
    } catch (const std::runtime_error&) {
      return {};
    }
  });
}

struct Parting {
  Cluster dropped;
  std::vector<size_t> heirs;  // The hosts that stay, and still go by a file that has dropped ones.
};

Parting parting_of(const HostDirectory& directory) {
  const Cluster& cluster = directory.cluster();
  Parting parting{cluster, {}};
  std::vector<HostSpec>& dropped = parting.dropped.hosts;
  dropped.clear();
  const std::vector<Setup> setups = setups_of(directory);
  for (size_t host = 0; host < setups.size(); ++host) {
    if (!setups[host].is_by_cluster_up) continue;
    for (size_t at = 0; at < setups[host].names.size(); ++at) {
      const std::string &name = setups[host].names[at], &place = setups[host].places.at(at);
      if (std::ranges::count(cluster.hosts, name, &HostSpec::name) > 0) continue;
      if (std::ranges::count(parting.heirs, host) == 0) parting.heirs.push_back(host);
      if (std::ranges::count(dropped, name, &HostSpec::name) > 0) continue;
      const size_t space = place.rfind(' ');
      dropped.push_back(
          {name, place.substr(0, space), static_cast<uint16_t>(std::stoul(place.substr(space)))});
    }
  }
  // One whose own file has none of these hosts is of another cluster by now.
  const std::vector<std::string> own = setup_of(cluster).names;
  const std::vector<Setup> theirs = setups_of(HostDirectory{parting.dropped});
  for (size_t at = theirs.size(); at-- > 0;) {
    if (std::ranges::find_first_of(theirs[at].names, own) == theirs[at].names.end())
      dropped.erase(dropped.begin() + static_cast<ptrdiff_t>(at));
  }
  return parting;
}

bool is_in_use(const HostDirectory& hosts) {
  return std::ranges::any_of(hosts.survey(), [](const Reply& reply) {
    return reply.status && (!reply.status->is_idle() || !reply.status->awaited.empty());
  });
}

std::vector<ObjectInfo> objects_on(const HostDirectory& hosts, const std::vector<size_t>& positions) {
  std::vector<ObjectInfo> all;
  for (const size_t host : positions) {
    auto held = hosts.ask_patiently<Holdings>(*hosts.connect(host), AskHoldings{});
    std::ranges::move(held.objects, std::back_inserter(all));
  }
  return all;
}

// A host that settles a run, or keeps a revision, first gets all that it is made of. Returns the trouble.
std::vector<std::string> take_over(const HostDirectory& directory, const std::vector<size_t>& heirs,
                                   const std::vector<ObjectInfo>& leaving) {
  std::set<std::pair<ObjectKey, uint64_t>> staying;
  for (const ObjectInfo& info : objects_on(directory, heirs)) staying.emplace(info.key, info.bytes);
  std::set<std::string> runs;
  for (const ObjectInfo& info : leaving) {
    if (!staying.contains({info.key, info.bytes})) runs.insert(info.key.run);
  }
  ClusterResults results(directory, heirs);
  std::vector<std::string> trouble;
  for (const std::string& run : runs) {
    try {
      const Listing settled = results.settle(run, false);
      for (const Revision& revision : settled.runs.at(0).revisions) results.keep_revision(run, revision.id);
    } catch (const InputError&) {
      continue;  // It has been removed.
    } catch (const std::runtime_error& error) {
      trouble.push_back(fmt::format("run {} could not be taken over: {}", run, error.what()));
    }
  }
  return trouble;
}

// Returns the trouble, or an empty text.
std::string stop_dropped(const HostDirectory& dropped, size_t host) try {
  const std::string& name = dropped.cluster().hosts[host].name;
  const std::unique_ptr<ControlChannel> channel = dropped.connect(host);
  if (!dropped.ask_patiently<Setup>(*channel, AskSetup{}).is_by_cluster_up)
    return name + " was not started by `cluster up`; stop it";
  channel->ask<Done>(AskShutDown{}, HostDirectory::kAnswerWithin);
  if (!poll_until(std::chrono::seconds{30}, [&] { return !dropped.ask(host).status; }))
    return name + " did not stop";
  remark("skein: {} is no longer in the cluster file, and has been stopped\n", name);
  return {};
} catch (const NobodyListens&) {
  return {};  // Another command has stopped it.
}

std::vector<std::string> retire(const HostDirectory& directory, const Parting& parting) try {
  const HostDirectory dropped{parting.dropped};
  HostHold here(directory, {.bars_runs = true}), there(dropped, {.bars_runs = true});
  here.wait_for_every_host();
  there.wait_for_every_host();
  if (is_in_use(directory) || is_in_use(dropped))
    return {"the cluster is in use; repeat this command once its run has ended"};

  std::vector<ObjectInfo> leaving;
  for (size_t host = 0; host < dropped.size(); ++host)
    std::ranges::move(objects_on(dropped, {host}), std::back_inserter(leaving));
  std::vector<std::string> trouble = take_over(directory, parting.heirs, leaving);
  if (!trouble.empty()) return trouble;
  trouble = in_parallel(dropped.size(), [&](size_t host) { return stop_dropped(dropped, host); });
  std::erase(trouble, "");
  return trouble;
} catch (const std::runtime_error& error) {
  return {error.what()};
}

}  // namespace

// Left running, such a host would still count on what is saved being on two of its file's, and would give an
// earlier run as the last. Nor would `cluster down` ever stop it.
std::vector<std::string> retire_dropped_hosts(const HostDirectory& directory) {
  const Parting parting = parting_of(directory);
  if (parting.dropped.hosts.empty()) return {};
  std::vector<std::string> trouble = retire(directory, parting);
  if (!trouble.empty()) {
    trouble.push_back(
        fmt::format("the hosts keep their former cluster file for now, since this one lacks {}, which must "
                    "first hand over "
                    "and stop",
                    fmt::join(setup_of(parting.dropped).names, ", ")));
  }
  return trouble;
}

}  // namespace skein
