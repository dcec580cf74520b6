#include "model/topology/areas.hh"

#include <algorithm>
#include <array>

#include "model/orbit/trig.hh"
#include "model/topology/network.hh"

namespace skein {
namespace {

// The sites in an area's region, or all of them if it has none.
struct Cap {
  Vec3 axis{};
  double least_cosine = -2;

  Cap(const Scenario& scenario, const Area& area) {
    constexpr double kMeanRadiusM = 6'371'000;
    if (area.radius_m == 0) return;
    axis = site_at(scenario.earth, {area.lat_deg, area.lon_deg}).up;
    least_cosine = trig::sincos(area.radius_m / kMeanRadiusM).cos;
  }

  bool holds(const Site& site) const { return dot(site.up, axis) >= least_cosine; }
  // By the chords between directions, which obey the triangle inequality.
  bool may_hold_some_of(const Patch& patch) const {
    constexpr double kRounding = 1e-6;
    const Vec3 offset = patch.centre.up - axis;
    return std::sqrt(dot(offset, offset)) <= std::sqrt(2 - 2 * least_cosine) + patch.tilt + kRounding;
  }
};

// Adds a copy of the event for each of a moving endpoint's stays in the cap.
void add_stays(const Network& network, const Cap& cap, const PlannedEvent& planned,
               std::vector<PlannedEvent>& events) {
  constexpr double kMostRadiansPerS = 2e-3, kLongestStep = 1e9;  // Nothing is as fast, except in a jump.
  const Scenario& scenario = network.scenario();
  const double most_per_epoch = kMostRadiansPerS * scenario.time.dilation * to_seconds(scenario.time.epoch);
  const auto site_in = [&](uint64_t epoch) {
    return network.terminal_site(network.terminal_of(planned.node), epoch);
  };
  const uint64_t end =
      std::min(planned.end_epoch, network.epoch_at(RunTime{scenario.duration + scenario.grace}) + 1);
  bool was_inside = false;
  for (uint64_t epoch = planned.first_epoch; epoch < end;) {
    const Site site = site_in(epoch);
    const bool is_inside = cap.holds(site);
    if (is_inside && !was_inside) {
      events.push_back(planned);
      events.back().first_epoch = epoch;
      events.back().epochs_late = epoch - planned.first_epoch;
    }
    if (std::exchange(was_inside, is_inside) && !is_inside) events.back().end_epoch = epoch;
    const double to_edge = std::fabs(trig::acos(dot(site.up, cap.axis)) - trig::acos(cap.least_cosine));
    auto step = static_cast<uint64_t>(std::clamp(to_edge / most_per_epoch, 1.0, kLongestStep));
    step = std::min(step, end - epoch);
    while (step > 1 && cap.holds(site_in(epoch + step)) != is_inside) step /= 2;
    epoch += step;
  }
}

}  // namespace

std::shared_ptr<const Areas> Areas::extend(std::shared_ptr<const Areas> known, const Network& network,
                                           std::vector<PlannedEvent>& events) {
  std::shared_ptr<Areas> copy;
  for (PlannedEvent planned : std::exchange(events, {})) {
    const std::optional<Area>& area = planned.event->area;
    if (!area) {
      events.push_back(planned);
      continue;
    }
    const auto number = static_cast<size_t>(std::ranges::find(known->areas_, *area) - known->areas_.begin());
    if (number == known->areas_.size()) {
      if (!copy) known = copy = std::make_shared<Areas>(*known);
      copy->add(network, *area);
    }
    planned.node = known->nodes_[number];
    events.push_back(planned);
    planned.region = planned.node;
    const Cap cap{network.scenario(), *area};
    for (uint32_t endpoint = 0; endpoint < network.endpoints() && area->group.empty(); ++endpoint) {
      planned.node = network.terminal_node(endpoint);
      if (planned.event->rain_mm_h && network.moves(endpoint) && network.scenario().time.dilation > 0) {
        add_stays(network, cap, planned, events);
        continue;
      }
      if (!network.is_server(planned.node) && !network.is_ground_link(planned.node) &&
          cap.holds(network.terminal_site(endpoint, planned.first_epoch)))
        events.push_back(planned);
    }
  }
  return known;
}

void Areas::add(const Network& network, const Area& area) {
  const NodeId node = network.terminal_node(network.terminals() + static_cast<uint32_t>(areas_.size()));
  areas_.push_back(area);
  nodes_.push_back(node);
  first_synthetic_ = network.routers() + network.endpoints();
  set_of_.resize(network.terminals() - network.endpoints());

  const Cap cap{network.scenario(), area};
  std::vector<bool> is_named;
  for (const TerminalGroup& group : network.scenario().terminal_groups)
    is_named.push_back(area.group.empty() || area.group == group.name);
  std::vector<uint32_t> grown(sets_.size());  // What each set becomes with this area in it, once known.
  const auto include = [&](uint32_t terminal) {
    if (!is_named[network.group_of(terminal)] || !cap.holds(network.terminal_site(terminal))) return;
    uint32_t& set = set_of_[terminal - network.endpoints()];
    if (grown[set] == 0) {
      grown[set] = static_cast<uint32_t>(sets_.size());
      sets_.push_back(sets_[set]);
      sets_.back().push_back(node);
    }
    set = grown[set];
  };
  // The cap is the search's one candidate.
  const auto narrow = [&](const Patch& patch, std::span<const uint32_t>, uint32_t*) -> size_t {
    return cap.may_hold_some_of(patch) ? 1 : 0;
  };
  for (const auto& entry : network.terminal_trees()) {
    const SiteTree& tree = entry.second;
    const auto visit = [&](const Patch& patch, std::span<const uint32_t>) {
      std::ranges::for_each(tree.members(patch), include);
    };
    for (const uint32_t region : tree.regions()) tree.search(region, std::array{0U}, narrow, visit);
  }
}

}  // namespace skein
