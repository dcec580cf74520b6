#include "tools/client/host_start.hh"

#include <fmt/format.h>

#include <algorithm>

#include "base/remark.hh"
#include "cluster/host/whereabouts.hh"
#include "tools/client/carry_over.hh"
#include "tools/client/cluster_down.hh"
#include "tools/client/host_process.hh"
#include "tools/client/other_version.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

const HostSpec& own_entry(const Setup& setup, const HostSpec& host) {
  const auto found = std::ranges::find(setup.hosts, host.name, &HostSpec::name);
  if (found == setup.hosts.end()) throw WireError(host.name + " is not in its own cluster file");
  return *found;
}

bool is_outdated(const Setup& theirs, const Cluster& cluster, const HostSpec& host,
                 const HostCensus& census) {
  const bool listens_so = own_entry(theirs, host).listen == host.listen;
  if (theirs.is_by_cluster_up)
    return !listens_so || !std::ranges::equal(theirs.hosts, cluster.hosts, &HostSpec::is_at);
  // A file that someone else has given it may rightly have other addresses, but none that this one has left.
  const auto is_left = [&](const HostSpec& spec) {
    return std::ranges::any_of(census.former(), [&](const FormerHost& former) {
      return former.spec.is_at(spec) && (former.setup || former.state != KnownHost::State::kNamed);
    });
  };
  return (!listens_so && !host.listen.empty()) || host_names(theirs.hosts) != host_names(cluster.hosts) ||
         std::ranges::any_of(theirs.hosts, is_left);
}

class HostInUse : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// `make_ready` throws if the host could not be started again.
void end_for_restart(const HostDirectory& directory, size_t position, const Setup& theirs,
                     const std::function<void()>& make_ready) {
  const auto because = [&](const std::string& why) {
    return fmt::format("{} goes by another cluster file, with the hosts {}; {}",
                       directory.cluster().hosts[position].name, fmt::join(host_names(theirs.hosts), ", "),
                       why);
  };
  const auto refuse = [&](const std::string& why) { throw std::runtime_error(because(why)); };
  if (!theirs.is_by_cluster_up) refuse("give it this one, and restart it");
  try {
    make_ready();
  } catch (const std::runtime_error& error) {
    refuse(fmt::format("it is left running: {}", error.what()));
  }
  const std::unique_ptr<ControlChannel> no_new_runs = directory.connect(position);
  no_new_runs->ask<Done>(Hold{.bars_runs = true});
  const std::optional<Status> status = directory.ask(position).status;
  if (!status || !status->is_idle() || !status->awaited.empty())
    throw HostInUse(because("repeat this command once its run has ended"));
  if (const std::string trouble = end_host(directory, position); !trouble.empty())
    throw std::runtime_error(trouble);
}

bool stop_if_outdated(const HostDirectory& directory, size_t position, const Setup& theirs,
                      const HostCensus& census, const RemoteShell& shell) {
  const Cluster& cluster = directory.cluster();
  const HostSpec& host = cluster.hosts[position];
  if (!is_outdated(theirs, cluster, host, census)) return false;
  end_for_restart(directory, position, theirs, [&] {
    if (!host.is_loopback()) send_cluster_file(cluster, host, shell);
  });
  return true;
}

bool start_process(const Cluster& cluster, size_t position, const HostCensus& census,
                   const RemoteShell& shell) {
  const HostSpec& host = cluster.hosts[position];
  const Arrival arrival{census.is_joining(position), !census.leaving().empty()};
  if (!host.is_loopback()) return start_host_there(cluster, host, shell, census.accounted(), arrival);
  refuse_twin(host, noted_whereabouts(cluster, host.name));
  return start_host_here(cluster, host, true, arrival);
}

// One that has just been stopped may keep its data folder for a while. If that is taken, `free_folder` is
// called once, and says whether it has stopped anything.
void start_and_wait(const HostDirectory& directory, size_t position, const HostCensus& census,
                    const RemoteShell& shell, const std::function<bool()>& free_folder) {
  const HostSpec& host = directory.cluster().hosts[position];
  Reply reply;
  for (int tries = 0; tries == 0 || (tries < 3 && reply.is_off); ++tries) {
    if (!start_process(directory.cluster(), position, census, shell) && tries == 0 && free_folder())
      start_process(directory.cluster(), position, census, shell);
    if (!poll_until(10s, [&] { return (reply = directory.ask(position)).status.has_value(); })) continue;
    learn_setup(directory, position);
    return;
  }
  throw std::runtime_error(fmt::format("{} is running, but does not answer: {}", host.name, reply.trouble));
}

}  // namespace

// On another machine, refuse_twin sees to a host that is down.
void refuse_moved_data(const Cluster& cluster, size_t position, const HostCensus& census) {
  const HostSpec& host = cluster.hosts[position];
  const std::optional<Setup>& setup = census.setup(position);
  std::vector<std::string> earlier;
  if (setup && setup->is_by_cluster_up) earlier.push_back(own_entry(*setup, host).data_in_file);
  for (const auto& [spec, state] : census.known().hosts) {
    if (spec.name == host.name && machine_of(spec) == machine_of(host)) earlier.push_back(spec.data_in_file);
  }
  for (const std::string& data : earlier) {
    const fs::path folder = cluster.file.parent_path() / data;
    if (folder.lexically_normal() == (host.data / "").lexically_normal()) continue;
    const bool is_still_there =
        setup ? own_entry(*setup, host).data_in_file == data
              : host.is_loopback() && fs::exists(folder / "store") && !fs::exists(host.data / "store");
    if (!is_still_there) continue;
    throw InputError(
        fmt::format("{} has its runs in {}, and its `data` is now {}. With the cluster down, move that "
                    "folder there, or make the folder `store` there to start it empty",
                    host.name, setup ? setup->data : folder.string(), host.data_in_file));
  }
}

void refuse_taken_port(const HostSpec& host, const HostCensus& census) {
  for (const FormerHost& former : census.former()) {
    if (!former.setup || former.spec.address != host.address || former.spec.port != host.port) continue;
    throw InputError(
        fmt::format("{} is to have port {}, at which {} is still running; give `skein cluster down` first",
                    host.name, host.port, former.spec.name));
  }
}

void stop_host_if_joining(const HostDirectory& directory, size_t position, const HostCensus& census,
                          const RemoteShell& shell) {
  const std::optional<Setup>& theirs = census.setup(position);
  if (!theirs || !census.is_joining(position)) return;
  const std::vector<HostSpec>& hosts = directory.cluster().hosts;
  for (const HostSpec& peer : theirs->hosts) {
    const auto is_ours = [&](const FormerHost& former) {
      return former.spec.name == peer.name && !former.has_moved_on;
    };
    if (std::ranges::count(hosts, peer.name, &HostSpec::name) > 0 ||
        std::ranges::any_of(census.former(), is_ours))
      continue;
    throw InputError(fmt::format("{} is still in a cluster with {}. First bring {} down, or up without {}",
                                 hosts[position].name, peer.name, theirs->file, hosts[position].name));
  }
  stop_if_outdated(directory, position, *theirs, census, shell);
}

void start_host_if_off(const HostDirectory& directory, size_t position, const HostCensus& census,
                       const RemoteShell& shell) {
  const Cluster& cluster = directory.cluster();
  const Reply reply = directory.ask(position);
  if (reply.status) return;
  if (reply.refused) {
    if (!is_of_other_version(reply.trouble)) throw Refused(reply.trouble);
    throw Refused(fmt::format("{}. `skein cluster down {}` stops hosts of any version", reply.trouble,
                              cluster.file.string()));
  }
  if (const std::string why = why_unfit(directory, position); !why.empty()) throw NotSaved(why);
  start_and_wait(directory, position, census, shell, [&] {
    const std::vector<FormerHost> leaving = census.leaving();
    const auto same =
        std::ranges::find_if(leaving, [&, &host = cluster.hosts[position]](const FormerHost& former) {
          return former.spec.name == host.name && former.spec.data_in_file == host.data_in_file &&
                 !former.has_moved_on;
        });
    if (same != leaving.end()) end_for_restart(directory_of(cluster, {*same}), 0, same->setup.value(), [] {});
    return same != leaving.end();
  });
}

std::unique_ptr<HostHold> restart_host_if_outdated(const HostDirectory& directory, size_t position,
                                                   const HostCensus& census, const RemoteShell& shell) {
  try {
    if (!stop_if_outdated(directory, position, learn_setup(directory, position), census, shell))
      return nullptr;
  } catch (const HostInUse& refusal) {
    const Cluster& cluster = directory.cluster();
    const HostSpec& host = cluster.hosts[position];
    auto hold =
        std::make_unique<HostHold>(HostDirectory({cluster.file, cluster.credentials, {host}}), Hold{});
    try {
      directory.connect(position)->ask<Done>(AskRestart{cluster.hosts});
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(
          fmt::format("{}. It cannot restart by itself: {}", refusal.what(), error.what()));
    }
    remark("skein: {} restarts with this cluster file once its run has ended\n", host.name);
    return hold;
  }
  if (!directory.ask(position).status)
    start_and_wait(directory, position, census, shell, [] { return false; });
  return nullptr;
}

}  // namespace skein
