#include "tools/client/cluster_up.hh"

#include <fmt/format.h>

#include <regex>
#include <thread>

#include "base/decimal.hh"
#include "base/remark.hh"
#include "base/text.hh"
#include "tools/client/cluster_results.hh"
#include "tools/client/dropped_hosts.hh"
#include "tools/client/host_start.hh"
#include "tools/client/in_parallel.hh"
#include "tools/client/store_audit.hh"

namespace skein {
namespace {

// Returns a line for each host whose step has failed. If any was refused, it prints the others and throws
// that.
std::vector<std::string> step_each_host(size_t hosts, const std::function<void(size_t)>& step) {
  std::vector<std::exception_ptr> refusals(hosts);
  std::vector<std::string> trouble = in_parallel(hosts, [&](size_t host) -> std::string {
    try {
      step(host);
      return {};
    } catch (const std::runtime_error& error) {
      if (dynamic_cast<const InputError*>(&error) != nullptr ||
          dynamic_cast<const Refused*>(&error) != nullptr ||
          dynamic_cast<const StartRefused*>(&error) != nullptr)
        refusals[host] = std::current_exception();
      return error.what();
    }
  });
  const auto refusal = std::ranges::find_if(refusals, [](const auto& each) { return each != nullptr; });
  if (refusal != refusals.end()) trouble[refusal - refusals.begin()].clear();
  std::erase(trouble, "");
  if (refusal == refusals.end()) return trouble;
  for (const std::string& line : trouble) remark("skein: {}\n", line);
  std::rethrow_exception(*refusal);
}

// Before anything is stopped, since the hosts that know of those that are leaving will be restarted.
void note_hosts(const Cluster& cluster, const HostCensus& census) {
  KnownHosts known = census.with_those_met();
  for (const HostSpec& host : cluster.hosts) known.at(host).spec = host;
  for (const FormerHost& host : census.leaving()) known.at(host.spec).state = KnownHost::State::kMet;
  write_known_hosts(cluster, known);
}

// A silent host may yet turn up, and must then be stopped.
void forget_former_hosts(const Cluster& cluster, const HostCensus& census, const Listing& listing) {
  KnownHosts known{.saved_runs = saved_runs_in(listing), .former_files = census.known().former_files};
  for (const HostSpec& host : cluster.hosts) known.hosts.push_back({host, KnownHost::State::kMet});
  for (const FormerHost& host : census.former()) {
    if (host.reply.is_unseen() && host.state != KnownHost::State::kNamed)
      known.hosts.push_back({host.spec, KnownHost::State::kGivenUp});
  }
  write_known_hosts(cluster, known);
  take_back_given_up(cluster);
}

// Hosts that have left the file while they were down may have had runs of which the others have only a piece,
// or nothing. So may disks that are not mounted.
std::vector<std::string> runs_left_behind(const Cluster& cluster, const HostCensus& census,
                                          const Listing& listing) {
  std::vector<std::string> away, missing(census.known().saved_runs.begin(), census.known().saved_runs.end());
  for (const FormerHost& host : census.former()) {
    if (!host.setup && host.state == KnownHost::State::kMet)
      away.push_back(fmt::format("{} ({} port {})", host.spec.name, host.spec.address, host.spec.port));
  }
  std::erase_if(missing, [&](const std::string& run) {
    const auto stored = std::ranges::find(listing.runs, run, &StoredRun::run);
    return (stored != listing.runs.end() && stored->standing != Standing::kDraft) ||
           std::ranges::count(listing.removed, run) > 0;
  });
  const std::string remedy = fmt::format(
      "{} did not hand over: bring the cluster up with its former file, and then again with this one",
      fmt::join(away, ", "));
  std::vector<std::string> trouble;
  if (!missing.empty()) {
    trouble.push_back(fmt::format("no host has the saved runs {}; to do without them, remove {}",
                                  first_few(missing), known_hosts_note(cluster).string()));
  }
  if (!away.empty() && !(missing.empty() && broken_results(listing).empty())) trouble.push_back(remedy);
  return trouble;
}

// A result may be just being saved, and hosts that repair at once may each have left a copy to another.
std::vector<std::string> results_short_of_copies(const HostDirectory& directory, const Listing& listing) {
  constexpr std::chrono::seconds kToSave{10}, kBetweenLooks{1};
  std::set<std::string> runs = runs_short_of_copies(listing);
  for (const Deadline deadline = after(kToSave); !runs.empty() && after(Nanos{0}) < deadline;) {
    std::this_thread::sleep_for(kBetweenLooks);
    trouble_from_each(directory, AskRepair{});
    std::erase_if(runs,
                  [still = runs_short_of_copies(ClusterResults(directory, directory.survey()).list({}))](
                      const std::string& run) { return !still.contains(run); });
  }
  if (runs.empty()) return {};
  return {"there are too few copies of the runs " + first_few(std::vector(runs.begin(), runs.end()))};
}

struct Followed {
  std::vector<std::string> trouble;
  bool is_handed_over = false;
  std::vector<std::unique_ptr<HostHold>> holds;  // So that no host restarts while it is being asked.
};

// No host is stopped for a restart while one that has left the file still has something to hand over.
Followed follow_the_file(const HostDirectory& directory, const HostCensus& census, const RemoteShell& shell) {
  std::vector<std::string> trouble = step_each_host(
      directory.size(), [&](size_t host) { stop_host_if_joining(directory, host, census, shell); });
  if (!trouble.empty()) return {trouble};
  trouble = step_each_host(directory.size(),
                           [&](size_t host) { start_host_if_off(directory, host, census, shell); });
  std::vector<FormerHost> leaving = census.leaving();
  // Some have only moved.
  std::erase_if(leaving, [&](const FormerHost& host) {
    return directory_of(directory.cluster(), {host}).ask(0).is_off;
  });
  if (!leaving.empty()) {
    if (trouble.empty()) trouble = retire_hosts(directory, leaving);
    if (!trouble.empty()) {
      trouble.push_back(fmt::format(
          "the hosts keep their former cluster file for now, since {} must first hand over and stop",
          fmt::join(host_names(directory_of(directory.cluster(), leaving).cluster().hosts), ", ")));
      return {trouble};
    }
  }
  std::vector<std::unique_ptr<HostHold>> holds(directory.size());
  const auto restart = [&](size_t host) {
    if (census.setup(host) || trouble.empty())
      holds[host] = restart_host_if_outdated(directory, host, census, shell);
  };
  std::ranges::move(step_each_host(directory.size(), restart), std::back_inserter(trouble));
  return {trouble, true, std::move(holds)};
}

}  // namespace

HostSpec parse_host(const std::string& text, size_t position) {
  static const std::regex kForm(R"((?:([^=]+)=)?(?:\[([^\]]+)\]|([^:=\[\]]+))(?::([0-9]{1,5}))?)");
  std::smatch found;
  const bool fits = text.size() < 1000 && std::regex_match(text, found, kForm);
  const unsigned long port = fits && found[4].matched ? std::stoul(found[4]) : kDefaultPort;
  if (!fits || port == 0 || port > UINT16_MAX) {
    throw InputError(
        fmt::format("\"{}\" is not a host; write ADDRESS, NAME=ADDRESS or NAME=ADDRESS:PORT", text));
  }
  const std::string name = found[1].matched ? found[1].str() : fmt::format("h{}", position);
  return {.name = name,
          .address = without_leading_zeros(found[2].str() + found[3].str()),
          .port = static_cast<uint16_t>(port),
          .data = name};
}

// Its `address` may be one that only other machines can reach.
std::vector<std::string> check_host_here(const Cluster& cluster, HostSpec host) {
  if (!host.is_loopback()) host.address = "127.0.0.1";
  if (!host.listen.empty()) host.address = host.listen;
  const HostDirectory directory({cluster.file, cluster.credentials, {host}}, host.name);
  return check_stores(directory, {.checks = true, .is_alone = true});
}

UpReport bring_up(const HostDirectory& directory, const RemoteShell& shell) {
  const Cluster& cluster = directory.cluster();
  const HostCensus census(directory);
  for (size_t host = 0; host < directory.size(); ++host) refuse_moved_data(cluster, host, census);
  for (const HostSpec& host : cluster.hosts) refuse_taken_port(host, census);
  note_hosts(cluster, census);
  Followed followed = follow_the_file(directory, census, shell);
  std::vector<std::string>& trouble = followed.trouble;
  const auto add = [&](std::vector<std::string> lines) {
    std::ranges::move(lines, std::back_inserter(trouble));
  };
  add(check_stores(directory, {.is_handed_over = followed.is_handed_over, .checks = true}));

  const std::vector<Reply> replies = directory.survey();
  try {
    const Listing listing = ClusterResults(directory, replies).list({});
    add(broken_results(listing));
    if (listing.sight.unreached == 0) add(runs_left_behind(cluster, census, listing));
    if (trouble.empty() && listing.sight.unreached != 0) add({silence_of(listing.sight.unreachable)});
    if (trouble.empty()) add(results_short_of_copies(directory, listing));
    if (trouble.empty()) forget_former_hosts(cluster, census, listing);
  } catch (const std::runtime_error& error) {
    if (trouble.empty()) add({fmt::format("cannot tell whether the results are whole: {}", error.what())});
  }
  const auto answers = [](const Reply& reply) { return reply.status.has_value(); };
  return {static_cast<size_t>(std::ranges::count_if(replies, answers)), std::move(trouble)};
}

}  // namespace skein
