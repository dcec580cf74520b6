#include "model/bucket/lump_noise.hh"

#include <algorithm>
#include <cmath>
#include <utility>

namespace skein {
namespace {

// A packet is near the top within so many deviations of the backlog.
constexpr double kNear = 2;
constexpr double kLumpsRemembered = 25;

double as_double(Ticks span) { return static_cast<double>(span.count()); }

}  // namespace

LumpNoise::Error LumpNoise::meet(const Arrival& packet) {
  // As at a bucket whose flows all run whole.
  if (packet.others == Ticks{0} && variance_ == 0 && lumps_squares_ == 0 && packet.time < busy_until_) {
    busy_until_ = packet.busy_after;
    has_been_full_ |= packet.is_dropped();
    return {};
  }
  const double backlog = as_double(std::max(packet.busy_before, packet.time) - packet.time);
  const double work = as_double(packet.work), others = as_double(packet.others);
  const double queue = as_double(packet.queue), room = std::max(queue - backlog, 0.0);
  if (packet.time >= busy_until_) {
    *this = {};
    variance_ = lumps_squares_ = all_squares_ = backlog * backlog;  // Only a lump can have left that unseen.
    all_work_ = last_lump_ = backlog;
  }
  busy_until_ = packet.busy_after;

  const double distance = has_been_full_ ? room : backlog, deviation = std::sqrt(variance_);
  Error error;
  if (others == 0 && room <= kNear * deviation && lumps_squares_ > 0)
    error.wrong_fate = lumps_squares_ / all_squares_;
  if (!packet.is_dropped()) {
    // Noise shortens a full queue and lengthens any other. A lump's other packets go ahead of it in both.
    error.wait_ticks = std::abs((has_been_full_ ? -1 : 1) * std::min(deviation, distance) + others);
    variance_ += work * others;
    if (others > 0) last_lump_ = work;
    const double memory = kLumpsRemembered * last_lump_, kept = memory > 0 ? memory / (memory + work) : 0;
    // What is left of it soon counts for nothing, and would become too small to reckon with quickly.
    lumps_squares_ = (lumps_squares_ < 1 ? 0 : kept * lumps_squares_) + work * others;
    all_squares_ = kept * all_squares_ + work * work;
    all_work_ = kept * all_work_ + work;
    return error;
  }
  if (!std::exchange(has_been_full_, true) && distance > 0)
    undue_drops_ = std::min(variance_ / distance, distance);
  if (others > 0) error.wrong_fate = std::clamp(undue_drops_ / work, 0.0, 1.0);
  undue_drops_ -= work;
  variance_ = lumps_squares_ == 0 ? 0 : lumps_squares_ / all_work_ * lumps_squares_ / all_work_;
  return error;
}

}  // namespace skein
