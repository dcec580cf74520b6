#include "model/timeline/far_epoch.hh"

#include "model/handover/handover_policy.hh"
#include "model/timeline/epoch_builder.hh"
#include "model/topology/cells.hh"

namespace skein {
namespace {

// The last regular slot by `epoch` in which no choice depends on an earlier one.
uint64_t last_fresh_start(const Network& network, uint64_t epoch) {
  const Calendar& calendar = network.calendar();
  const auto regular_start = [&](uint64_t within) {
    while (!calendar.starts_regular_slot(within = calendar.stretch_start(within))) --within;
    return within;
  };
  uint64_t start = regular_start(epoch);
  if (HandoverPolicy::is_loyal(network, calendar, start)) return 0;
  for (auto event = calendar.events().rbegin(); event != calendar.events().rend(); ++event) {
    if (event->handover_to != kNoNode && event->covers(start) &&
        stays_in_reach(network, calendar, *event, event->handover_to, start))
      start = regular_start(event->first_epoch);
  }
  return start;
}

// Follows the terminals that choose together with one endpoint.
class ChoiceFollower {
 public:
  ChoiceFollower(const Network& network, uint32_t endpoint)
      : network_(network),
        calendar_(network.calendar()),
        terminals_{endpoint},
        at_start_(network.satellites()),
        at_end_(network.satellites()),
        hidden_until_(network.satellites()) {
    if (const auto cell = network.terminal_settings(endpoint).cell) terminals_ = members_of(network, *cell);
    has_own_choices_ = std::ranges::any_of(terminals_, [&](uint32_t one) {
      return network.terminal_settings(one).phase || avoids_another(one);
    });
    BuildOptions options{.only_to = network.terminal_node(endpoint), .routes = false};
    if (!has_own_choices_ && !goes_by_others()) options.choosers = terminals_;
    std::erase_if(options.choosers, [&](uint32_t terminal) { return terminal >= network.endpoints(); });
    builder_ = std::make_unique<SlotBuilder>(network, std::move(options));
  }

  // Dishes that avoid each other and choose in turns never forget.
  bool may_choose_in_turns() const {
    return !network_.own_grids().empty() &&
           std::ranges::any_of(terminals_, [&](uint32_t one) { return avoids_another(one); });
  }

  // Both start stretches. Returns the slot that ends at `end`, if any.
  std::shared_ptr<const Slot> follow(uint64_t start, uint64_t end) {
    while (start < end) {
      const uint64_t next = calendar_.stretch_end(start);
      if (next == end || !all_stay(start, next)) {
        locate(start, next);
        for (; start < next; start = calendar_.slot_end(start))
          slot_ = builder_->pass_over(start, at_start_, at_end_);
      }
      start = next;
    }
    return slot_;
  }

 private:
  bool avoids_another(uint32_t terminal) const {
    return terminal < network_.endpoints() && !network_.scenario().endpoints[terminal].dish.avoids.empty();
  }

  bool goes_by_others() const {
    return network_.scenario().handover.policy == HandoverSettings::Policy::kCapacity;
  }

  bool all_stay(uint64_t start, uint64_t end) const {
    if (goes_by_others() || has_own_choices_ || !slot_ || !slot_->forced.empty() ||
        !HandoverPolicy::is_loyal(network_, calendar_, start) || calendar_.slot_end(start) < end ||
        !calendar_.events_at(start).empty())
      return false;
    const NodeId satellite = slot_->satellite_of[terminals_.front()];
    if (satellite == kNoNode) return false;
    const Vec3 first = network_.position(start, satellite), last = network_.position(end, satellite);
    return std::ranges::all_of(terminals_, [&](uint32_t terminal) {
      const Horizon& horizon = network_.terminal_horizon(terminal);
      const auto holds_from = [&](const Site& site) {
        return horizon.admits({site, first}) && horizon.admits({site, last});
      };
      return slot_->satellite_of[terminal] == satellite &&
             holds_from(network_.terminal_site(terminal, start)) &&
             holds_from(network_.terminal_site(terminal, end));
    });
  }

  // A satellite that cannot yet have risen is left where it was last seen, under the horizon.
  void locate(uint64_t start, uint64_t end) {
    // Nothing in orbit is as fast, and no two horizons in a cell differ by a larger sine.
    constexpr double kMostMetresPerS = 12e3, kTilt = 0.1, kLongestS = 1e6;
    if (has_own_choices_ || HandoverPolicy::needs_links(network_.scenario()) ||
        std::ranges::any_of(terminals_, [&](uint32_t terminal) { return network_.moves(terminal); })) {
      network_.positions(start, at_start_);
      return network_.positions(end, at_end_);
    }
    const Site site = network_.terminal_site(terminals_.front());
    const OrbitTime now = network_.scenario().time.orbit_time(network_.epoch_start(start));
    for (uint32_t satellite = 0; satellite < network_.satellites(); ++satellite) {
      if (slot_ && now < hidden_until_[satellite]) continue;
      at_start_[satellite] = at_end_[satellite] = network_.position(start, NodeId{satellite});
      const Look look{site, at_start_[satellite]};
      const double depth_m =
          -look.height_m - (terminals_.size() > 1 ? kTilt * (look.range_m() + 2 * kWidestCellM) : 0);
      if (depth_m <= 0) at_end_[satellite] = network_.position(end, NodeId{satellite});
      hidden_until_[satellite] = now + std::chrono::seconds{static_cast<int64_t>(
                                           std::min(depth_m / kMostMetresPerS / (1 + kTilt), kLongestS))};
    }
  }

  const Network& network_;
  const Calendar& calendar_;
  std::unique_ptr<SlotBuilder> builder_;
  std::vector<uint32_t> terminals_;
  bool has_own_choices_ = false;  // See OwnChoices.
  std::vector<Vec3> at_start_, at_end_;
  std::vector<OrbitTime> hidden_until_;
  std::shared_ptr<const Slot> slot_;
};

}  // namespace

Epoch far_epoch(const Network& network, EndpointId endpoint, uint64_t number) {
  // Routes remember a link that is lost until they have converged, and `ground` goes by them.
  const Nanos memory = network.scenario().routing.convergence + 2 * network.scenario().time.epoch;
  const uint64_t fresh = last_fresh_start(
      network, network.epoch_at(network.epoch_start(last_fresh_start(network, number)) - memory));
  const uint64_t start = network.calendar().stretch_start(number);
  ChoiceFollower follower{network, index_of(endpoint)};
  EpochBuilder builder{network, {.only_to = network.endpoint_node(endpoint), .routes = false}};
  builder.resume(whole_sky(network), start,
                 follower.follow(follower.may_choose_in_turns() ? 0 : fresh, start));
  builder.skip_to(number);
  Epoch epoch;
  builder.build_next(epoch);
  return epoch;
}

}  // namespace skein
