#include "cluster/mesh/peer_roster.hh"

#include <algorithm>

#include "cluster/clock/shared_clock.hh"

namespace skein {

bool PeerRoster::attach(HostId peer, Stream stream, std::shared_ptr<Connection> connection) {
  const std::lock_guard lock{mutex_};
  std::shared_ptr<Connection>& place = hosts_[index_of(peer)].connections[index_of(stream)];
  if (place) return false;
  if (is_lost(peer)) connection->shut_down();
  place = std::move(connection);
  return true;
}

Connection* PeerRoster::connection(HostId peer, Stream stream) const {
  const std::lock_guard lock{mutex_};
  return hosts_[index_of(peer)].connections[index_of(stream)].get();
}

bool PeerRoster::has_stream(HostId peer, bool (Connection::*holds)() const) const {
  const std::lock_guard lock{mutex_};
  return std::ranges::any_of(hosts_[index_of(peer)].connections, [&](const auto& connection) {
    return connection && std::invoke(holds, connection);
  });
}

void PeerRoster::cut(HostSet peers, std::string_view why) {
  const std::lock_guard lock{mutex_};
  peers &= ~only(self_) & ~lost_;
  lost_ |= peers;
  for (const HostId peer : hosts_in(peers)) {
    Host& host = hosts_[index_of(peer)];
    host.why_lost = why;
    for (const std::shared_ptr<Connection>& each : host.connections) {
      if (each) each->shut_down();
    }
  }
}

std::string PeerRoster::why_lost(HostId peer) const {
  const std::lock_guard lock{mutex_};
  return hosts_[index_of(peer)].why_lost;
}

bool PeerRoster::is_only_beating(HostId peer) const {
  return is_closed(peer, Stream::kMessages) && is_closed(peer, Stream::kFrames) &&
         is_closed(peer, Stream::kRecords);
}

Tenure PeerRoster::tenure() const noexcept { return lease_.at(own_time()); }

}  // namespace skein
