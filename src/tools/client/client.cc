#include "tools/client/client.hh"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/remark.hh"
#include "cluster/archive/app_folder.hh"
#include "results/report/report.hh"
#include "tools/client/follow.hh"
#include "tools/client/known_hosts.hh"
#include "tools/client/private_cluster.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

bool contains(const std::vector<std::string>& runs, const std::string& run) {
  return std::find(runs.begin(), runs.end(), run) != runs.end();
}

StoredRun only_run_of(Listing listing) {
  for (const std::string& note : notes_of(listing)) remark("skein: {}\n", note);
  return std::move(listing.runs.front());
}

// Such a host still counts on every saved run being on two hosts of its file.
void refuse_last_of_dropped_hosts(const HostDirectory& directory, const std::vector<Reply>& replies) {
  if (std::ranges::all_of(replies, [](const Reply& reply) { return reply.status.has_value(); })) return;
  for (size_t host = 0; host < replies.size(); ++host) {
    const HostSpec& spec = directory.cluster().hosts[host];
    if (!replies[host].status || !was_given_up(directory.cluster(), spec)) continue;
    throw NotSaved(
        fmt::format("cannot tell which run is the last: the cluster has gone on without {}; use its present "
                    "file, or give the run's id",
                    spec.name));
  }
}

}  // namespace

Client::Client(const fs::path& cluster_file) {
  if (!cluster_file.empty()) directory_.emplace(load_cluster(cluster_file));
}

std::optional<Watcher> Client::watch(const std::string& run) const {
  if (directory_) return Watcher(*directory_, run);
  const std::vector<std::string> runs = private_runs();
  if (run.empty()) refuse_several(runs);
  if (run.empty() ? runs.empty() : !contains(runs, run)) return std::nullopt;
  const std::string& chosen = run.empty() ? runs.front() : run;
  if (is_in_other_network(chosen)) {
    throw Unreachable(fmt::format(
        "run {} is under way, but cannot be reached from an endpoint or another network namespace", chosen));
  }
  try {
    return Watcher(HostDirectory(private_cluster_of(chosen)), chosen);
  } catch (const InputError&) {
    if (contains(private_runs(), chosen)) throw;
    return std::nullopt;
  }
}

const std::vector<Reply>& Client::replies() {
  if (replies_.empty()) replies_ = directory_.value().call_roll();
  return replies_;
}

std::vector<Status> Client::running() {
  std::map<std::string, Status> runs;
  const auto note = [&](const std::vector<Reply>& replies) {
    for (const Reply& reply : replies) {
      if (!reply.status || reply.status->is_idle()) continue;
      if (Status& known = runs[reply.status->run]; !known.is_running()) known = *reply.status;
    }
  };
  if (directory_) note(replies());
  for (const std::string& run : directory_ ? std::vector<std::string>{} : private_runs()) {
    runs[run].run = run;
    if (is_in_other_network(run)) continue;
    if (const std::optional<Watcher> watcher = watch(run)) note(watcher->directory().survey());
  }
  std::vector<Status> statuses;
  statuses.reserve(runs.size());
  for (auto& [run, status] : runs) statuses.push_back(std::move(status));
  return statuses;
}

std::vector<std::string> Client::running_ids() {
  if (!directory_) return private_runs();
  std::vector<std::string> runs;
  for (const Status& status : running()) runs.push_back(status.run);
  return runs;
}

StoredEnd Client::end_of(const std::string& run) const {
  return directory_ ? stored_end_of(*directory_, run) : stored_end_of(local_store_folder(), run);
}

ClusterResults& Client::cluster_results() {
  try {
    if (!cluster_results_) cluster_results_.emplace(*directory_, replies());
    if (outage_) cluster_results_->bear(*outage_);
    return *cluster_results_;
  } catch (const Unreachable& error) {
    throw NotSaved(error.what());
  }
}

Results& Client::results() {
  if (directory_) return cluster_results();
  if (!archive_) {
    archive_.emplace(store_.emplace(local_store_folder()), ArchiveOptions{.running = private_runs});
    for (const std::string& unsaved : rescue_app_folders(*store_)) remark("skein: {}\n", unsaved);
  }
  return *archive_;
}

std::string Client::resolve(const std::string& run, bool to_remove) {
  if (run.empty()) throw InputError("a run's id cannot be empty; `skein runs` lists them");
  if (run != "last") return run;
  // The running ones are found before the store is opened, which seals the parts of hosts that have died.
  const std::vector<std::string> running = running_ids();
  if (directory_) refuse_last_of_dropped_hosts(*directory_, replies());
  return results().last(running, to_remove);
}

// The host that answers may not reach one that is in the run.
StoredRun Client::settle(const std::string& run, bool or_draft) {
  const std::string id = resolve(run, false);
  const bool has_host = contains(running_ids(), id);
  try {
    Listing listing = results().settle(id, or_draft);
    if (!has_host || listing.runs.front().standing != Standing::kDraft)
      return only_run_of(std::move(listing));
  } catch (const NotSaved&) {
    if (!has_host) throw;
  }
  refuse_unended(id);
}

StoredRun Client::adopt(const std::string& run) {
  const std::string id = resolve(run, false);
  StoredRun stored = contains(running_ids(), id) ? settle(id) : only_run_of(results().adopt(id));
  if (directory_ && stored.saved) note_saved_run(directory_->cluster(), id);
  return stored;
}

StoredRun Client::find(const std::string& run) {
  const std::string id = resolve(run, false);
  Listing listing = results().list_one(id);
  const bool is_plain = listing.sight.unreached == 0 && listing.runs.size() == 1 && listing.runs[0].saved &&
                        listing.runs[0].standing == Standing::kFixed;
  return is_plain ? std::move(listing.runs[0]) : settle(id);
}

void Client::keep_revision(StoredRun& run, const std::string& revision) {
  const StoredRun kept = only_run_of(results().keep_revision(run.run, revision));
  run.saved = kept.saved;
  run.copies = kept.copies;
  run.disks = kept.disks;
}

StoredRun Client::add_check(const std::string& run, const std::string& replay) {
  return only_run_of(results().add_check(run, replay));
}

// The side that is up may have confirmed events, which the result must have.
bool Client::is_better_left_a_draft(const Listing& draft) const {
  const StoredRun& run = draft.runs.front();
  if (run.standing != Standing::kDraft || draft.sight.unreachable.empty()) return false;
  const UnseenSide unseen =
      unseen_side_of(run.run, run.revisions.at(0).summary, directory_->cluster(), replies_);
  // One copy is never called saved, so a single host need not wait for hosts that are off.
  const auto has_answered = [](const Reply& reply) { return reply.status.has_value(); };
  if (!(std::ranges::count_if(replies_, has_answered) > 1 ? unseen.may_have_been_up : unseen.may_be_up))
    return false;
  remark(
      "skein: this is one side's account. The run may have gone on with {}, and gets its result once they "
      "answer\n",
      fmt::format("{}", fmt::join(draft.sight.unreachable, ", ")));
  return true;
}

void Client::wait_if_cut_off(const std::string& run) {
  while (outage_ && std::ranges::none_of(replies_, &Reply::has_spoken) && !outage_->wait().answering.empty())
    replies_ = directory_.value().call_roll(run);
}

bool Client::finds_again(const std::string& run) {
  replies_.clear();
  wait_if_cut_off(run);
  return std::ranges::any_of(std::exchange(replies_, {}), [&](const Reply& reply) {
    return reply.status && (reply.status->run == run || reply.status->word_on == run);
  });
}

// Hosts that this client cannot see may be in reach of one that it can, which then says that the run goes on.
StoredRun Client::conclude(const std::string& run, bool shows_progress) {
  if (!directory_) return only_run_of(results().conclude(run));
  if (replies_.empty()) replies_ = directory_->call_roll(run);
  for (std::vector<size_t> named;; std::this_thread::sleep_for(ClusterResults::kAskAgainAfter)) {
    cluster_results_.reset();
    wait_if_cut_off(run);
    if (Listing listing = cluster_results().draft_of_up_side(run); !listing.runs.empty()) {
      if (!is_better_left_a_draft(listing)) {
        StoredRun stored = only_run_of(cluster_results().commit(run, std::move(listing)));
        if (stored.saved) note_saved_run(directory_->cluster(), run);
        return stored;
      }
      cluster_results().leave_to_hosts(run);
      return only_run_of(std::move(listing));
    }
    const std::vector<size_t> unseen = unseen_among(replies_);
    if (std::exchange(named, unseen) != unseen && !unseen.empty())
      remark("skein: run {} goes on out of sight; waiting for {} to answer\n", run,
             directory_->names_of(unseen));
    std::optional<ProgressLine> progress;
    replies_ = follow_run(*directory_, run, shows_progress ? &progress.emplace() : nullptr);
  }
}

std::string Client::remove(const std::string& run) {
  std::string id = resolve(run, true);
  results().remove(id);
  if (store_) rescue_app_folders(*store_);  // Drops what the run's applications left unsaved.
  return id;
}

void Client::fetch(const StoredRun& run, const Revision& revision, const fs::path& folder,
                   const std::function<void()>& downloaded) {
  const auto merge = [&](const fs::path& draft) {
    const TemporaryFolder parts(folder);
    ResultSources sources;
    try {
      sources = gather(results(), run.run, revision, parts);
    } catch (const InputError& error) {
      throw RunRemoved(error.what());
    }
    downloaded();
    merge_result(sources, draft);
  };
  write_result_folder(folder, merge, add_report);
}

}  // namespace skein
