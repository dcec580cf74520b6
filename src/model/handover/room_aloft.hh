#pragma once

#include "model/topology/network.hh"
#include "model/topology/slot.hh"

namespace skein {

// What satellites and gateways' antennas have left in one slot, as terminals are given places. Sums are whole
// numbers, so terminals that fit together do so in any order.
class RoomAloft {
 public:
  struct Need {
    int64_t bps = 0, terminals = 0;
  };

  // The slot starts with `epoch`, and must have its links.
  RoomAloft(const Network& network, const Sky& sky, uint64_t epoch, const Slot& slot);

  Need need_of(uint32_t terminal) const { return {static_cast<int64_t>(loads_[terminal].bps), 1}; }
  bool fits(uint32_t satellite, Need need) const {
    const Satellite& one = satellites_[satellite];
    return one.bps + need.bps <= one.most_bps && one.terminals + need.terminals <= most_terminals_;
  }
  // From 0 for a full satellite to 1 for an idle one.
  double spare_share(uint32_t satellite) const {
    const Satellite& one = satellites_[satellite];
    return std::min(share_left(one.bps, one.most_bps), share_left(one.terminals, most_terminals_)) /
           (1 + one.with_users);
  }

  // An antenna goes by the number of its link from the gateway. This is the one that the terminal's traffic
  // takes if it has that satellite, or kNoSuchLink.
  uint32_t antenna_for(uint32_t terminal, NodeId satellite) const {
    const NodeId gateway = loads_[terminal].needs_gateway() ? network_.nearest_gateway(terminal) : kNoNode;
    return gateway == kNoNode ? kNoSuchLink : slot_.find_link(gateway, satellite);
  }
  // What it would have left with that terminal too. Negative if that does not fit.
  double spare_share_with(uint32_t antenna, uint32_t terminal) const {
    const Antenna& one = antennas_[antenna - first_antenna_];
    const TerminalLoads::Load& load = loads_[terminal];
    return 1 - std::max(one.up_bps + load.up_bps, one.down_bps + load.down_bps) / one.most_bps;
  }

  // With a `count` of -1, it gives the place up.
  void seat(uint32_t terminal, NodeId satellite, uint32_t antenna, int count = 1) {
    const TerminalLoads::Load& load = loads_[terminal];
    Satellite& one = satellites_[index_of(satellite)];
    one.bps += count * need_of(terminal).bps;
    one.terminals += count;
    one.with_users += load.has_users ? count : 0;
    if (antenna == kNoSuchLink) return;
    antennas_[antenna - first_antenna_].up_bps += count * double{load.up_bps};
    antennas_[antenna - first_antenna_].down_bps += count * double{load.down_bps};
  }

 private:
  struct Satellite {
    int64_t most_bps = 0, bps = 0;
    int terminals = 0, with_users = 0;
  };
  struct Antenna {
    double most_bps = 0, up_bps = 0, down_bps = 0;
  };

  static double share_left(int64_t used, int64_t most) {
    return static_cast<double>(most - used) / static_cast<double>(most);
  }

  const Network& network_;
  const Slot& slot_;
  std::span<const TerminalLoads::Load> loads_;
  int64_t most_terminals_;
  uint32_t first_antenna_;
  std::vector<Satellite> satellites_;
  std::vector<Antenna> antennas_;
};

}  // namespace skein
