#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/host_set.hh"
#include "cluster/membership/lease.hh"
#include "cluster/transport/connection.hh"

namespace skein {

// Each pair of hosts has one connection for each stream, so that none can hold up another.
enum class Stream : uint8_t { kHeartbeats, kMessages, kFrames, kRecords };
inline constexpr unsigned kStreamCount = 4;

// Who is still in the run, as this host sees it. All the mesh's threads share it. Nobody comes back.
class PeerRoster {
 public:
  PeerRoster(HostId self, size_t host_count) : self_(self), hosts_(host_count) {}

  HostId self() const { return self_; }
  size_t size() const { return hosts_.size(); }
  std::vector<HostId> peers() const { return hosts_in(first_hosts(size()) & ~only(self_)); }

  // False if that stream is attached already.
  bool attach(HostId peer, Stream stream, std::shared_ptr<Connection> connection);
  // Null until it is attached.
  Connection* connection(HostId peer, Stream stream) const;

  // As in Connection.
  bool has_stranded_stream(HostId peer) const { return has_stream(peer, &Connection::is_stranded); }
  bool has_reset_stream(HostId peer) const { return has_stream(peer, &Connection::is_reset); }
  // The peers whose kernels, for now, leave one of the streams unanswered.
  void set_unanswered(HostSet peers) { unanswered_ = peers; }
  bool has_stuck_stream(HostId peer) const {
    return contains(unanswered_, peer) || has_stranded_stream(peer);
  }

  void cut(HostSet peers, std::string_view why);
  void cut(HostId peer, std::string_view why) { cut(only(peer), why); }
  HostSet lost() const noexcept { return lost_; }
  bool is_lost(HostId peer) const noexcept { return (lost() & only(peer)) != 0; }
  std::string why_lost(HostId peer) const;

  // Either end has begun its goodbye.
  void begin_parting(HostId peer) { parting_ |= only(peer); }
  bool is_parting(HostId peer) const noexcept { return (parting_ & only(peer)) != 0; }
  // Nothing more will pass on it, through a goodbye or a cut.
  void close(HostId peer, Stream stream) { closed_[index_of(stream)] |= only(peer); }
  bool is_closed(HostId peer, Stream stream) const { return (closed_[index_of(stream)] & only(peer)) != 0; }
  bool is_only_beating(HostId peer) const;

  Lease& lease() noexcept { return lease_; }
  Tenure tenure() const noexcept;
  bool was_paused() const noexcept { return lease_.is_revoked(); }

 private:
  struct Host {
    std::array<std::shared_ptr<Connection>, kStreamCount> connections;
    std::string why_lost;
  };

  bool has_stream(HostId peer, bool (Connection::*holds)() const) const;

  const HostId self_;
  mutable std::mutex mutex_;  // Guards connections and why_lost.
  std::vector<Host> hosts_;
  std::atomic<HostSet> lost_{0};
  std::atomic<HostSet> parting_{0};
  std::atomic<HostSet> unanswered_{0};
  std::array<std::atomic<HostSet>, kStreamCount> closed_{};
  Lease lease_;
};

}  // namespace skein
