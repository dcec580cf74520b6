#pragma once

#include <future>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/host_timeout.hh"
#include "tools/client/host_directory.hh"

namespace skein {

// Among the hosts that have finished the run, the positions of those that `status` had up.
std::vector<size_t> up_side_of(const std::string& run, const std::vector<Reply>& replies);
// The positions of the hosts that did not answer, and so may be in a run.
std::vector<size_t> unseen_among(const std::vector<Reply>& replies);
// The hosts of a run that did not answer, and may be going on with it across a partition.
struct UnseenSide {
  std::vector<size_t> hosts;      // Their positions.
  bool may_be_up = false;         // It may be they, and not those that answered, whose account is the run's.
  bool may_have_been_up = false;  // Likewise, with the hosts that fell silent and are off by now.
};
// `summary` is any of the run's.
UnseenSide unseen_side_of(const std::string& run, const std::string& summary, const Cluster& cluster,
                          const std::vector<Reply>& replies);
// Once the side that is up has stopped, the positions of the hosts that are to be told so. `status` was made
// with the words of `others`.
std::vector<size_t> hosts_to_stop(const Status& status, HostSet others, const Cluster& cluster);

// A client watches a run through one host. This collects the status of the hosts which that one cannot reach.
// Passed on to the watched host, it shows whether they are dead or across a partition, and so which side is
// down.
class OtherSides {
 public:
  // Saves asking again those who have just been asked.
  void take_survey(const std::string& run, const std::vector<Reply>& replies);
  // Waits for hosts that `status` is the first to have out of reach, and asks the rest again in the
  // background. True if it has learnt something that `status` cannot have allowed for.
  bool ask_after(const HostDirectory& directory, const Status& status);
  bool is_silent(size_t host) const { return heard_.contains(host) && heard_.at(host).is_silent; }
  // Takes the word of the watched host, which may be out of the next one's reach.
  void take(size_t host, const Reply& reply);
  // Gives the silent ones as long as a busy host may need, if the watched host's side could be the one that
  // is down. True if it has asked any.
  bool wait_for_silent_ones(const HostDirectory& directory, const Status& status);
  // The position of a host that is up and still in the run, if the watched one is down.
  std::optional<size_t> host_that_is_up(const HostDirectory& directory, const Status& status) const;
  std::vector<Progress> words() const;

 private:
  using Replies = std::map<size_t, Reply>;  // By position in the directory.

  struct Heard {
    std::optional<Progress> word;
    Deadline time{};  // Of that word.
    bool is_running = false, is_silent = false;
  };

  static Replies ask(const HostDirectory& directory, const std::vector<size_t>& hosts, const std::string& run,
                     Nanos patience);

  std::string run_;
  HostTimeout timeout_;
  std::map<size_t, Heard> heard_;
  std::set<size_t> asked_;  // Those whose words are passed on.
  std::future<Replies> asking_again_;
  Deadline next_round_{};
};

}  // namespace skein
