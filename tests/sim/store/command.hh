#pragma once

#include "sim/store/checker.hh"
#include "tools/client/cluster_results.hh"

namespace skein::sim {

// One `skein` command on a client's machine: the real ClusterResults, over the simulated network. What it is
// told goes to the checker. Each call returns whether it got an answer.
class Command {
 public:
  Command(Lab& lab, Checker& checker, Process& process, size_t machine)
      : lab_(lab), checker_(checker), process_(process), machine_(machine), began_(checker.now()) {}

  bool run(const std::string& id);
  // On those hosts, and it waits out an outage.
  std::optional<StoredRun> run_on(const std::string& id, const std::vector<size_t>& group, unsigned ticks);
  bool has_started() const { return has_started_; }
  std::optional<Listing> list();
  // These take "last" too.
  std::optional<StoredRun> fetch(const std::string& run, bool or_draft);
  std::optional<StoredRun> save(const std::string& run);
  bool remove(const std::string& run);

 private:
  std::vector<Reply> call_roll();
  ClusterResults connect();
  void call(size_t host, const ControlMessage& request, const std::function<bool(ControlMessage)>& hear);
  std::string resolve(Results& results, const std::string& run, bool to_remove);
  StoredRun download(Results& results, Listing listing);
  bool attempt(const std::string& what, const std::function<void()>& work);

  Lab& lab_;
  Checker& checker_;
  Process& process_;
  const size_t machine_;
  const Checker::Moment began_;
  bool has_started_ = false;
};

}  // namespace skein::sim
