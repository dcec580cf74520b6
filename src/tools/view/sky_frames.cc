#include "tools/view/sky_frames.hh"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "model/scenario/without_terminals.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

// In a minute a low orbit strays 4 km from its chord, which is under a pixel.
constexpr double kOrbitStepS = 60;
// The browser goes on with one reel while it learns of the next and fetches it.
constexpr Nanos kOverlap = 2s;

Nanos step_for(double dilation) {
  const double seconds = std::clamp(kOrbitStepS / std::max(dilation, 1.0), 0.1, 5.0);
  return Nanos{static_cast<int64_t>(seconds * 1e9)};
}

template <typename Numbers>
std::string bytes_of(const Numbers& numbers) {
  return {reinterpret_cast<const char*>(numbers.data()), numbers.size() * sizeof numbers[0]};
}

Scenario without_load(Scenario scenario) {
  scenario.cells.clear();
  scenario.events.clear();
  return without_terminals(std::move(scenario));
}

}  // namespace

SkyFrames::SkyFrames(Scenario scenario)
    : time_(scenario.time),
      earth_radius_m_(equator_radius_m(scenario.earth)),
      network_(without_load(std::move(scenario))),
      step_(step_for(time_.dilation)),
      reel_(step_ * ((1s - 1ns) / step_ + 1)) {}

std::vector<std::string> SkyFrames::servers() const {
  std::vector<std::string> names;
  for (const Endpoint& endpoint : network_.scenario().endpoints)
    if (endpoint.gateway) names.push_back(endpoint.name);
  return names;
}

std::vector<std::pair<uint32_t, uint32_t>> SkyFrames::carried() const {
  std::vector<std::pair<uint32_t, uint32_t>> pairs;
  for (uint32_t node = network_.routers(); const Endpoint& endpoint : network_.scenario().endpoints) {
    if (endpoint.satellite) pairs.emplace_back(node, *endpoint.satellite);
    ++node;
  }
  return pairs;
}

RunTime SkyFrames::next_slot(RunTime time) const { return next_slot(network_.calendar(), time); }

RunTime SkyFrames::next_slot(const Calendar& grid, RunTime time) const {
  return network_.epoch_start(grid.stretch_end(network_.epoch_at(std::max(time, RunTime{}))));
}

std::map<std::string, int64_t> SkyFrames::next_own_slots_ns(RunTime time) const {
  std::map<std::string, int64_t> starts;
  for (uint32_t dish = 0; dish < network_.endpoints(); ++dish) {
    const Endpoint& endpoint = network_.scenario().endpoints[dish];
    if (endpoint.settings.phase) starts[endpoint.name] = to_ns(next_slot(network_.grid_of(dish), time));
  }
  return starts;
}

std::vector<std::string> SkyFrames::ground_links() const {
  std::vector<std::string> names;
  for (uint32_t link = 0; link < network_.endpoints(); ++link) {
    const NodeId node = network_.terminal_node(link);
    if (network_.is_ground_link(node)) names.push_back(network_.name(node));
  }
  return names;
}

std::string SkyFrames::encode(int64_t reel) const {
  const RunTime first{reel * reel_};
  const size_t count = network_.constellation().size();
  const auto frames = static_cast<size_t>((reel_ + kOverlap - 1ns) / step_ + 2);
  std::vector<Vec3> positions(frames * count);
  for (size_t frame = 0; frame < frames; ++frame)
    network_.constellation().positions(time_.orbit_time(first + step_ * static_cast<int64_t>(frame)),
                                       std::span(positions).subspan(frame * count, count));

  double farthest = earth_radius_m_ * earth_radius_m_;
  for (const Vec3& position : positions) farthest = std::max(farthest, dot(position, position));
  const double unit_m = std::sqrt(farthest) / INT16_MAX;
  std::vector<int16_t> coordinates;
  coordinates.reserve(3 * positions.size());
  for (const Vec3& position : positions)
    for (const double metres : {position.x, position.y, position.z})
      coordinates.push_back(static_cast<int16_t>(metres / unit_m));
  return bytes_of(std::array{static_cast<double>(to_ns(first)), static_cast<double>(step_.count()),
                             unit_m / earth_radius_m_}) +
         bytes_of(coordinates);
}

}  // namespace skein
