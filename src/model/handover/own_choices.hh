#pragma once

#include <map>
#include <vector>

#include "model/topology/network.hh"
#include "model/topology/slot.hh"

namespace skein {

// Chooses for the dishes that have a handover.phase of their own, or that avoid each other.
//
// Such a dish chooses as one of its own stretches starts, or if it has lost its satellite. It leaves out the
// satellites that the dishes which it avoids have then, unless it can reach no other. Of dishes that choose
// at once, the first in the scenario goes first.
class OwnChoices {
 public:
  explicit OwnChoices(const Network& network);

  // `before` has each endpoint's satellite in the last slot. Those that are `held` keep what `slot` gives
  // them.
  void choose(const Sky& sky, uint64_t epoch, std::span<const NodeId> before, std::span<const uint32_t> held,
              Slot& slot);
  // After that: whether a terminal could have this satellite instead.
  bool could_have(uint32_t terminal, NodeId satellite, const Sky& usual, uint64_t epoch,
                  const Slot& slot) const;

 private:
  // Between the two ends of one phase's present stretch.
  struct OwnSky {
    std::optional<uint64_t> start;
    std::vector<Vec3> at_start, at_end;
    Sky sky;
  };

  void survey(const Calendar& grid, const Sky& usual, uint64_t epoch, const Slot& slot, OwnSky& own) const;
  bool is_avoided(uint32_t dish, NodeId satellite, const Slot& slot, uint64_t epoch) const;

  const Network& network_;
  std::vector<uint32_t> dishes_;
  std::map<const Calendar*, OwnSky> skies_;
};

// Whether a terminal may have that satellite for all of the stretch that `sky` is of.
bool can_use_satellite(const Network& network, uint32_t terminal, NodeId satellite, const Sky& sky,
                       uint64_t epoch);

}  // namespace skein
