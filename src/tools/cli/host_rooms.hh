#pragma once

#include <filesystem>
#include <future>
#include <optional>

#include "tools/client/rooms.hh"

// Which hosts a command uses, and whether its scenario suits them.
namespace skein {

// With 0, all of them. Throws InputError if it has too few.
Cluster first_hosts_of(Cluster cluster, unsigned count);
// That many of the cluster's hosts, or without a file of this machine's. 0 means all of a cluster, or one
// here.
std::vector<HostSpec> hosts_of(const std::filesystem::path& cluster_file, unsigned count);

// A number of the first of `hosts`, up to `most`, that would carry the scenario better than all of them do.
std::optional<size_t> fewer_hosts(const Scenario& scenario, const std::vector<HostSpec>& hosts,
                                  const RunOptions& options, size_t most);

// Says on stderr if the scenario will not fit, or would do better on one host. It works while the hosts
// start, and takes less time than they do. It never fails: the hosts say what is wrong with a scenario.
[[nodiscard]] std::future<void> warn_if_unfit(Scenario scenario, const ChosenHosts& chosen,
                                              const RunOptions& options);

}  // namespace skein
