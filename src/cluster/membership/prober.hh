#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "cluster/membership/membership.hh"
#include "cluster/transport/connection.hh"

namespace skein {

// Makes the probes that Membership asks for. Each has a thread of its own, since one that began during an
// outage must not hold up the next.
class Prober {
 public:
  // Connects to the peer and notes its answer. Throws WireError if there is none.
  using Probe = std::function<void(PeerCall call, Deadline deadline)>;

  explicit Prober(Probe probe) : probe_(std::move(probe)) {}

  // Any thread. Returns at once.
  void probe(PeerCall call);

 private:
  void serve(const std::stop_token& stop);
  std::vector<PeerCall> wait_for_calls(const std::stop_token& stop);

  const Probe probe_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::vector<PeerCall> wanted_;
  std::jthread thread_{[this](const std::stop_token& stop) { serve(stop); }};
};

}  // namespace skein
