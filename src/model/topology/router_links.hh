#pragma once

#include <optional>
#include <string>
#include <vector>

#include "model/scenario/limits.hh"
#include "model/topology/antenna_demand.hh"
#include "model/topology/laser_links.hh"
#include "model/topology/slot.hh"

namespace skein {

// Decides which routers are linked: satellites to each other, and the gateways' antennas.
class RouterLinks {
 public:
  // A port must fit a byte, beside the two special ones. So a satellite with over four links to others takes
  // fewer.
  static constexpr uint32_t kMostGroundLinks = kMaxAntennas;

  explicit RouterLinks(const Network& network);

  // Fills first_link, links and length_km, for the slot that starts with `epoch`. `before` is null for the
  // first.
  void connect(const Sky& sky, uint64_t epoch, const Slot* before, Slot& slot);

 private:
  struct Pair {
    uint32_t a = 0, b = 0;
  };

  void add_antennas(const Sky& sky, uint64_t epoch, const Slot* before, const RouteRules& rules);
  void follow_forwarding_state(const Sky& sky, uint64_t epoch, const RouteRules& rules);
  void point_antennas(uint32_t gateway, const Sky& sky, uint64_t epoch, std::span<const uint32_t> near,
                      std::optional<AntennaDemand>& demand);
  void mark_leaders();

  const Network& network_;
  Horizon horizon_;
  std::vector<uint32_t> shell_of_;
  LaserLinks lasers_;
  InReach in_reach_;
  std::vector<Pair> pairs_;
  std::vector<AntennaChoice> in_view_;
  std::vector<std::vector<uint32_t>>
      followed_;  // For each gateway, the satellites that Hypatia's rows gave it.
  std::vector<uint32_t> free_ports_, next_link_;
};

// What to tell the user if a gateway has no link, and sees a satellite that can take no more. Formats before
// 12 let that pass.
std::optional<std::string> find_crowded_out_gateway(const Network& network, const Slot& slot);

}  // namespace skein
