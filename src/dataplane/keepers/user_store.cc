#include "dataplane/keepers/user_store.hh"

#include <algorithm>

namespace skein {

UserStore::UserStore(const Network& network, const Connections& connections)
    : ends(connections), uplinks(network, Direction::kUp) {
  for (uint32_t terminal = 0; terminal < network.terminals(); ++terminal) {
    if (connections.keeper_of(terminal) != Connections::kNoKeeper &&
        keeps_its_queue(network, network.terminal_node(terminal)))
      uplinks.keep_queue(terminal);
  }
}

void UserStore::hand_in(uint32_t second, Users& users) {
  const std::lock_guard lock{mutex_};
  for (uint32_t entry = 0; entry < users.tallies.size(); ++entry) {
    if (users.tallies[entry] == UserTally{} && users.playbacks[entry].empty()) continue;
    seconds_.push_back(
        {second, entry, std::exchange(users.tallies[entry], {}), std::exchange(users.playbacks[entry], {})});
  }
}

std::vector<UserSecond> UserStore::take_seconds() {
  std::unique_lock lock{mutex_};
  std::vector<UserSecond> parts = std::exchange(seconds_, {});
  lock.unlock();
  const auto place = [](const UserSecond& one) { return std::pair{one.second, one.entry}; };
  std::ranges::sort(parts, {}, place);
  std::vector<UserSecond> sums;
  for (const UserSecond& part : parts) {
    if (sums.empty() || place(sums.back()) != place(part)) sums.push_back({part.second, part.entry});
    sums.back().tally += part.tally;
    std::ranges::copy(part.playbacks, std::back_inserter(sums.back().playbacks));
  }
  return sums;
}

}  // namespace skein
