#pragma once

#include <functional>
#include <future>
#include <list>
#include <mutex>
#include <set>

#include "cluster/transport/greeting.hh"
#include "cluster/transport/handshake_turns.hh"

namespace skein {

// For callers that judge a host by whether it answers. TCP waits 1 s and then 2 s more to repeat the first
// packets of a connection, so with only one, two lost packets would pass for a dead host. Thread-safe.
class Dialer {
 public:
  explicit Dialer(Credentials self) : self_(std::move(self)) {}

  const Credentials& credentials() const { return self_; }
  // As skein::dial(), but takes whichever of several connections is answered or turned away first.
  // Any other failure, such as a router's "host unreachable", may pass before the deadline.
  // The wait for a name server, or behind other dials, is no fault of the host's, and moves the deadline.
  // A host that has a lookout is not waited for again.
  std::shared_ptr<Connection> dial(const HostSpec& host, const Greeting& greeting, Deadline deadline);

 private:
  bool is_busy(const HostSpec& host);
  void note_busy(const HostSpec& host, bool is_so);
  void run_aside(std::function<void()> attempt);

  const Credentials self_;
  HandshakeTurns turns_;
  std::mutex mutex_;            // Guards the rest.
  std::set<std::string> busy_;  // The hosts whose machine took the last call, which they did not answer.
  std::list<std::future<void>> attempts_;  // One that has lost its race may wait on until its deadline.
};

}  // namespace skein
