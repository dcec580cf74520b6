#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "cluster/store/catalog.hh"
#include "cluster/store/store_peers.hh"

namespace skein {

// The hosts that a run's start names, and that this host's cluster file lacks. The file may be the older of
// the two, so it does not show that they are out of the run. Each is asked. It is ruled out only if it does
// not say that it is in the run, and an operator has left it out of a file since the run began. Thread-safe.
// See journal/a-runs-own-hosts.md.
class Outsiders {
 public:
  Outsiders(Store& store, StorePeers& peers, Scheduler& scheduler)
      : store_(store), peers_(peers), scheduler_(scheduler) {}

  // Notes in the store that it goes by this file from that order of runs on, unless it did already.
  void note_file(uint64_t next_order);
  // `hosts` are those in the file of a client that saves or removes the run. They count while the answer is
  // kept.
  std::shared_ptr<void> heed_operators_file(const std::string& run, const Roll& hosts);

  // For a catalog of one run, and the content of its start. Adds the run to the running ones if an outsider
  // is in it, and each that is not ruled out to the unreachable hosts.
  void add_to(Catalog& catalog, const ObjectKey& start, const Roll& places);

 private:
  bool is_ruled_out(const std::string& place, const ObjectKey& start);
  bool is_in_run(const std::string& place, const std::string& run);

  Store& store_;
  StorePeers& peers_;
  Scheduler& scheduler_;
  std::atomic<uint64_t> file_since_ = 0;
  std::mutex mutex_;                                  // Guards those below.
  std::multimap<std::string, Roll> operators_names_;  // By run.
  std::map<std::string, Nanos> not_called_before_;    // By place.
};

}  // namespace skein
