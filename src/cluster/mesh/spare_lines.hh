#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/brief_mutex.hh"
#include "base/ids.hh"
#include "cluster/transport/connection.hh"

namespace skein {

// One idle connection to each peer, for a sign of life that needs no handshake. It is written only when the
// way has just proved open, so unlike the streams it comes out of a cut with no retransmission to wait for.
// One that fails is dropped, and probes do without it. Thread-safe, and no call waits. Times are this host's
// own.
class SpareLines {
 public:
  explicit SpareLines(size_t hosts) : lines_(hosts), mute_lines_(hosts) {}

  void attach(HostId peer, std::shared_ptr<Connection> connection);
  void drop(HostId peer) { attach(peer, nullptr); }

  // Starts a round trip for each end.
  void ask(HostId peer, Nanos now);
  // For one thread. Answers the peer, and returns when the latest round trip that has ended began.
  std::optional<Nanos> serve(HostId peer, Nanos now);

  // A second line, on which nothing is ever written. So it is closed, and not reset, when a process dies.
  void attach_mute(HostId peer, std::shared_ptr<Connection> connection);
  // True once, if the peer has closed it.
  bool take_closing(HostId peer);

 private:
  std::shared_ptr<Connection> line_to(HostId peer) const;

  mutable BriefMutex mutex_;
  std::vector<std::shared_ptr<Connection>> lines_, mute_lines_;
};

}  // namespace skein
