#include "model/scenario/obstructions.hh"

#include <algorithm>
#include <cmath>

namespace skein {

// Each distance is negative inside, and no more than the angle to the sector's edge.
Obstructions::Cover SectorList::at(Bearing bearing) const {
  const auto [azimuth, elevation] = bearing;
  const double degrees_across = trig::degrees(trig::cos(trig::radians(elevation)));
  double nearest = 90;
  for (const Sector& sector : sectors_) {
    double distance = sector.top_deg < 90 ? elevation - sector.top_deg : -90;
    if (sector.bottom_deg > 0) distance = std::max(distance, sector.bottom_deg - elevation);
    if (sector.width_deg < 360 && distance < nearest) {
      const double half = trig::radians(sector.width_deg / 2);
      const double beside = std::fabs(trig::centred(trig::radians(azimuth - sector.from_deg) - half)) - half;
      distance =
          std::max(distance, degrees_across * trig::sin(std::clamp(beside, -trig::kPi / 2, trig::kPi / 2)));
    }
    nearest = std::min(nearest, distance);
  }
  return {nearest <= 0, std::fabs(nearest)};
}

// A pass from each of two opposite corners finds every pixel's distance from the nearest that differs.
SkyMap::SkyMap(Picture picture)
    : picture_(std::move(picture)),
      rings_alike_(picture_.is_blocked.size(), static_cast<uint16_t>(picture_.side)) {
  const size_t side = picture_.side;
  const auto learn_from_neighbours = [&](size_t pixel) {
    for (const size_t row : {pixel / side - 1, pixel / side, pixel / side + 1}) {
      for (const size_t column : {pixel % side - 1, pixel % side, pixel % side + 1}) {
        if (row >= side || column >= side) continue;
        const size_t other = row * side + column;
        const bool is_alike = picture_.is_blocked[other] == picture_.is_blocked[pixel];
        rings_alike_[pixel] = std::min<uint16_t>(rings_alike_[pixel], is_alike ? rings_alike_[other] + 1 : 0);
      }
    }
  };
  for (size_t pixel = 0; pixel < side * side; ++pixel) learn_from_neighbours(pixel);
  for (size_t pixel = side * side; pixel-- > 0;) learn_from_neighbours(pixel);
}

Obstructions::Cover SkyMap::at(Bearing bearing) const {
  const double half = static_cast<double>(picture_.side) / 2, pixels_per_deg = half / picture_.rim_deg;
  const Bearing middle = picture_.boresight.value_or(Bearing{0, 90});
  const trig::SinCos turn = trig::sincos(trig::radians(bearing.azimuth_deg - middle.azimuth_deg));
  const double from_zenith = 90 - bearing.elevation_deg;
  const double right = from_zenith * turn.sin, ahead = from_zenith * turn.cos - (90 - middle.elevation_deg);
  // Beyond the disc, its last whole pixel decides.
  const double scale = std::min(pixels_per_deg, (half - 1) / std::sqrt(right * right + ahead * ahead));
  const auto row = static_cast<size_t>(half + scale * (picture_.boresight ? ahead : -ahead));
  const size_t pixel = row * picture_.side + static_cast<size_t>(half + scale * right);
  // The map stretches no angle above the horizon by more than this.
  constexpr double kMostStretch = trig::kPi / 2;
  const double margin_deg = rings_alike_[pixel] / pixels_per_deg / kMostStretch;
  return {picture_.is_blocked[pixel], std::clamp(bearing.elevation_deg, 0.0, margin_deg)};
}

}  // namespace skein
