#pragma once

#include <optional>
#include <vector>

#include "base/host_timeout.hh"
#include "cluster/mesh/peer_roster.hh"

namespace skein {

// Finds a peer that takes nothing on one stream, as when a firewall drops that connection alone, and cuts it
// if no new socket mends that. The kernel's own limit would also count a stall of both hosts. For one thread.
class BlockageWatch {
 public:
  BlockageWatch(PeerRoster& roster, HostTimeout timeout, bool offline);

  void tick(Nanos now);

 private:
  struct Watched {
    HostId peer{};
    Stream stream{};
    Nanos longest_wait{};  // For a reader whose kernel still answers.
    std::optional<uint64_t> acknowledged;
    Nanos waited{}, unanswered{};  // Since that last grew.
  };

  void look_at(Watched& watched);

  PeerRoster& roster_;
  const Nanos longest_;
  std::vector<Watched> streams_;
  Nanos next_look_{};
};

}  // namespace skein
