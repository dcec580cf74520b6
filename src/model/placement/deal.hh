#pragma once

#include <cstdint>
#include <numeric>
#include <span>
#include <utility>
#include <vector>

#include "base/random.hh"

namespace skein {

inline double sum_of(std::span<const double> values) {
  return std::accumulate(values.begin(), values.end(), 0.0);
}

// Satellites that share a host. The whole sky's work in the mean slot is the unit.
struct SatelliteGroup {
  std::vector<double> work;  // For each slot.
  double mean = 0;
  // The groups that it trades packets with, in order, and what parting from each would cost either host.
  std::vector<std::pair<uint32_t, double>> partners;
  std::vector<uint32_t> linked;  // The groups to which its links would set a lookahead.
};

// A way to deal groups out to hosts, and its cost: the sum, over slots and hosts, of a high power of the
// host's load. That follows the busiest host, but unlike the maximum it also rewards relieving the next
// busiest. Each cut between linked groups adds to all loads, since it ties two hosts closer in time than a
// gateway does. So does each group that is away from its host in `homes`, if those are given.
class Deal {
 public:
  // The higher one gives a better balance, but only small groups can then move.
  enum class Power : uint8_t { kEighth = 8, kSixtyFourth = 64 };

  // `groups` and `homes` must outlive it.
  Deal(std::span<const SatelliteGroup> groups, std::span<const double> speeds, std::vector<uint32_t> host_of,
       std::span<const uint32_t> homes = {}, Power power = Power::kEighth);

  // Simulated annealing, for planes. A group joins the host of a neighbour or of any other group, or changes
  // places with that group.
  void improve(Random& random);
  // The same for regions: each is offered to a partner's host, `rounds` times. At first it may go at a loss
  // of about `heat` times the cost of all its traffic.
  void refine(Random& random, unsigned rounds, double heat);

  double cost() const;
  const std::vector<uint32_t>& host_of() const { return host_of_; }
  // Each host's mean work over its speed.
  std::vector<double> loads() const;
  // The busiest host's, in the mean slot.
  double busiest() const;

 private:
  struct Host {
    double slowness = 1;
    std::vector<double> work;  // For each slot, without crossings.
    // For each group: the part of its parting cost that is with this host's groups.
    std::vector<double> saved;
    double crossings = 0, cost = 0;
    int groups = 0;
  };

  void try_move(uint32_t group, uint32_t away, uint32_t back, double most_loss);
  double raised(double value) const;
  double cost_of(double load_cost, double price) const { return load_cost * raised(1 + price); }
  double price_of_cuts(uint32_t group) const;
  double price_of_moving(uint32_t group) const;
  double relabel(uint32_t group, uint32_t host);
  double crossings_of(uint32_t group, const Host& host) const;
  double cost_after(const Host& host, uint32_t comes, uint32_t goes) const;
  void shift(uint32_t group, Host& host, int sign);

  std::span<const SatelliteGroup> groups_;
  std::span<const uint32_t> homes_;
  unsigned power_;
  std::vector<double> parting_cost_ = std::vector<double>(groups_.size());  // From all its partners.
  std::vector<Host> hosts_;
  std::vector<uint32_t> host_of_;
  double load_cost_ = 0, price_ = 0;
};

void keep_better(Deal& kept, Deal other);

}  // namespace skein
