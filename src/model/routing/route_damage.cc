#include "model/routing/route_damage.hh"

#include <map>
#include <queue>

namespace skein {

// That of one column.
class RouteDamage::Search {
 public:
  Search(const RouteDamage& damage, uint32_t column, size_t most, Space& space,
         std::vector<uint32_t>& routers)
      : damage_(damage),
        old_(damage.old_),
        column_(column),
        destination_(index_of(old_.inputs.destinations[column])),
        most_(most),
        space_(space),
        routers_(routers) {
    space.marks.resize(damage.graph_.routers);
    ++space.columns;
    routers.clear();
  }

  void add(uint32_t router) {
    if (std::exchange(space_.marks[router].listed, space_.columns) != space_.columns)
      routers_.push_back(router);
  }
  bool is_within_limit() const { return routers_.size() <= most_; }

  void follow_lost_links() {
    start_flood();
    for (const auto& [router, way] : damage_.lost_) {
      if (old_.way_from(router, column_) == way) reach(router);
    }
    flood(old_.inputs, [&](uint32_t router, uint32_t from) {
      const SolvedTable::Way* const way = old_.way_from(router, column_);
      return way != nullptr && way->to == from;
    });
  }

  // If a router is no further by way of the hub than it was, nor is the next on its way there. Where the link
  // between those two is new, one of them is a hub itself.
  void follow_new_links(const Hub& hub) {
    const uint32_t onward_km = hub.km[destination_];
    if (onward_km == SweepGraph::kFar) return;
    start_flood();
    reach(hub.satellite);
    flood(damage_.now_, [&](uint32_t router, uint32_t from) {
      return hub.next[router] == from && hub.km[router] + onward_km <= old_km(router);
    });
  }

 private:
  void start_flood() {
    ++space_.floods;
    space_.open.clear();
  }

  void reach(uint32_t router) {
    if (std::exchange(space_.marks[router].flooded, space_.floods) == space_.floods) return;
    add(router);
    space_.open.push_back(router);
  }

  template <typename Spreads>
  void flood(const SolvedTable::Inputs& links, Spreads spreads) {
    for (size_t at = 0; at < space_.open.size() && is_within_limit(); ++at) {
      const uint32_t from = space_.open[at];
      for (const SolvedTable::Way& way : links.ways_of(from)) {
        if (spreads(way.to, from)) reach(way.to);
      }
    }
  }

  // A table holds no distances, so the route is walked until it joins one that has been.
  uint32_t old_km(uint32_t start) {
    std::vector<Space::Mark>& marks = space_.marks;
    space_.walked.clear();
    uint32_t router = start;
    while (marks[router].measured != space_.columns) {
      marks[router].measured = space_.columns;
      const SolvedTable::Way* const way = old_.way_from(router, column_);
      if (way == nullptr) {
        marks[router].old_km = router == destination_ ? 0 : kNoWay;
        break;
      }
      marks[router].old_km = way->km + damage_.graph_.toll_km(way->to);
      space_.walked.push_back(std::exchange(router, way->to));
    }
    for (uint32_t km = marks[router].old_km; !space_.walked.empty(); space_.walked.pop_back())
      km = marks[space_.walked.back()].old_km += km;
    return marks[start].old_km;
  }

  static constexpr uint32_t kNoWay = UINT32_MAX;

  const RouteDamage& damage_;
  const SolvedTable& old_;
  uint32_t column_, destination_;
  size_t most_;
  Space& space_;
  std::vector<uint32_t>& routers_;
};

std::optional<RouteDamage> RouteDamage::assess(const SweepGraph& graph, const SolvedTable& old,
                                               const SolvedTable::Inputs& now,
                                               std::vector<uint32_t> differing) {
  constexpr size_t kMostHubs = 8;
  RouteDamage damage{graph, old, now};
  std::map<uint32_t, std::vector<uint32_t>> gained;  // For each satellite, the far ends of its new links.
  for (const uint32_t router : differing) {
    const std::span<const SolvedTable::Way> before = old.inputs.ways_of(router), after = now.ways_of(router);
    for (const SolvedTable::Way& way : before) {
      if (std::ranges::count(after, way) == 0) damage.lost_.emplace_back(router, &way);
    }
    for (const SolvedTable::Way& way : after) {
      if (router < graph.satellites && std::ranges::count(before, way) == 0) gained[router].push_back(way.to);
    }
  }
  std::vector<uint32_t> hubs;
  while (!gained.empty()) {
    if (hubs.size() == kMostHubs) return std::nullopt;
    const auto busiest =
        std::ranges::max_element(gained, {}, [](const auto& entry) { return entry.second.size(); });
    hubs.push_back(busiest->first);
    gained.erase(busiest);
    for (auto& [satellite, ends] : gained) std::erase(ends, hubs.back());
    std::erase_if(gained, [](const auto& entry) { return entry.second.empty(); });
  }
  for (const uint32_t satellite : hubs) damage.hubs_.push_back(damage.hub_at(satellite));
  damage.differing_ = std::move(differing);
  return damage;
}

// Dijkstra's search. Links are as long both ways, so the distances are also those from the hub.
RouteDamage::Hub RouteDamage::hub_at(uint32_t satellite) const {
  Hub hub{satellite, std::vector(graph_.routers, SweepGraph::kFar), std::vector(graph_.routers, UINT32_MAX)};
  using Reached = std::pair<uint32_t, uint32_t>;  // A distance and a router.
  std::priority_queue<Reached, std::vector<Reached>, std::greater<>> open;
  open.emplace(hub.km[satellite] = 0, satellite);
  while (!open.empty()) {
    const auto [km, router] = open.top();
    open.pop();
    if (km > hub.km[router]) continue;
    for (const SolvedTable::Way& way : now_.ways_of(router)) {
      const uint32_t total = km + graph_.toll_km(router) + way.km;
      if (total >= hub.km[way.to]) continue;
      hub.next[way.to] = router;
      open.emplace(hub.km[way.to] = total, way.to);
    }
  }
  return hub;
}

bool RouteDamage::list(uint32_t old_column, size_t most, Space& space, std::vector<uint32_t>& routers) const {
  Search search{*this, old_column, most, space, routers};
  for (const uint32_t router : differing_) search.add(router);
  search.follow_lost_links();
  for (const Hub& hub : hubs_) search.follow_new_links(hub);
  return search.is_within_limit();
}

}  // namespace skein
