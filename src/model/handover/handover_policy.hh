#pragma once

#include <span>

#include "model/topology/network.hh"
#include "model/topology/slot.hh"

namespace skein {

// How terminals with one horizon pick a satellite for one slot. Candidates are always in ascending order.
// Whatever differs between policies is a `switch`, so the compiler names each place that a new one must fill.
class HandoverPolicy {
 public:
  // `grid` is for a dish with its own phase: see Network::grid_of().
  HandoverPolicy(const Network& network, const Sky& sky, const Horizon& horizon, uint64_t epoch,
                 const Calendar* grid = nullptr);

  // They add to `sky` what the scenario's policy reads: before the slot has its links, and after. It must get
  // them if needs_links() says so.
  static void survey(const Network& network, uint64_t epoch, Sky& sky);
  static void survey_links(const Network& network, const Slot& slot, Sky& sky);
  static bool needs_links(const Scenario& scenario);
  // Whether terminals keep their satellite in the slot that starts then, if it is still usable.
  static bool is_loyal(const Network& network, const Calendar& calendar, uint64_t epoch);

  // Whether a terminal stays with the satellite that it has.
  bool keeps(const Site& site, NodeId satellite) const {
    return is_loyal_ && satellite != kNoNode && sky_.is_up[index_of(satellite)] &&
           sky_.holds(site, horizon_, index_of(satellite));
  }
  // Drops candidates that no site of the patch would pick, and returns how many are left.
  size_t prune(const Patch& patch, std::span<uint32_t> candidates) const;
  // Returns kNoNode if no candidate stays in reach for the whole slot.
  NodeId pick(uint32_t terminal, const Site& site, std::span<const uint32_t> candidates) const;

 private:
  template <typename Score>
  size_t prune_by(const Patch& patch, std::span<uint32_t> candidates, Score score_of) const;
  double ground_score(uint32_t satellite, double range_m) const;
  NodeId highest(const Site& site, std::span<const uint32_t> candidates) const;
  NodeId longest(const Site& site, std::span<const uint32_t> candidates) const;
  NodeId any(uint32_t terminal, const Site& site, std::span<const uint32_t> candidates) const;

  const Network& network_;
  HandoverSettings::Policy kind_;
  bool is_loyal_;
  EarthModel earth_;
  const Sky& sky_;
  Horizon horizon_;
  uint64_t spread_key_;
};

}  // namespace skein
