#pragma once

#include <condition_variable>
#include <map>
#include <mutex>

#include "cluster/transport/connection.hh"

namespace skein {

// Hands a peer's connection from the thread that accepted it to the one that runs the lockstep test. Either
// may come first.
class Rendezvous {
 public:
  // Returns once it is taken, or at the deadline.
  void offer(const std::string& test, const std::shared_ptr<Connection>& connection, Deadline deadline);
  // Throws WireError at the deadline.
  std::shared_ptr<Connection> take(const std::string& test, const std::string& peer, Deadline deadline);

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::map<std::pair<std::string, std::string>, std::shared_ptr<Connection>> offered_;
};

}  // namespace skein
