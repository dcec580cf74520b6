#pragma once

#include <mutex>
#include <vector>

#include "model/traffic/access_links.hh"
#include "model/users/users.hh"
#include "record/user_second.hh"

namespace skein {

// What a host's keepers hold between them. Each end and each uplink is only ever used by its keeper's worker.
class UserStore {
 public:
  UserStore(const Network& network, const Connections& connections);

  // Any thread may call these. The first takes away the tallies and playbacks of `users`.
  void hand_in(uint32_t second, Users& users);
  std::vector<UserSecond> take_seconds();

  ConnectionEnds ends;
  AccessLinks uplinks;

 private:
  std::mutex mutex_;
  std::vector<UserSecond> seconds_;
};

}  // namespace skein
