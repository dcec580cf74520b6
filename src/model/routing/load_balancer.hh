#pragma once

#include <set>

#include "model/routing/chosen_routes.hh"
#include "model/routing/controller.hh"

namespace skein {

// The controller of routing.balance. It takes what each sender was measured to send to each receiver, and
// gives next hops with shares that keep buckets from filling. Unlike a link's load, that measure does not
// follow the routes, so they do not chase it. Each answer replaces all next hops, and a destination has
// shortest paths again as soon as one of its rows is dead.
class LoadBalancer final : public Controller {
 public:
  // It acts on buckets that are given more than this share of their rates.
  static constexpr double kFull = 0.9;

  explicit LoadBalancer(const Network& network) : network_(network) {}

  std::optional<ControllerAnswer> answer(const NetworkView& view) override;

 private:
  const Network& network_;
  ChosenRoutes routes_{network_};
  int calm_periods_ = 0;            // In a row, in which shortest paths would have done.
  uint32_t planned_for_ = 0;        // A Slot::stretch_number.
  uint64_t last_rules_ = 0;         // Their digest, in the last view that was not calm.
  std::set<uint64_t> large_flows_;  // Their keys, in the last view.
};

}  // namespace skein
