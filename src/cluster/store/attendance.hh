#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "base/scheduler.hh"
#include "cluster/store/arrival.hh"
#include "cluster/store/intakes.hh"
#include "cluster/store/open_mirrors.hh"
#include "cluster/store/roll.hh"

namespace skein {

// Who may write a run's first revision on this host.
enum class Author : uint8_t {
  kClient,    // The client that started the run. A host that took part allows it from the run's end.
  kHost,      // This host, which must then have every other host yield.
  kOperator,  // By `skein save`, with this host's right. A result of either other author wins over it.
};

// A store's state in memory: the runs that its host has been in, who may write each run's first revision, and
// whether it has caught up with its peers. None of it is stored: a restart forgets it, and an old disk cannot
// bring it back. Thread-safe.
class Attendance {
 public:
  Attendance(Scheduler& scheduler, Roll cluster)
      : cluster_(std::move(cluster)), intakes_(scheduler), writing_(scheduler.new_mutex()) {}

  // The hosts of its cluster file.
  const Roll& cluster() const { return cluster_; }

  // A host is in a run from before it stores anything of it, until it has stored all that it will.
  void enter(const std::string& run);
  void leave(const std::string& run);
  bool is_in_run() const;
  // Runs that it was in before it started, and whose remains it has yet to store.
  void set_unrescued(std::vector<std::string> runs);
  // Those, and the one that it is in.
  std::vector<std::string> open_runs() const;
  // Whether it has been in that run, and has not restarted since.
  bool has_attended(std::string_view run) const;

  // Both take away whatever right there was, once a write that uses it is over.
  void claim(const std::string& run);
  void yield(const std::string& run, bool to_attendee);
  // Whether it has attended the run, and has yielded only to hosts that had too. A first revision can then
  // have been written only on a host of the run.
  bool knows_every_author(const std::string& run) const;
  // Calls `write` if `author` has the right, and returns whether it did.
  bool write_as(Author author, const std::string& run, const std::function<void()>& write);

  // Whether, since it started, this host has compared its disk with every other's and made up for any loss.
  bool is_caught_up() const { return caught_up_; }
  void mark_caught_up(bool is_caught_up) { caught_up_ = is_caught_up; }

  Arrival arrival() const { return arrival_; }
  void set_arrival(Arrival arrival) { arrival_ = arrival; }

  // The cluster has gone on to a file with further hosts, with which this host will restart.
  void mark_outdated() { is_outdated_ = true; }
  // Whether hosts that are not in its file may have a run, or its result.
  bool may_lack_hosts() const { return is_outdated_ || arrival().is_heir; }

  OpenMirrors& open_mirrors() { return open_mirrors_; }
  Intakes& intakes() { return intakes_; }

 private:
  const Roll cluster_;
  OpenMirrors open_mirrors_;
  Intakes intakes_;
  std::unique_ptr<Mutex> writing_;
  std::map<std::string, Author> rights_;  // Guarded by `writing_`.
  mutable std::mutex mutex_;              // Guards the four below.
  std::string run_;
  std::vector<std::string> unrescued_;
  std::set<std::string, std::less<>> attended_, yielded_to_others_;
  std::atomic<bool> caught_up_ = false, is_outdated_ = false;
  std::atomic<Arrival> arrival_{Arrival{}};
};

}  // namespace skein
