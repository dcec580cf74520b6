#include "tools/cli/host_choice.hh"

#include "cluster/run/core_affinity.hh"
#include "tools/cli/host_rooms.hh"
#include "tools/cli/whole_number.hh"
#include "tools/client/follow.hh"

namespace skein {

void HostChoice::add_to(CLI::App& app) {
  app.add_option("--hosts", count, "Shard over this many hosts: started here, or the first of the cluster")
      ->type_name("N")
      ->transform(whole_number(1, kMaxHosts));
  CLI::Option* const file = add_cluster_option(app, cluster);
  app.add_option("--patience", patience_s, "Once the run has begun, wait this long if no host answers")
      ->type_name("SECONDS")
      ->check(CLI::Range(0.0, 1e6))
      ->capture_default_str()
      ->needs(file);
}

std::unique_ptr<HostHold> HostChoice::carry_out(Client& client, const std::string& run,
                                                const ScenarioBundle& bundle, const RunOptions& options,
                                                ProgressLine* progress, const Started& started) const {
  const auto see_through = [&](const auto& hosts, const HostDirectory& directory) {
    RunOptions chosen = options;
    chosen.keeps_hosts = count > 0;
    try {
      launch(directory, run, bundle, chosen);
    } catch (const StartUnknown&) {
      if (!client.finds_again(run)) throw;
    }
    const std::shared_ptr<void> kept = started ? started(directory) : nullptr;
    return follow_run(hosts, run, progress);
  };
  if (cluster.empty()) {
    const PrivateCluster hosts(run, std::max(count, 1U));
    const CoreAffinity affinity(options.cores);
    see_through(hosts, hosts.directory());
    return nullptr;
  }
  const HostDirectory directory(first_hosts_of(load_cluster(cluster), count));
  client.bear_outages(std::chrono::duration_cast<Nanos>(std::chrono::duration<double>(patience_s)));
  auto hold = std::make_unique<HostHold>(directory, Hold{.run = run});
  std::vector<Reply> replies = see_through(directory, directory);
  if (count == 0) client.assume(std::move(replies));
  return hold;
}

}  // namespace skein
