#pragma once

#include <map>
#include <vector>

#include "model/topology/network.hh"

namespace skein {

// Decides which satellites are linked to each other: by their grids, the scenario's tables and a controller's
// orders. The answer follows from the calendar and the epoch alone, so slots can be built in any order.
class LaserLinks {
 public:
  explicit LaserLinks(const Network& network);

  // For the slot that starts with `epoch`. Each pair comes once, and those of the grids first.
  const std::vector<LinkPair>& find(const Sky& sky, uint64_t epoch);
  // The most that the grids and the tables can give, until satellites next choose their partners.
  size_t usual_most() const { return partners_.size() + network_.link_plan().most_at_once(); }
  // Whether geometry allows the link, with the satellites at `positions`.
  bool can_link(const LinkPair& pair, std::span<const Vec3> positions) const;

 private:
  void look_back(const Calendar& calendar, uint64_t epoch);
  void choose_partners(OrbitTime first, OrbitTime last);
  bool holds(const LinkPair& pair, const Sky& sky, uint64_t epoch) const;
  void add_own(const Sky& sky, uint64_t epoch);

  const Network& network_;
  // For each satellite, the squared sine of the latitude above which its plane is not linked to others.
  std::vector<double> cross_plane_limit_;
  // Those that the grids have had all through the time that a link takes to be set up.
  std::vector<LinkPair> partners_;
  // The grids' pairs between planes, in order. They keep their limit of latitude, whoever else names them.
  std::vector<SatellitePair> cross_plane_;
  std::optional<std::pair<OrbitTime, OrbitTime>> paired_at_;
  // Satellites' positions at the start of each earlier stretch within that time.
  std::map<uint64_t, std::vector<Vec3>> earlier_;
  std::vector<LinkPair> found_;
};

}  // namespace skein
