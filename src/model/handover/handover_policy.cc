#include "model/handover/handover_policy.hh"

#include "base/random.hh"
#include "model/handover/spread_draws.hh"
#include "model/routing/ground_routes.hh"

namespace skein {
namespace {

using Kind = HandoverSettings::Policy;

constexpr double kRounding = 1e-6;

// `longest` picks as `highest` does at dilation 0, where every satellite stays in view for ever.
Kind kind_of(const Scenario& scenario) {
  const Kind kind = scenario.handover.policy;
  return (kind == Kind::kLongest || kind == Kind::kCapacity) && scenario.time.dilation == 0 ? Kind::kSticky
                                                                                            : kind;
}

// The distance between two unit vectors, straight up and towards an elevation. Unlike the sine, it obeys the
// triangle inequality.
double zenith_chord(double sine) { return std::sqrt(std::max(0.0, 2 - 2 * sine)); }

// Bounds on a satellite's zenith chord and range, over all the sites of a patch.
struct Bounds {
  double least_chord, most_chord, least_range_m, most_range_m;

  Bounds(const Patch& patch, Vec3 satellite) {
    const Look look{patch.centre, satellite};
    const double range = look.range_m(), chord = zenith_chord(look.height_m / range);
    // The Dunkl-Williams inequality: directions a and b differ by at most 2 |a - b| / (|a| + |b|).
    const double doubt =
        2 * patch.radius_m / std::max(2 * range - patch.radius_m, range) + patch.tilt + kRounding;
    least_chord = chord - doubt;
    most_chord = chord + doubt;
    least_range_m = range - patch.radius_m - 1;
    most_range_m = range + patch.radius_m + 1;
  }

  bool is_surely_within(const Horizon& horizon) const {
    return most_chord <= zenith_chord(horizon.min_sine()) && most_range_m <= horizon.max_range_m();
  }
};

template <typename Score>
NodeId best_of(std::span<const uint32_t> candidates, const Sky& sky, const Site& site, const Horizon& horizon,
               Score score_of) {
  NodeId best = kNoNode;
  double best_score = -std::numeric_limits<double>::infinity();
  for (const uint32_t satellite : candidates) {
    const double score = score_of(satellite);
    if (score > best_score && sky.holds(site, horizon, satellite)) {
      best = NodeId{satellite};
      best_score = score;
    }
  }
  return best;
}

}  // namespace

HandoverPolicy::HandoverPolicy(const Network& network, const Sky& sky, const Horizon& horizon, uint64_t epoch,
                               const Calendar* grid)
    : network_(network),
      kind_(kind_of(network.scenario())),
      earth_(network.scenario().earth),
      sky_(sky),
      horizon_(horizon) {
  const Calendar& calendar = grid != nullptr ? *grid : network.calendar();
  is_loyal_ = is_loyal(network, calendar, epoch);
  spread_key_ = key_of(network.scenario().seed, Purpose::kSpread, calendar.regular_slot(epoch));
}

bool HandoverPolicy::is_loyal(const Network& network, const Calendar& calendar, uint64_t epoch) {
  switch (network.scenario().handover.policy) {
    case Kind::kSticky:
    case Kind::kLongest:
    case Kind::kCapacity:
      return true;
    case Kind::kSpread:
    case Kind::kGround:
      return !calendar.starts_regular_slot(epoch);
    case Kind::kHighest:
      // Positions are the same throughout a regular slot's first stretch. So it picks the same satellite
      // again, or one that an event has just restored.
      return !calendar.starts_regular_slot(calendar.stretch_start(epoch));
  }
  __builtin_unreachable();
}

bool HandoverPolicy::needs_links(const Scenario& scenario) {
  switch (scenario.handover.policy) {
    case Kind::kHighest:
    case Kind::kSticky:
    case Kind::kLongest:
    case Kind::kSpread:
      return false;
    case Kind::kGround:
    case Kind::kCapacity:
      return true;
  }
  __builtin_unreachable();
}

void HandoverPolicy::survey(const Network& network, uint64_t epoch, Sky& sky) {
  const Scenario& scenario = network.scenario();
  switch (scenario.handover.policy) {
    case Kind::kHighest:
    case Kind::kSticky:
    case Kind::kSpread:
    case Kind::kGround:
      return;
    case Kind::kCapacity:
      sky.loads = network.loads_during(network.epoch_start(sky.calendar->stretch_start(epoch)),
                                       network.epoch_start(sky.calendar->stretch_end(epoch)));
      [[fallthrough]];
    case Kind::kLongest:
      if (!sky.loads && network.terminals() == network.endpoints()) return;  // They work out what they need.
      sky.tracks.resize(network.satellites());
      for (const uint32_t satellite : sky.up)
        sky.tracks[satellite] = {scenario.earth, sky.at_start[satellite], sky.at_end[satellite]};
      return;
  }
}

void HandoverPolicy::survey_links(const Network& network, const Slot& slot, Sky& sky) {
  if (network.scenario().handover.policy != Kind::kGround) return;
  GroundRoutes routes{ways_off_the_sky(network.scenario())};
  find_ground_routes(network, slot, routes);
  sky.km_to_ground = routes.narrow_km();
}

size_t HandoverPolicy::prune(const Patch& patch, std::span<uint32_t> candidates) const {
  constexpr double kWidestWorthPruningM = 220e3;
  if (patch.radius_m > kWidestWorthPruningM) return candidates.size();
  switch (kind_) {
    case Kind::kHighest:
    case Kind::kSticky:
      return prune_by(patch, candidates, [](uint32_t, const Bounds& bounds, bool at_best) {
        return -(at_best ? bounds.least_chord : bounds.most_chord);
      });
    case Kind::kLongest:
    case Kind::kCapacity:
      return prune_by(patch, candidates, [&](uint32_t satellite, const Bounds&, bool at_best) {
        const double angle = patch.tilt * 1.01 + kRounding;  // An arc is a little longer than its chord.
        return sky_.tracks[satellite].slots_in_view(patch.centre.up, horizon_, at_best ? angle : -angle);
      });
    case Kind::kGround:
      return prune_by(patch, candidates, [&](uint32_t satellite, const Bounds& bounds, bool at_best) {
        return ground_score(satellite, at_best ? bounds.least_range_m : bounds.most_range_m);
      });
    case Kind::kSpread:
      return candidates.size();
  }
  __builtin_unreachable();
}

// Drops a candidate if its best score in the patch is below the worst score of another that is in reach of
// the whole patch.
template <typename Score>
size_t HandoverPolicy::prune_by(const Patch& patch, std::span<uint32_t> candidates, Score score_of) const {
  thread_local std::vector<double> best_scores;
  best_scores.resize(candidates.size());
  double to_beat = -std::numeric_limits<double>::infinity();
  for (size_t at = 0; at < candidates.size(); ++at) {
    const uint32_t satellite = candidates[at];
    const Bounds bounds{patch, sky_.at_start[satellite]};
    best_scores[at] = score_of(satellite, bounds, true);
    if (best_scores[at] <= to_beat) continue;
    const double worst_score = score_of(satellite, bounds, false);
    if (worst_score > to_beat && bounds.is_surely_within(horizon_) &&
        Bounds{patch, sky_.at_end[satellite]}.is_surely_within(horizon_))
      to_beat = worst_score;
  }
  size_t kept = 0;
  for (size_t at = 0; at < candidates.size(); ++at) {
    candidates[kept] = candidates[at];
    kept += best_scores[at] >= to_beat;
  }
  return kept;
}

NodeId HandoverPolicy::pick(uint32_t terminal, const Site& site, std::span<const uint32_t> candidates) const {
  switch (kind_) {
    case Kind::kHighest:
    case Kind::kSticky:
      return highest(site, candidates);
    case Kind::kLongest:
    case Kind::kCapacity:  // For endpoints and cells. CapacitySeating has the last word.
      return longest(site, candidates);
    case Kind::kSpread:
      return any(terminal, site, candidates);
    case Kind::kGround:
      return best_of(candidates, sky_, site, horizon_, [&](uint32_t satellite) {
        return ground_score(satellite, Look{site, sky_.at_start[satellite]}.range_m());
      });
  }
  __builtin_unreachable();
}

// Of satellites with no way to the ground, the nearest scores best.
double HandoverPolicy::ground_score(uint32_t satellite, double range_m) const {
  return -(range_m + 1000.0 * sky_.km_to_ground[satellite]);
}

// The highest satellite nearly always stays in reach for the slot. So it is found first, without branches,
// and only then checked.
NodeId HandoverPolicy::highest(const Site& site, std::span<const uint32_t> candidates) const {
  const auto rank_of = [&](uint32_t satellite) { return Look{site, sky_.at_start[satellite]}.rank(); };
  uint32_t top = 0;
  double top_rank = -1;
  for (const uint32_t satellite : candidates) {
    const double rank = rank_of(satellite);
    top ^= (top ^ satellite) & -static_cast<uint32_t>(rank > top_rank);
    top_rank = std::max(top_rank, rank);
  }
  if (top_rank > -1 && sky_.holds(site, horizon_, top)) return NodeId{top};
  return best_of(candidates, sky_, site, horizon_, rank_of);
}

NodeId HandoverPolicy::longest(const Site& site, std::span<const uint32_t> candidates) const {
  return best_of(candidates, sky_, site, horizon_, [&](uint32_t satellite) {
    if (!sky_.tracks.empty()) return sky_.tracks[satellite].slots_in_view(site.up, horizon_);
    if (!sky_.holds(site, horizon_, satellite)) return 0.0;
    return GroundTrack{earth_, sky_.at_start[satellite], sky_.at_end[satellite]}.slots_in_view(site.up,
                                                                                               horizon_);
  });
}

// Each satellite has a draw of its own, so the choice does not depend on which others are candidates.
// Most candidates are in reach, so one of the first few nearly always is.
NodeId HandoverPolicy::any(uint32_t terminal, const Site& site, std::span<const uint32_t> candidates) const {
  constexpr size_t kTries = 6;
  const uint64_t key = key_of(spread_key_, network_.draw_key(terminal));
  if (candidates.size() > kTries && candidates.size() <= SpreadDraws::kMost) {
    SpreadDraws draws{key, candidates};
    for (size_t tries = 0; tries < kTries; ++tries, draws.drop_top()) {
      if (sky_.holds(site, horizon_, candidates[draws.top()])) return NodeId{candidates[draws.top()]};
    }
  }
  return best_of(candidates, sky_, site, horizon_,
                 [&](uint32_t satellite) { return static_cast<double>(spread_draw(key, satellite)); });
}

}  // namespace skein
