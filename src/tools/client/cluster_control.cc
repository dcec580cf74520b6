#include "tools/client/cluster_control.hh"

#include <future>
#include <numeric>
#include <thread>

#include "tools/client/in_parallel.hh"

namespace skein {

void stop_and_wait(Watcher& watcher) {
  while (const std::optional<Status> status = watcher.poll()) {
    const auto roll = std::async(std::launch::async, [&] { watcher.directory().call_roll(); });
    ask_to_stop(watcher.directory(), status->run);
    std::this_thread::sleep_for(std::chrono::milliseconds{100});
  }
}

// Hosts pass a stop on, but not across a partition.
void ask_to_stop(const HostDirectory& directory, const std::string& run) {
  std::vector<size_t> hosts(directory.size());
  std::iota(hosts.begin(), hosts.end(), 0);
  ask_to_stop(directory, run, hosts);
}

void ask_to_stop(const HostDirectory& directory, const std::string& run, const std::vector<size_t>& hosts) {
  in_parallel(hosts.size(), [&](size_t at) {
    try {
      directory.connect(hosts[at])->ask<Done>(AskStop{run}, HostDirectory::kAnswerWithin);
      return true;
    } catch (const WireError&) {
      return false;
    }
  });
}

}  // namespace skein
