#pragma once

#include <vector>

#include "base/thread_pool.hh"
#include "model/handover/own_choices.hh"
#include "model/topology/network.hh"
#include "model/topology/slot.hh"

namespace skein {

// A slot of the same stretch whose terminals have chosen already: the one before, or one with the same start
// that a change has displaced. Synthetic terminals choose again only if something that they go by differs.
struct Precedent {
  const Slot* slot = nullptr;
  const Slot* before = nullptr;  // The one before a displaced slot.
};

// Gives each terminal its satellite, slot after slot, by the scenario's policy and events.
class SatelliteSelector {
 public:
  // If there are `choosers`, no other endpoint chooses. None of them may be one of OwnChoices' dishes.
  SatelliteSelector(const Network& network, ThreadPool& pool, std::vector<uint32_t> choosers = {});

  // The slot starts with `epoch`. Its `satellite_of`, `routed_to` and `forced` come as the last slot's, and
  // become its own.
  void choose(const Sky& sky, uint64_t epoch, Slot& slot, Precedent precedent = {});

 private:
  class Recall;

  void choose_for_endpoints(const Sky& sky, uint64_t epoch, std::span<NodeId> chosen);
  // Returns how many terminals it had to review.
  size_t choose_for_tree(const SiteTree& tree, const Horizon& horizon, const Sky& sky, uint64_t epoch,
                         std::span<NodeId> chosen, Precedent precedent);
  // Returns the terminals that can use the satellites that a controller has given them, in order.
  std::vector<uint32_t> obey_orders(const Sky& sky, uint64_t epoch, std::span<NodeId> chosen) const;
  // Returns the endpoints that events hold in this slot.
  std::vector<uint32_t> force_handovers(const Sky& sky, uint64_t epoch, std::span<NodeId> chosen,
                                        std::vector<PlannedEvent>& forced) const;
  void take_down(const Sky& sky, uint64_t epoch, Slot& slot) const;
  void gather_cell(std::vector<uint32_t> members, const Sky& sky, uint64_t epoch, std::span<NodeId> chosen,
                   std::span<const uint32_t> held) const;
  bool can_use(uint32_t terminal, NodeId satellite, const Sky& sky, uint64_t epoch) const {
    return can_use_satellite(network_, terminal, satellite, sky, epoch);
  }

  const Network& network_;
  ThreadPool& pool_;
  const std::vector<uint32_t> choosers_;
  InReach in_reach_;
  std::vector<NodeId> before_;  // With the policy `capacity`, terminals' satellites in the last slot.
  OwnChoices own_choices_{network_};
};

}  // namespace skein
