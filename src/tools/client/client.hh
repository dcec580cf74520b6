#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "cluster/archive/archive.hh"
#include "tools/client/cluster_results.hh"
#include "tools/client/result_folder.hh"
#include "tools/client/stored_end.hh"
#include "tools/client/watcher.hh"

namespace skein {

// A run was removed after it had been found.
class RunRemoved : public InputError {
 public:
  using InputError::InputError;
};

// A cluster, or this machine alone, as commands see it.
class Client {
 public:
  // An empty path means this machine.
  explicit Client(const std::filesystem::path& cluster_file);
  // Hosts are asked about results in this cluster's order.
  explicit Client(Cluster cluster) : directory_(std::move(cluster)) {}

  bool has_cluster() const { return directory_.has_value(); }

  // For a client that starts a run: conclude() and fetch() wait so long if no host of the cluster answers.
  void bear_outages(Nanos patience) { outage_ = std::make_shared<OutageWait>(directory_.value(), patience); }
  // After a start whose outcome is unknown: whether some host is in the run, or was.
  bool finds_again(const std::string& run);

  // For the run with this id, or with "" the only one. Nothing if this machine has no such run; a cluster
  // always has a watcher, whose poll() tells. Throws InputError if "" could mean several.
  std::optional<Watcher> watch(const std::string& run = {}) const;
  // The status of each run that is under way.
  std::vector<Status> running();
  StoredEnd end_of(const std::string& run) const;

  // The stored runs.
  Results& results();
  // Finds a run that has ended, by its id or as "last", and makes sure that it is saved. Trouble that does
  // not stop it goes to stderr. Throws InputError if there is no such run.
  // See Results::settle for `or_draft`.
  StoredRun settle(const std::string& run, bool or_draft = false);
  // The same, but a result that is saved, with every host in sight, is not read through.
  StoredRun find(const std::string& run);
  // As settle(), once, for a run that this process started. If that turns out to be going on, it is followed
  // again.
  StoredRun conclude(const std::string& run, bool shows_progress = false);
  // As settle(), but see Results::adopt.
  StoredRun adopt(const std::string& run);
  // Saves a later revision of a settled run, whose `saved` and `copies` then speak of that one.
  void keep_revision(StoredRun& run, const std::string& revision);
  // See Results::add_check.
  StoredRun add_check(const std::string& run, const std::string& replay);
  // Returns the id.
  std::string remove(const std::string& run);
  // Writes a revision's files into `folder`, in place of any result that is there.
  // `downloaded` is called once the hosts are no longer needed. Throws RunRemoved.
  void fetch(
      const StoredRun& run, const Revision& revision, const std::filesystem::path& folder,
      const std::function<void()>& downloaded = [] {});

  // The names of the hosts that were silent when last asked, or "".
  std::string unseen_hosts() const { return directory_ ? directory_->names_of(unseen_among(replies_)) : ""; }
  // Spares asking the hosts again.
  void assume(std::vector<Reply> replies) { replies_ = std::move(replies); }

 private:
  const std::vector<Reply>& replies();
  ClusterResults& cluster_results();
  void wait_if_cut_off(const std::string& run);
  // Says why, if so.
  bool is_better_left_a_draft(const Listing& draft) const;
  std::vector<std::string> running_ids();
  std::string resolve(const std::string& run, bool to_remove);

  std::optional<HostDirectory> directory_;
  std::shared_ptr<OutageWait> outage_;
  std::vector<Reply> replies_;
  std::optional<Store> store_;
  std::optional<Archive> archive_;
  std::optional<ClusterResults> cluster_results_;
};

}  // namespace skein
