#include "tools/client/rehearser.hh"

#include <spdlog/spdlog.h>

#include "model/scenario/load.hh"
#include "tools/client/in_parallel.hh"

namespace skein {

Rehearser::Rehearser(const HostDirectory& directory, const std::vector<HostSpec>& hosts,
                     const ScenarioBundle& bundle, const RunOptions& options, Nanos longest)
    : directory_(directory) {
  const std::vector<RunPlan> shares = split_cores(hosts, options.cores);
  RunPlan common{.run = new_run_id(),
                 .bundle = encode_bundle(bundle),
                 .offline = options.offline,
                 .workers = options.workers};
  for (const HostSpec& host : hosts) common.hosts.push_back(host.name);
  channels_ = in_parallel(hosts.size(), [&](size_t host) {
    AskRehearsal request{common, longest};
    request.plan.cores = shares[host].cores;
    request.plan.hosts_sharing_cores = shares[host].hosts_sharing_cores;
    auto channel = directory.connect(index_of(directory.cluster().find(hosts[host].name)));
    directory.ask_patiently<Done>(*channel, request);
    return channel;
  });
}

// Hosts answer once they have put it away, so that what follows is not disturbed.
Rehearser::~Rehearser() {
  if (std::uncaught_exceptions() > 0) return;
  try {
    in_parallel(channels_.size(), [&](size_t host) {
      return directory_.ask_patiently<Done>(*channels_[host], EndRehearsal{});
    });
  } catch (const std::exception& error) {
    spdlog::debug("a rehearsal did not end well: {}", error.what());
  }
}

std::vector<Rehearsed> Rehearser::reports() {
  for (const auto& channel : channels_) channel->send(AskEffort{});
  std::vector<Rehearsed> all;
  for (const auto& channel : channels_)
    all.push_back(ControlChannel::expect<Rehearsed>(directory_.receive_while_alive(*channel)));
  return all;
}

}  // namespace skein
