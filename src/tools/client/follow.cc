#include "tools/client/follow.hh"

#include <algorithm>
#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/thread_failures.hh"
#include "tools/client/cluster_control.hh"
#include "tools/client/interrupts.hh"
#include "tools/client/watcher.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kPollInterval = 100ms;
// A cluster's hosts may be out of reach for a moment, and the run none the worse for it. This is on top of
// its host_timeout.
constexpr Nanos kOutOfReach = 3s;

// Whether a host that was up in that summary still has its process.
bool has_stalled_host(const Watcher& watcher, const std::string& summary) {
  if (summary.empty()) return std::ranges::any_of(watcher.replies(), &Reply::is_stalled);
  return std::ranges::any_of(nlohmann::json::parse(summary).at("hosts"), [&](const nlohmann::json& host) {
    const HostId position = watcher.directory().cluster().find(host.at("name").get<std::string>());
    return host.at("state") == "up" && watcher.replies()[index_of(position)].is_stalled;
  });
}

// While no host answers, `worth_waiting` is told whether the time for that is up.
std::vector<Reply> follow(const HostDirectory& directory, const std::string& run, ProgressLine* progress,
                          OnStall on_stall, const std::function<bool(bool)>& worth_waiting) {
  Watcher watcher(directory, run);
  std::future<void> stopping;
  std::vector<size_t> to_stop;
  std::string summary;
  bool has_told_of_stall = false;
  for (auto heard = std::chrono::steady_clock::now();; std::this_thread::sleep_for(kPollInterval)) {
    if (progress != nullptr && is_newly_interrupted())
      progress->say("stopping; interrupt again to leave now, and get the result later with `skein fetch`");
    try {
      if (was_interrupted()) watcher.ask_to_stop();
      // Any host may be cut off as it is asked, so all are asked until the run is over.
      if ((was_interrupted() || !to_stop.empty()) &&
          (!stopping.valid() || stopping.wait_for(0s) == std::future_status::ready)) {
        stopping = std::async(std::launch::async, [&, hosts = std::exchange(to_stop, {})] {
          was_interrupted() ? ask_to_stop(directory, run) : ask_to_stop(directory, run, hosts);
        });
      }
      const std::optional<Status> status = watcher.poll();
      if (!status) return watcher.replies();
      to_stop = hosts_to_stop(*status, watcher.passed_on(), directory.cluster());
      if (status->is_running()) summary = status->summary;
      if (progress != nullptr && status->is_running()) progress->show(status->summary);
      heard = std::chrono::steady_clock::now();
    } catch (const Unreachable&) {
      // Hosts that all stand still will go on with the run when they wake.
      if (on_stall == OnStall::kWait && has_stalled_host(watcher, summary)) {
        heard = std::chrono::steady_clock::now();
        if (progress != nullptr && !std::exchange(has_told_of_stall, true))
          progress->say("the hosts are there, but stand still; waiting for them");
      }
      if (!worth_waiting(std::chrono::steady_clock::now() - heard >= watcher.timeout().length + kOutOfReach))
        return watcher.replies();
    } catch (const std::system_error& error) {
      // The applications share this machine's limit, and will end.
      if (!is_lack_of_threads(error)) throw;
    }
  }
}

}  // namespace

std::vector<Reply> follow_run(const HostDirectory& cluster, const std::string& run, ProgressLine* progress,
                              OnStall on_stall) {
  return follow(cluster, run, progress, on_stall, [](bool is_time_up) { return !is_time_up; });
}

std::vector<Reply> follow_run(const PrivateCluster& hosts, const std::string& run, ProgressLine* progress) {
  return follow(hosts.directory(), run, progress, OnStall::kWait,
                [&](bool /*is_time_up*/) { return hosts.any_is_alive(); });
}

}  // namespace skein
