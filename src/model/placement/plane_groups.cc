#include "model/placement/plane_groups.hh"

#include <algorithm>
#include <numeric>

namespace skein {
namespace {

// A way through a gateway is hardly longer, and no cut avoids those.
constexpr Nanos kLongEnough = std::chrono::milliseconds{3};
// Waiting for each other this often costs more than any imbalance.
constexpr Nanos kTooShort = std::chrono::microseconds{500};

class Groups {
 public:
  explicit Groups(std::span<const double> weights)
      : first_(weights.size()), weights_(weights.begin(), weights.end()), count_(weights.size()) {
    std::iota(first_.begin(), first_.end(), 0);
  }

  // Returns the weight of the group that they make.
  double join(const PlaneSurvey::Neighbours& pair) {
    const uint32_t a = first_of(pair.a), b = first_of(pair.b);
    if (a == b) return weights_[a];
    --count_;
    first_[std::max(a, b)] = std::min(a, b);
    return weights_[std::min(a, b)] = weights_[a] + weights_[b];
  }
  size_t count() const { return count_; }

  std::vector<uint32_t> numbered() {
    std::vector<uint32_t> group_of(first_.size());
    uint32_t next = 0;
    for (uint32_t plane = 0; plane < group_of.size(); ++plane)
      group_of[plane] = first_of(plane) == plane ? next++ : group_of[first_of(plane)];
    return group_of;
  }

 private:
  uint32_t first_of(uint32_t plane) {
    while (first_[plane] != plane) plane = first_[plane] = first_[first_[plane]];
    return plane;
  }

  std::vector<uint32_t> first_;
  std::vector<double> weights_;
  size_t count_;
};

}  // namespace

std::vector<uint32_t> group_planes(std::span<const PlaneSurvey::Neighbours> neighbours,
                                   std::span<const double> plane_weights, std::span<const double> speeds,
                                   double easy_share) {
  std::vector<PlaneSurvey::Neighbours> shortest_first(neighbours.begin(), neighbours.end());
  std::ranges::stable_sort(shortest_first, {}, &PlaneSurvey::Neighbours::delay);
  const double largest_share = std::ranges::max(speeds) / std::accumulate(speeds.begin(), speeds.end(), 0.0);
  const double most_weight =
      std::max(largest_share, easy_share) * std::accumulate(plane_weights.begin(), plane_weights.end(), 0.0);

  Nanos keep_under = kLongEnough;
  Groups trial{plane_weights};
  for (const PlaneSurvey::Neighbours& pair : shortest_first) {
    if (pair.delay >= keep_under) break;
    const bool is_too_heavy = trial.join(pair) > most_weight && pair.delay >= kTooShort;
    const bool are_too_few = trial.count() < speeds.size();
    if (!is_too_heavy && !are_too_few) continue;
    // Once this link is cut, nothing is won by keeping others that are nearly as long.
    keep_under = std::max(pair.delay * 9 / 10, are_too_few ? Nanos{0} : kTooShort);
    break;
  }

  Groups groups{plane_weights};
  for (const PlaneSurvey::Neighbours& pair : shortest_first) {
    if (pair.delay < keep_under) groups.join(pair);
  }
  return groups.numbered();
}

}  // namespace skein
