#include "tools/client/cluster_down.hh"

#include <fmt/format.h>

#include <csignal>
#include <future>
#include <map>
#include <set>

#include "cluster/archive/revisions.hh"
#include "cluster/host/whereabouts.hh"
#include "tools/client/census.hh"
#include "tools/client/client.hh"
#include "tools/client/cluster_control.hh"
#include "tools/client/host_hold.hh"
#include "tools/client/host_process.hh"
#include "tools/client/in_parallel.hh"
#include "tools/client/other_version.hh"
#include "tools/client/places.hh"
#include "tools/client/store_audit.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

// Once no run is under way or awaited, returns those that were, and each host's last. True marks the former.
std::map<std::string, bool> end_runs(const HostDirectory& directory, bool is_first_look) {
  std::map<std::string, bool> ended;
  for (;; is_first_look = false, std::this_thread::sleep_for(100ms)) {
    std::set<std::string> under_way, awaited;
    for (const Reply& reply : directory.call_roll()) {
      if (!reply.status) continue;
      if (!reply.status->is_idle()) under_way.insert(reply.status->run);
      if (!reply.status->word_on.empty()) ended.emplace(reply.status->word_on, false);
      awaited.insert(reply.status->awaited.begin(), reply.status->awaited.end());
    }
    // Runs are barred. A client that turns up later is being refused, and there may be no end of those.
    std::erase_if(awaited, [&](const std::string& run) { return !is_first_look && !ended.contains(run); });
    if (under_way.empty() && awaited.empty()) return ended;
    for (const std::string& run : under_way) ask_to_stop(directory, run);
    under_way.merge(awaited);
    for (const std::string& run : under_way) ended[run] = true;
  }
}

// A stalled host on this machine is going to be killed. Only its disk can tell whether that ends a run.
std::set<std::string> runs_of_stalled_hosts(const HostDirectory& directory) {
  const std::vector<std::string> runs = in_parallel(directory.size(), [&](size_t position) -> std::string {
    const HostSpec& host = directory.cluster().hosts[position];
    if (!host.is_loopback()) return {};
    const Reply reply = directory.ask(position);
    if (!reply.is_unseen() || reply.refused || !why_unfit(directory, position).empty()) return {};
    const std::string run = peek_at_last_attended(host.data / "store");
    const auto is_result = [](const ObjectInfo& object) { return is_revision_name(object.key.name); };
    return run.empty() || std::ranges::any_of(peek_at_run(host.data / "store", run), is_result) ? "" : run;
  });
  std::set<std::string> found(runs.begin(), runs.end());
  found.erase("");
  return found;
}

// Hosts remember only their last run. An earlier one may be waiting for a host that is away, or for room.
std::set<std::string> runs_that_wait(const Listing& listing) {
  std::set<std::string> waiting;
  for (const StoredRun& stored : listing.runs) {
    const bool lacks_result = (stored.standing == Standing::kDraft && stored.has_records) ||
                              (stored.standing == Standing::kUnknown && stored.revisions.empty());
    if (lacks_result || (stored.standing == Standing::kFixed && !stored.saved)) waiting.insert(stored.run);
  }
  return waiting;
}

// If no host answers, each is dealt with by itself.
Listing list_stored_runs(const HostDirectory& directory, std::vector<std::string>& trouble) try {
  return Client(directory.cluster()).results().list({});
} catch (const std::runtime_error& error) {
  if (std::ranges::any_of(directory.survey(), [](const Reply& reply) { return reply.status.has_value(); }))
    trouble.push_back(fmt::format("cannot tell whether every run is saved: {}", error.what()));
  return {};
}

// The hosts of the file, and those that it has had which may still be running. One that has only moved takes
// its namesake's position.
Cluster all_that_may_run(Cluster cluster, const HostCensus& census) {
  const std::vector<HostSpec> present = cluster.hosts;
  for (const FormerHost& former : census.former()) {
    const size_t namesake = std::ranges::find(present, former.spec.name, &HostSpec::name) - present.begin();
    const bool was_named =
        namesake < present.size() || std::ranges::any_of(census.known().hosts, [&](const KnownHost& each) {
          return each.spec.is_at(former.spec);
        });
    const bool may_run =
        former.reply.refused
            ? is_of_other_version(former.reply.trouble)
            : former.reply.status || (former.reply.is_unseen() && former.state == KnownHost::State::kMet);
    if (!was_named || !may_run || former.has_moved_on) continue;
    const bool has_moved = former.setup && namesake < present.size() && !census.setup(namesake) &&
                           cluster.hosts[namesake].is_at(present[namesake]);
    (has_moved ? cluster.hosts[namesake] : cluster.hosts.emplace_back()) = former.spec;
  }
  return cluster;
}

// With the wrong keys, nothing can be done at all.
void require_access(const std::vector<Reply>& replies) {
  const auto shuts_out = [](const Reply& reply) {
    return reply.refused && !is_of_other_version(reply.trouble);
  };
  if (std::ranges::all_of(replies, shuts_out)) throw Refused(replies.front().trouble);
}

// Gives the trouble, or nothing. The run's client may have died, or left.
std::string save_run(const HostDirectory& directory, const std::string& run, bool has_just_ended) {
  try {
    if (Client(directory.cluster()).settle(run).saved) return {};
    // An earlier result may have its other copies on hosts that are off.
    const auto is_off = [](const Reply& reply) { return !reply.status; };
    if (!has_just_ended && std::ranges::any_of(directory.survey(), is_off)) return {};
    return fmt::format("run {} is not saved: it has too few copies", run);
  } catch (const InputError&) {  // It was refused, or was a replay.
    return {};
  } catch (const std::runtime_error& error) {
    // Another `cluster down` has stopped the hosts meanwhile, and has named what they could not save.
    if (std::ranges::all_of(directory.survey(), &Reply::is_off) && !has_just_ended) return {};
    return fmt::format("run {} is not saved: {}", run, error.what());
  }
}

// Hosts wait a while before they conclude a run that its client has deserted, or copy what is short of
// copies.
void finish_repairs(const HostDirectory& directory) {
  in_parallel(directory.size(), [&](size_t host) {
    try {
      learn_setup(directory, host);
      directory.ask_patiently<Done>(*directory.connect(host), AskRepair{});
      return true;
    } catch (const std::runtime_error&) {
      return false;
    }
  });
}

enum class Answer : uint8_t { kAgreed, kNobodyListens, kSilence };

// Only a process that is known to be this very host, and that has stalled, is killed.
std::string see_off_here(const Cluster& cluster, const HostSpec& host, Answer answer) {
  const auto has_gone = [&] {
    try {
      return !data_folder_owner(host.data);
    } catch (const std::system_error&) {
      if (answer != Answer::kAgreed) throw;
      return true;  // Its disk has failed, so its silence must do.
    }
  };
  if (!poll_until(answer == Answer::kAgreed ? 30s : answer == Answer::kSilence ? 1s : 2s, has_gone)) {
    const pid_t owner = living_owner(host.data).value_or(0);
    if (answer != Answer::kNobodyListens && owner > 0 && is_process_of(owner, cluster, host)) {
      ::kill(owner, SIGKILL);
      if (!poll_until(10s, has_gone)) return host.name + " did not stop";
    } else if (!has_gone()) {
      return fmt::format(
          "{} is left running: process {} has its data folder, but does not answer at port {}; give the "
          "cluster file that it was started with",
          host.name, owner, host.port);
    }
  }
  remove_pid_file(host);
  return {};
}

}  // namespace

Setup learn_setup(const HostDirectory& directory, size_t position) {
  auto setup = directory.ask_patiently<Setup>(*directory.connect(position), AskSetup{});
  const HostSpec& host = directory.cluster().hosts[position];
  // Over ssh the folder depends on the user. Here it is beside the file, and goes wherever that is copied.
  note_whereabouts(directory.cluster(), host.name,
                   setup.is_by_cluster_up && host.is_loopback() ? "" : setup.data);
  const bool is_by_default =
      host.is_loopback() && setup.data == directory.cluster().file.parent_path() / host.name;
  remember_place(directory.cluster(), host, is_by_default ? "" : setup.data);
  return setup;
}

std::string why_unfit(const HostDirectory& directory, size_t position) {
  try {
    directory.connect(position)->ask<Setup>(AskSetup{}, HostDirectory::kAnswerWithin);
  } catch (const Unfit& error) {
    return error.what();
  } catch (const std::runtime_error&) {
    return {};
  }
  return {};
}

std::string end_host(const HostDirectory& directory, size_t position) try {
  const HostSpec& host = directory.cluster().hosts[position];
  const std::string unfit = why_unfit(directory, position);
  Answer answer = Answer::kAgreed;
  try {
    directory.connect(position)->ask<Done>(AskShutDown{}, HostDirectory::kAnswerWithin);
  } catch (const Refused& refusal) {
    if (!is_of_other_version(refusal.what())) throw;
    std::string trouble = ask_other_version_to_end(directory.cluster(), host, refusal.what());
    if (!trouble.empty()) return trouble;
  } catch (const HostDeclined& why) {
    return fmt::format("{} is left running: {}", host.name, why.what());
  } catch (const NobodyListens&) {
    answer = Answer::kNobodyListens;
  } catch (const WireError& error) {
    if (!host.is_loopback()) return fmt::format("{} may still be running: {}", host.name, error.what());
    answer = Answer::kSilence;
  }
  const auto is_silent = [&] {
    const Reply reply = directory.ask(position);
    return !reply.status && !reply.refused;
  };
  // Its process cannot end before its disk answers, and a look at its data folder would not return.
  if (!unfit.empty()) return fmt::format("{} may still be running: {}", host.name, unfit);
  if (answer == Answer::kAgreed && !poll_until(30s, is_silent)) return host.name + " did not stop";
  return host.is_loopback() ? see_off_here(directory.cluster(), host, answer) : "";
} catch (const std::runtime_error& error) {
  return fmt::format("{} may still be running: {}", directory.cluster().hosts[position].name, error.what());
}

std::vector<std::string> bring_down(const HostDirectory& present) {
  auto roll = std::async(std::launch::async, [&] { return present.call_roll(); });
  const HostCensus census(present);
  roll.wait();
  const HostDirectory directory(all_that_may_run(present.cluster(), census));
  roll = std::async(std::launch::async, [&] { return directory.call_roll(); });
  HostHold no_new_runs(directory, {.bars_runs = true});
  require_access(roll.get());
  no_new_runs.wait_for_every_host();
  std::vector<std::string> trouble;
  std::map<std::string, bool> ended;
  // A host that was out of reach may come back meanwhile, with a run.
  for (bool is_first = true;; is_first = false) {
    std::map<std::string, bool> more = end_runs(directory, is_first);
    std::erase_if(more, [&](const auto& each) { return !ended.insert(each).second; });
    if (more.empty() && !is_first) break;
    for (const auto& [run, has_just_ended] : more)
      trouble.push_back(save_run(directory, run, has_just_ended));
    finish_repairs(directory);
  }
  const Listing listing = list_stored_runs(directory, trouble);
  KnownHosts known = census.with_those_met();
  known.saved_runs.merge(saved_runs_in(listing));
  // Hosts that have yet to hand over go by another file, so the others do not list their runs.
  std::vector<FormerHost> leaving = census.leaving();
  std::erase_if(leaving, std::mem_fn(&FormerHost::has_moved_on));
  if (!leaving.empty())
    known.saved_runs.merge(
        saved_runs_in(list_stored_runs(directory_of(present.cluster(), leaving), trouble)));
  for (const std::string& run : listing.removed) known.saved_runs.erase(run);
  write_known_hosts(present.cluster(), known);
  std::set<std::string> unsettled = runs_that_wait(listing);
  unsettled.merge(runs_of_stalled_hosts(directory));
  for (const std::string& run : unsettled) {
    if (!ended.contains(run)) trouble.push_back(save_run(directory, run, false));
  }
  for (std::string& line :
       in_parallel(directory.size(), [&](size_t host) { return end_host(directory, host); }))
    trouble.push_back(std::move(line));
  std::erase(trouble, "");
  return trouble;
}

}  // namespace skein
