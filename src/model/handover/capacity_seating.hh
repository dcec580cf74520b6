#pragma once

#include <functional>

#include "base/thread_pool.hh"
#include "model/handover/room_aloft.hh"

namespace skein {

// The policy `capacity`, for one slot. src/model/README.md has its rules.
//
// A slot that starts for no cause must move no terminal. So within a stretch all that have a place keep it,
// and no place is given up once the first terminal has been turned away.
class CapacitySeating {
 public:
  using CanUse = std::function<bool(uint32_t terminal, NodeId satellite)>;

  // In the slot, endpoints, cells' members and those that are `held` have chosen. `before` has what every
  // terminal had, and `held` is in order.
  static void seat_all(const Network& network, const Sky& sky, uint64_t epoch, Slot& slot,
                       std::span<const NodeId> before, std::span<const uint32_t> held, const CanUse& can_use,
                       ThreadPool& pool);

 private:
  // An endpoint, or the members of a cell that share a satellite.
  struct Party {
    std::vector<uint32_t> members;
    bool is_held = false, stays = false;
  };
  struct Option {
    uint32_t satellite = 0;
    double slots = 0;  // In view.
  };

  CapacitySeating(const Network& network, const Sky& sky, uint64_t epoch, Slot& slot);

  std::vector<Party> find_parties(std::span<const NodeId> before, std::span<const uint32_t> held);
  void seat_party(const Party& party, const CanUse& can_use);
  void leave_lost_satellites(std::span<const NodeId> before, ThreadPool& pool);
  // Returns those that have no antenna with room.
  std::vector<uint32_t> keep_places();
  // Moves it to a satellite that has an antenna of its gateway, if both have room.
  void take_antenna(uint32_t terminal);
  void seat_the_rest(const SiteTree& tree, const Horizon& horizon);
  void seat_among(uint32_t terminal, const Horizon& horizon, std::span<const Option> options);
  // Plus one, so that in a still sky all are alike.
  double slots_in_view(uint32_t satellite, const Site& site, const Horizon& horizon) const {
    return 1 + sky_.tracks[satellite].slots_in_view(site.up, horizon);
  }
  bool is_waiting(uint32_t terminal) const { return chosen_[terminal] == kNoNode && !is_settled_[terminal]; }

  const Network& network_;
  const Sky& sky_;
  uint64_t epoch_;
  Slot& slot_;
  std::span<NodeId> chosen_;
  RoomAloft room_;
  std::vector<double> antenna_slots_;  // For each antenna, how long it can follow its satellite.
  std::vector<bool> is_settled_;       // It is down, held or in a party.
};

}  // namespace skein
