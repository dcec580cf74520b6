#include "tools/cli/host_rooms.hh"

#include <fmt/format.h>

#include "base/errors.hh"
#include "base/remark.hh"
#include "cluster/capacity/host_count.hh"
#include "cluster/capacity/preview.hh"

namespace skein {
namespace {

// Too small to trouble any machine, however long its paths.
bool is_slight(const Scenario& scenario) {
  constexpr double kFewPackets = 1e5, kFewTerminals = 1e5;
  if (std::ranges::any_of(scenario.traffic, [](const Traffic& one) { return one.users.has_value(); }))
    return false;
  double packets_per_s = 0, terminals = 0;
  for (const Traffic& traffic : scenario.traffic)
    packets_per_s += traffic.rate_bps / 8 / mean_lump_bytes(scenario, traffic);
  for (const TerminalGroup& group : scenario.terminal_groups) terminals += group.count;
  const bool sky_is_slow = scenario.time.dilation <= to_seconds(scenario.handover.slot) &&
                           scenario.time.epoch >= std::chrono::milliseconds{50};
  return packets_per_s < kFewPackets && terminals < kFewTerminals && sky_is_slow;
}

}  // namespace

Cluster first_hosts_of(Cluster cluster, unsigned count) {
  if (count > cluster.hosts.size()) {
    throw InputError(
        fmt::format("{} has only {} hosts; lower --hosts", cluster.file.string(), cluster.hosts.size()));
  }
  if (count > 0) cluster.hosts.resize(count);
  return cluster;
}

std::vector<HostSpec> hosts_of(const std::filesystem::path& cluster_file, unsigned count) {
  if (!cluster_file.empty()) return first_hosts_of(load_cluster(cluster_file), count).hosts;
  std::vector<HostSpec> hosts;
  while (hosts.size() < std::max(count, 1U))
    hosts.push_back({.name = fmt::format("h{}", hosts.size()), .address = "127.0.0.1"});
  return hosts;
}

// Hosts on one machine only divide its cores. Unpaced, a heavy run gains from every machine.
std::optional<size_t> fewer_hosts(const Scenario& scenario, const std::vector<HostSpec>& hosts,
                                  const RunOptions& options, size_t most) {
  constexpr double kModelsError = 1.25;
  if (hosts.size() == 1 || names_a_host(scenario)) return std::nullopt;
  if (is_slight(scenario) || share_one_machine(hosts)) return 1;
  if (options.offline) return std::nullopt;
  return fewer_hosts_that_fit(scenario, std::min(hosts.size(), most + 1), kModelsError, [&](size_t count) {
    return rooms_of({hosts.begin(), hosts.begin() + static_cast<ptrdiff_t>(count)}, options);
  });
}

std::future<void> warn_if_unfit(Scenario scenario, const ChosenHosts& chosen, const RunOptions& options) {
  return std::async(std::launch::async, [=, scenario = std::move(scenario)] {
    // Only one host is tried, and meanwhile, so that neither preview lasts into the run.
    auto fewer =
        std::async(std::launch::async, [&] { return fewer_hosts(scenario, chosen.hosts, options, 1); });
    if (!is_slight(scenario)) {
      const Preview preview{scenario, rooms_for(scenario, chosen, options), kQuickSurvey};
      if (!preview.fit.fits()) {
        remark("skein: this scenario is unlikely to fit: {}. Trying anyway; {}\n",
               fmt::join(preview.fit.problems, "; "), preview.fit.remedy());
      }
    }
    if (const std::optional<size_t> count = fewer.get())
      remark("skein: {}\n", fewer_hosts_advice(*count, chosen.hosts.size()));
  });
}

}  // namespace skein
