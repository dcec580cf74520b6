#include "tools/client/launch.hh"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>
#include <random>
#include <thread>
#include <utility>

#include "base/mapped_file.hh"
#include "base/process.hh"
#include "base/remark.hh"
#include "cluster/store/tls_network.hh"
#include "model/scenario/load.hh"
#include "tools/client/audition.hh"
#include "tools/client/cluster_control.hh"
#include "tools/client/cluster_results.hh"
#include "tools/client/in_parallel.hh"
#include "tools/client/interrupts.hh"
#include "tools/client/rooms.hh"
#include "tools/client/working_folder.hh"

namespace skein {
namespace {

constexpr Nanos kWakeWithin = std::chrono::milliseconds{500};

struct Reserved {
  std::vector<HostSpec> hosts;
  std::vector<std::unique_ptr<ControlChannel>> channels;
  std::vector<HostReserved> reports;
  uint64_t order = 0;
};

bool is_named(const HostSpec& host, const Scenario& scenario) {
  return std::ranges::count(scenario.endpoints, host.name, &Endpoint::host) > 0;
}

// A host that is catching up gets the time that it takes with little to repair. After that it is waited for
// only if the run cannot do without it. One that wants a gap gets only that time. No host is reserved
// meanwhile.
std::vector<Reply> call_roll_for_run(const HostDirectory& directory, const ScenarioBundle& bundle,
                                     const RunOptions& options) {
  const Deadline usual = after(2 * HostDirectory::kAnswerWithin);
  std::optional<Scenario> scenario;
  for (bool has_told = false;; std::this_thread::sleep_for(ClusterResults::kAskAgainAfter)) {
    std::vector<Reply> replies = directory.call_roll();
    const bool are_enough =
        std::cmp_greater_equal(std::ranges::count_if(replies, &Reply::is_ready), options.least_hosts);
    const bool is_overdue = std::chrono::steady_clock::now() > usual;
    // A sweep forms another group.
    const bool waits_for_any =
        options.on_stall == OnStall::kWait && (!is_overdue || !are_enough || options.keeps_hosts);
    std::vector<size_t> awaited;
    for (size_t host = 0; host < replies.size(); ++host) {
      if (replies[host].is_ready() && replies[host].wants_a_gap() && !is_overdue) awaited.push_back(host);
      if (!replies[host].is_catching_up()) continue;
      if (waits_for_any || is_named(directory.cluster().hosts[host],
                                    scenario ? *scenario : scenario.emplace(load_bundle(bundle))))
        awaited.push_back(host);
    }
    if (awaited.empty()) return replies;
    if (was_interrupted()) throw std::runtime_error("interrupted before the run started");
    if (is_overdue && !std::exchange(has_told, true))
      remark("skein: waiting for the repair of the store on {}\n", directory.names_of(awaited));
  }
}

std::vector<HostSpec> ready_hosts(const HostDirectory& directory, const ScenarioBundle& bundle,
                                  const RunOptions& options) {
  const std::vector<Reply> replies = call_roll_for_run(directory, bundle, options);
  directory.require_answer(replies);
  std::vector<HostSpec> hosts;
  std::vector<std::string> absences;
  for (size_t host = 0; host < replies.size(); ++host) {
    const Reply& reply = replies[host];
    if (reply.refused) throw Refused(reply.trouble);
    const HostSpec& spec = directory.cluster().hosts[host];
    if (reply.is_ready() && reply.status->is_idle() && reply.counts_too_few(replies.size())) {
      absences.push_back(spec.name +
                         ": its cluster file has too few hosts; give it this one, and restart it");
    } else if (reply.is_ready()) {
      hosts.push_back(spec);
    } else {
      absences.push_back(
          fmt::format("{}: {}", spec.name, reply.status ? "it is repairing its store" : reply.trouble));
    }
  }
  if (hosts.size() < options.least_hosts)
    throw TooFewHosts(fmt::format("too few hosts are up for a run ({})", fmt::join(absences, "; ")));
  for (const std::string& absence : absences) remark("skein: running without {}\n", absence);
  return hosts;
}

// Whether none of these hosts answers, and some only stand still. The set-up waits for that, as a run does.
bool all_stand_still(const HostDirectory& directory, const std::vector<HostSpec>& hosts) {
  const std::vector<Reply> replies = in_parallel(hosts.size(), [&](size_t host) {
    return directory.ask(index_of(directory.cluster().find(hosts[host].name)));
  });
  return std::ranges::any_of(replies, &Reply::is_stalled) &&
         std::ranges::none_of(replies, [](const Reply& reply) { return reply.status.has_value(); });
}

// A host that is silent while others of `hosts` are not has `patience`.
ControlMessage await_answer(const HostDirectory& directory, ControlChannel& host,
                            const std::vector<HostSpec>& hosts, OnStall on_stall, Nanos patience) {
  return directory.receive_while(host, [&](const Reply& reply, Nanos silence) {
    if (reply.is_unseen() && silence < patience) return true;
    if (!reply.is_stalled || on_stall != OnStall::kWait) return false;
    // It may have woken with the others.
    return all_stand_still(directory, hosts) ||
           directory.ask(index_of(directory.cluster().find(host.peer())), kWakeWithin).status.has_value();
  });
}

Lineup lineup_for(const HostDirectory& directory, const ScenarioBundle& bundle, const RunOptions& options) {
  constexpr Nanos kRehearsal = std::chrono::seconds{1};
  std::vector<HostSpec> hosts = ready_hosts(directory, bundle, options);
  if (options.offline || share_one_machine(hosts)) return {std::move(hosts)};
  try {
    Lineup lineup = audition(directory, hosts, bundle, options, kRehearsal);
    for (const std::string& note : lineup.notes) remark("skein: {}\n", note);
    return lineup;
  } catch (const InputError&) {
    return {std::move(hosts)};  // They will refuse the run likewise.
  } catch (const std::runtime_error& error) {
    remark("skein: the hosts' rehearsal failed: {}\n", error.what());
    while (options.on_stall == OnStall::kWait && !was_interrupted() && all_stand_still(directory, hosts))
      std::this_thread::sleep_for(kWakeWithin);
    return {ready_hosts(directory, bundle, options)};
  }
}

// In the file's order, so that of two clients one gets every host.
Reserved reserve_hosts(const HostDirectory& directory, const std::vector<HostSpec>& hosts,
                       const std::string& run, OnStall on_stall) {
  Reserved reserved;
  for (const HostSpec& spec : hosts) {
    reserved.channels.push_back(directory.connect(index_of(directory.cluster().find(spec.name))));
    auto answer = std::async(std::launch::async, [&] {
      ControlChannel& host = *reserved.channels.back();
      host.send(Reserve{run});
      return ControlChannel::expect<HostReserved>(await_answer(directory, host, hosts, on_stall, Nanos{0}));
    });
    for (bool has_told = false; answer.wait_for(std::chrono::seconds{2}) == std::future_status::timeout;) {
      if (!std::exchange(has_told, true)) remark("skein: waiting for {}, which is ending a run\n", spec.name);
      for (size_t earlier = 0; earlier < reserved.hosts.size(); ++earlier)
        reserved.channels[earlier]->send(Done{});
    }
    reserved.order = std::max(reserved.order, reserved.reports.emplace_back(answer.get()).least_order);
    reserved.hosts.push_back(spec);
  }
  return reserved;
}

// A piece to each host in turn, so that none waits long for its next message.
void send_to_all(const Reserved& reserved, const std::filesystem::path& path) {
  constexpr size_t kPieceBytes = 256 << 10;
  const MappedFile file(path);
  for (size_t at = 0; at < file.bytes().size(); at += kPieceBytes) {
    const Piece piece{.bytes = std::string(file.bytes().substr(at, kPieceBytes))};
    for (const auto& host : reserved.channels) host->send(piece);
  }
}

struct NoStart {
  Failure failure;
  bool is_certain = false;  // The host said so. One that fell silent may have started.
};

// Nothing if the host has started.
// Of several hosts, the others give up on one that stands still for `host_timeout`.
std::optional<NoStart> start_host(const HostDirectory& directory, ControlChannel& host, const RunPlan& plan,
                                  const std::vector<HostSpec>& hosts, OnStall on_stall) {
  try {
    host.send(plan);
    ControlChannel::expect<Done>(await_answer(directory, host, hosts, on_stall, plan.host_timeout));
    return std::nullopt;
  } catch (const std::exception& error) {
    Failure failure = failure_of(error);
    if (failure.kind != Failure::Kind::kInput)
      failure.message = fmt::format("{}: {}", host.peer(), failure.message);
    return NoStart{failure, dynamic_cast<const WireError*>(&error) == nullptr};
  }
}

// Some hosts may have stored the scenario of a run that was refused. If it cannot be removed now, it is
// listed as `not saved`, and never gets a result.
void remove_refused(const HostDirectory& directory, const HostSpec& first, const std::string& run) {
  try {
    ClusterResults(directory, std::vector<size_t>{index_of(directory.cluster().find(first.name))})
        .remove(run);
  } catch (const std::runtime_error& error) {
    spdlog::debug("run {} was not removed: {}", run, error.what());
  }
}

}  // namespace

void require_named_hosts(const Cluster& cluster, const std::vector<HostSpec>& present,
                         const ScenarioBundle& bundle) {
  if (present.size() == cluster.hosts.size()) return;
  const Scenario scenario = load_bundle(bundle);
  for (const Endpoint& endpoint : scenario.endpoints) {
    if (std::ranges::count(cluster.hosts, endpoint.host, &HostSpec::name) >
        std::ranges::count(present, endpoint.host, &HostSpec::name)) {
      throw Unreachable(
          fmt::format("endpoint \"{}\" needs {}, which does not answer; start it with `skein cluster up {}`",
                      endpoint.name, endpoint.host, cluster.file.string()));
    }
  }
}

std::string new_run_id() {
  const auto now = std::chrono::system_clock::now();
  // The first two digits of the suffix keep runs of one second in order.
  const auto fraction = now.time_since_epoch() % std::chrono::seconds{1} * 256 / std::chrono::seconds{1};
  std::random_device device;
  const uint64_t chance = std::uniform_int_distribution<uint64_t>(0, (uint64_t{1} << 48) - 1)(device);
  return fmt::format("{:%Y%m%d-%H%M%S}-{:02x}{:012x}", fmt::gmtime(std::chrono::system_clock::to_time_t(now)),
                     fraction, chance);
}

std::vector<RunPlan> split_cores(const std::vector<HostSpec>& hosts, const Cores& cores,
                                 const std::filesystem::path& cpu_folder) {
  // Hosts on this machine get whole physical cores. How another machine numbers its own is not known here.
  std::vector<unsigned> siblings_together;
  for (const Cores& siblings : physical_cores(cores, cpu_folder))
    siblings_together.insert(siblings_together.end(), siblings.begin(), siblings.end());
  std::vector<RunPlan> plans;
  for (auto host = hosts.begin(); host != hosts.end(); ++host) {
    const auto is_neighbour = [&](const HostSpec& other) {
      return other.address == host->address || (other.is_loopback() && host->is_loopback());
    };
    const ptrdiff_t rank = std::count_if(hosts.begin(), host, is_neighbour);
    const ptrdiff_t sharing = std::count_if(hosts.begin(), hosts.end(), is_neighbour);
    const ptrdiff_t count = std::ssize(cores);
    if (count < sharing) {
      plans.push_back({.cores = cores, .hosts_sharing_cores = static_cast<uint32_t>(sharing)});
    } else {
      const auto first = (host->is_loopback() ? siblings_together : cores).begin();
      plans.push_back({.cores = {first + count * rank / sharing, first + count * (rank + 1) / sharing}});
      std::ranges::sort(plans.back().cores);
    }
  }
  return plans;
}

void launch(const HostDirectory& directory, const std::string& run, const ScenarioBundle& bundle,
            const RunOptions& options) {
  const Lineup lineup = lineup_for(directory, bundle, options);
  const Reserved reserved = reserve_hosts(directory, lineup.hosts, run, options.on_stall);
  if (options.on_chosen) options.on_chosen({reserved.hosts, reserved.reports, lineup.forms});
  if (options.replay) send_to_all(reserved, options.replay->entries);
  const std::vector<RunPlan> shares = split_cores(reserved.hosts, options.cores);
  ScenarioBundle stored = bundle;
  if (!options.working_folder.empty()) stored[kWorkingFolderFile] = options.working_folder.string() + '\n';
  RunPlan common{.run = run,
                 .bundle = encode_bundle(stored),
                 .offline = options.offline,
                 .emulator_cores = options.cores,
                 .workers = options.workers,
                 .working_folder = options.working_folder,
                 .elapsed = std::chrono::steady_clock::now() - options.asked,
                 .replay = options.replay,
                 .order = reserved.order,
                 .own_scratch = options.own_scratch,
                 .host_timeout = host_timeout_of(bundle),
                 .forms = lineup.forms,
                 .no_moves = options.no_moves};
  for (const HostSpec& host : reserved.hosts) {
    common.hosts.push_back(host.name);
    common.places += text_of({place_of(host)});
  }

  const auto start = [&](size_t host) {
    RunPlan plan = common;
    plan.cores = shares[host].cores;
    plan.hosts_sharing_cores = shares[host].hosts_sharing_cores;
    // This user's environment may hold secrets, and means little on another machine.
    if (reserved.hosts[host].is_loopback()) plan.environment = own_environment();
    return start_host(directory, *reserved.channels[host], plan, reserved.hosts, options.on_stall);
  };
  auto starts = std::async(std::launch::async, [&] { return in_parallel(reserved.hosts.size(), start); });
  // Hosts that wait for the wall clock start at once if they are to stop.
  for (int asked = 0; starts.wait_for(std::chrono::milliseconds{500}) == std::future_status::timeout;) {
    if (!was_interrupted()) continue;
    ask_to_stop(directory, run);
    // A sweep has no use for a stopped run, and hosts that cannot reach each other are slow to say so.
    if (++asked < 4 || options.on_stall == OnStall::kWait) continue;
    for (const auto& host : reserved.channels) host->shut_down();
  }
  const std::vector<std::optional<NoStart>> failures = starts.get();
  if (std::find(failures.begin(), failures.end(), std::nullopt) != failures.end()) return;
  // No host starts before the first does.
  if (failures.front()->is_certain) remove_refused(directory, reserved.hosts.front(), run);
  const auto most_telling =
      std::ranges::min_element(failures, {}, [](const auto& each) { return each->failure.kind; });
  if (std::ranges::none_of(failures, [](const auto& each) { return each->is_certain; }))
    throw StartUnknown((*most_telling)->failure.message);
  if (!(*most_telling)->is_certain) throw WireError((*most_telling)->failure.message);
  if ((*most_telling)->failure.kind == Failure::Kind::kInput)
    require_named_hosts(directory.cluster(), reserved.hosts, bundle);
  throw_failure((*most_telling)->failure);
}

}  // namespace skein
