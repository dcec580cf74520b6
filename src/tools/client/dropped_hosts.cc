#include "tools/client/dropped_hosts.hh"

#include <fmt/format.h>

#include <set>

#include "base/remark.hh"
#include "cluster/archive/revisions.hh"
#include "cluster/store/site.hh"
#include "cluster/store/store.hh"
#include "tools/client/cluster_down.hh"
#include "tools/client/cluster_results.hh"
#include "tools/client/host_hold.hh"
#include "tools/client/in_parallel.hh"
#include "tools/client/store_audit.hh"

namespace skein {
namespace {

bool is_in_use(const HostDirectory& hosts) {
  return std::ranges::any_of(hosts.survey(), [](const Reply& reply) {
    return reply.status && (!reply.status->is_idle() || !reply.status->awaited.empty());
  });
}

std::vector<Holdings> holdings_of(const HostDirectory& hosts) {
  return in_parallel(hosts.size(), [&](size_t host) {
    return hosts.ask_patiently<Holdings>(*hosts.connect(host), AskHoldings{});
  });
}

// It answers, but cannot list its store: that has gone, or its disk gives errors.
bool has_lost_its_store(const HostDirectory& host) try {
  holdings_of(host);
  return false;
} catch (const HostDeclined& error) {
  remark("skein: {} can hand nothing over: {}\n", host.cluster().hosts.front().name, error.what());
  return true;
}

std::vector<std::string> output_left_behind(const HostDirectory& staying, const HostDirectory& leaving,
                                            const std::vector<std::string>& not_passed_on) {
  std::set<ObjectKey> kept;
  for (const Holdings& held : holdings_of(staying)) {
    for (const ObjectInfo& object : held.objects) kept.insert({object.key.run, original_of(object.key.name)});
  }
  const auto is_settled = [&](const std::string& run) {
    const auto next = kept.lower_bound({run, std::string{kRevisionPrefix}});
    return kept.contains({run, kTombstone}) ||
           (next != kept.end() && next->run == run && is_revision_name(next->name));
  };
  std::vector<std::string> trouble;
  const std::vector<Holdings> theirs = holdings_of(leaving);
  for (size_t host = 0; host < theirs.size(); ++host) {
    for (const std::string& run : theirs[host].unsealed) {
      if (is_settled(run) || not_passed_on.empty()) continue;
      trouble.push_back(
          fmt::format("{0} cannot seal its records of run {1}, which has no result yet, or pass them on "
                      "({2}); make its disk "
                      "writable, or `skein rm {1}`",
                      leaving.cluster().hosts[host].name, run, not_passed_on.front()));
    }
    for (const ObjectKey& key : theirs[host].unsaved) {
      if (kept.contains(key) || kept.contains({key.run, kTombstone})) continue;
      trouble.push_back(
          fmt::format("only {0} has some output of run {1}, in its store's unsaved/; make room for that, or "
                      "`skein rm {1}`",
                      leaving.cluster().hosts[host].name, key.run));
    }
  }
  return trouble;
}

bool is_one_machine(const std::vector<HostSpec>& hosts) {
  return std::ranges::all_of(
      hosts, [&](const HostSpec& host) { return machine_of(host) == machine_of(hosts.front()); });
}

// Hosts that fail, as on a full disk, are done without if the others' copies count as saved.
std::vector<std::string> take_over(const HostDirectory& staying, std::vector<HostSpec> givers,
                                   bool with_removals, const std::vector<HostSpec>& lapsed) {
  const AskTakeOver request{staying.cluster().hosts, givers, with_removals, lapsed};
  const auto troubles = in_parallel(staying.size(), [&](size_t host) {
    const Cluster& all = staying.cluster();
    return trouble_from_each(HostDirectory(Cluster{all.file, all.credentials, {all.hosts[host]}}), request);
  });
  Cluster able{staying.cluster().file, staying.cluster().credentials};
  std::vector<std::string> trouble;
  for (size_t host = 0; host < staying.size(); ++host) {
    (troubles[host].empty() ? able.hosts : givers).push_back(staying.cluster().hosts[host]);
    trouble.insert(trouble.end(), troubles[host].begin(), troubles[host].end());
  }
  if (trouble.empty() || able.hosts.size() < kWantedCopies) return trouble;
  if (is_one_machine(able.hosts) && !is_one_machine(staying.cluster().hosts)) return trouble;
  return take_over(HostDirectory(std::move(able)), std::move(givers), with_removals, lapsed);
}

// This repair reads every object, so no damaged copy counts afterwards, and it stores what output it can. Its
// trouble says nothing yet, since the hosts go by different files.
std::vector<std::string> hand_over(const HostDirectory& staying, std::vector<FormerHost> former) {
  std::erase_if(former, [&](const FormerHost& host) {
    return has_lost_its_store(directory_of(staying.cluster(), {host}));
  });
  const HostDirectory leaving = directory_of(staying.cluster(), former);
  for (const HostDirectory* const hosts : {&leaving, &staying}) {
    std::vector<std::string> unchecked = check_stores(*hosts, {.checks = true}, Trouble::kFailuresOnly);
    if (!unchecked.empty()) return unchecked;
  }
  const std::vector<std::string> not_passed_on =
      trouble_from_each(leaving, AskPassOn{staying.cluster().hosts});
  std::vector<HostSpec> lapsed;
  for (const FormerHost& host : former) {
    if (host.has_moved_on || host.state == KnownHost::State::kGivenUp) lapsed.push_back(host.spec);
  }
  // What a host has removed since it moved on was removed from another cluster. And since one was given up, a
  // run that it has removed may have been restored.
  std::erase_if(former, [](const FormerHost& host) {
    return host.has_moved_on || host.state == KnownHost::State::kGivenUp;
  });
  std::vector<std::string> trouble;
  if (!former.empty())
    trouble = take_over(staying, directory_of(staying.cluster(), former).cluster().hosts, true, lapsed);
  if (trouble.empty() && !lapsed.empty())
    trouble = take_over(staying, leaving.cluster().hosts, false, lapsed);
  if (trouble.empty()) trouble = output_left_behind(staying, leaving, not_passed_on);
  if (trouble.empty()) trouble = broken_results(ClusterResults(staying, staying.survey()).list({}));
  return trouble;
}

}  // namespace

// Left running, such a host would still count on what is saved being on two of its file's, and would give an
// earlier run as the last.
std::vector<std::string> retire_hosts(const HostDirectory& directory,
                                      const std::vector<FormerHost>& leaving) try {
  const HostDirectory dropped = directory_of(directory.cluster(), leaving);
  HostHold here(directory, {.bars_runs = true}), there(dropped, {.bars_runs = true});
  here.wait_for_every_host();
  there.wait_for_every_host();
  if (is_in_use(directory) || is_in_use(dropped))
    return {"the cluster is in use; repeat this command once its run has ended"};

  std::vector<std::string> trouble = hand_over(directory, leaving);
  if (!trouble.empty()) return trouble;
  trouble = in_parallel(dropped.size(), [&](size_t host) -> std::string {
    if (leaving[host].has_moved_on) return {};
    // Without the note, its leftovers may only have to be removed again.
    trouble_from_each(directory_of(directory.cluster(), {leaving[host]}),
                      HandedOver{directory.cluster().hosts});
    std::string failure = end_host(dropped, host);
    const HostSpec& spec = leaving[host].spec;
    if (failure.empty())
      remark("skein: {} is no longer in the cluster file at {} port {}, and has been stopped there\n",
             spec.name, spec.address, spec.port);
    return failure;
  });
  std::erase(trouble, "");
  return trouble;
} catch (const std::runtime_error& error) {
  return {error.what()};
}

}  // namespace skein
