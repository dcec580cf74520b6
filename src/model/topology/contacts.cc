#include "model/topology/contacts.hh"

#include <algorithm>
#include <cmath>

namespace skein {
namespace {

// Follows one satellite from one station.
class PassFinder {
 public:
  PassFinder(const Network& network, NodeId satellite, NodeId station)
      : network_(network),
        satellite_(satellite),
        station_(station),
        horizon_(network.is_router(station) ? network.gateway_horizon()
                                            : network.terminal_horizon(network.terminal_of(station))) {}

  bool is_in_reach(uint64_t epoch) const { return horizon_.admits(look_at(epoch)); }

  // The first epoch after `from`, and up to `last`, in which is_in_reach() differs.
  std::optional<uint64_t> next_change(uint64_t from, uint64_t last) const {
    Look look = look_at(from);
    const bool was_in_reach = horizon_.admits(look);
    uint64_t same = from, other = from;
    while (horizon_.admits(look) == was_in_reach) {
      if (other >= last) return std::nullopt;
      same = other;
      other += step_from(look, last - other);
      look = look_at(other);
    }
    while (other - same > 1) {
      const uint64_t middle = same + (other - same) / 2;
      (is_in_reach(middle) == was_in_reach ? same : other) = middle;
    }
    return other;
  }

 private:
  Look look_at(uint64_t epoch) const {
    return {network_.is_router(station_) ? network_.gateway_site(index_of(station_) - network_.satellites())
                                         : network_.terminal_site(network_.terminal_of(station_), epoch),
            network_.position(epoch, satellite_)};
  }

  // For so many epochs the satellite cannot get to the edge of the station's reach.
  uint64_t step_from(const Look& look, uint64_t most) const {
    constexpr double kFastestMPerS = 12e3, kLeastStepS = 1;
    const double sine = horizon_.min_sine();
    const double margin_m = std::min((look.height_m - sine * look.range_m()) / (1 + std::fabs(sine)),
                                     horizon_.max_range_m() - look.range_m());
    const double step_s = std::max(std::fabs(margin_m) / kFastestMPerS, kLeastStepS);
    const TimeSettings& time = network_.scenario().time;
    const double epoch_s = to_seconds(time.epoch) * time.dilation;
    if (step_s >= epoch_s * static_cast<double>(most)) return most;
    return std::max<uint64_t>(static_cast<uint64_t>(step_s / epoch_s), 1);
  }

  const Network& network_;
  NodeId satellite_, station_;
  const Horizon& horizon_;
};

}  // namespace

uint64_t most_epochs_to_contact(const TimeSettings& time) {
  const auto in_a_day = static_cast<double>(std::chrono::days{1} / time.epoch);
  return static_cast<uint64_t>(in_a_day / std::max(time.dilation, 1.0));
}

std::vector<Contact> find_contacts(const Network& network, NodeId satellite, uint64_t first, uint64_t last) {
  const uint64_t farthest = last + most_epochs_to_contact(network.scenario().time);
  std::vector<Contact> contacts;
  for (uint32_t node = network.satellites(); node < network.routers() + network.endpoints(); ++node) {
    const NodeId station{node};
    if (!network.is_router(station) && !network.is_tuned_to(network.terminal_of(station), satellite))
      continue;
    const PassFinder passes{network, satellite, station};
    std::optional<uint64_t> rise = passes.is_in_reach(first) ? first : passes.next_change(first, last);
    while (rise) {
      const std::optional<uint64_t> set = passes.next_change(*rise, farthest);
      contacts.push_back({station, *rise, set});
      rise = set ? passes.next_change(*set, last) : std::nullopt;
    }
  }
  std::ranges::stable_sort(contacts, {}, &Contact::first_epoch);
  return contacts;
}

}  // namespace skein
