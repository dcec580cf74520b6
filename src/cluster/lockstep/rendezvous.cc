#include "cluster/lockstep/rendezvous.hh"

namespace skein {

void Rendezvous::offer(const std::string& test, const std::shared_ptr<Connection>& connection,
                       Deadline deadline) {
  const std::pair key(test, connection->peer());
  std::unique_lock lock(mutex_);
  offered_[key] = connection;
  changed_.notify_all();
  changed_.wait_until(lock, deadline, [&] { return !offered_.contains(key); });
  offered_.erase(key);
}

std::shared_ptr<Connection> Rendezvous::take(const std::string& test, const std::string& peer,
                                             Deadline deadline) {
  const std::pair key(test, peer);
  std::unique_lock lock(mutex_);
  if (!changed_.wait_until(lock, deadline, [&] { return offered_.contains(key); }))
    throw WireError(peer + " did not connect");
  changed_.notify_all();
  return std::move(offered_.extract(key).mapped());
}

}  // namespace skein
