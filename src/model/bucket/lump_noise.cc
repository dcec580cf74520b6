#include "model/bucket/lump_noise.hh"

#include <algorithm>
#include <cmath>
#include <utility>

namespace skein {
namespace {

// The true error in a wait, over V / D or D, whichever is less. It is measured.
constexpr double kOfEstimate = 4.0 / 3;

double as_double(Ticks span) { return static_cast<double>(span.count()); }

// Close to e^-x, with the same bits on every host.
double decay(double x) {
  const double root = 1 / (1 + x / 4 * (1 + x / 8 * (1 + x / 12)));
  return root * root * root * root;
}

}  // namespace

LumpNoise::Error LumpNoise::meet(const Arrival& packet) {
  const double backlog = as_double(std::max(packet.busy_before, packet.time) - packet.time);
  const double work = as_double(packet.work), others = as_double(packet.others);
  if (packet.time >= busy_until_) {
    *this = {};
    variance_ = backlog * backlog;  // Only a lump can have left that unseen.
  }
  busy_until_ = packet.busy_after;

  const double distance = has_been_full_ ? std::max(as_double(packet.queue) - backlog, 0.0) : backlog;
  const double share_of_lumps = variance_ == 0 ? 0 : variance_ / std::max(variance_, distance * distance);
  all_work_ += work;
  Error error;
  if (others > 0) {
    of_last_lump_ = work * others;
    lumps_work_ += work;
    packet_squares_ += work * (work - others);
    lump_squares_ += work * work;
  } else if (has_been_full_ && lumps_work_ > 0) {
    error.by_spacing = share_of_lumps * loss_by_spacing(packet);
  }

  if (!packet.is_dropped()) {
    // Noise shortens a full queue and lengthens any other. A lump's other packets go ahead of it in both.
    error.wait_ticks =
        std::abs((has_been_full_ ? -kOfEstimate : kOfEstimate) * share_of_lumps * distance + others);
    variance_ += work * others;
    return error;
  }
  if (!std::exchange(has_been_full_, true)) undue_drops_ = share_of_lumps * distance;
  error.undue_drop = std::clamp(undue_drops_ / work, 0.0, 1.0);
  undue_drops_ -= work;
  variance_ = of_last_lump_;
  return error;
}

// A full queue drops a packet by the load of the last few dozen packets' time, or under a sample of as many
// lumps'. So a sample spares bursts, and is hard on a paced flow. Poisson arrivals have one load in both.
double LumpNoise::loss_by_spacing(const Arrival& packet) {
  constexpr double kRemembered = 25;
  const double gap = as_double(packet.time - std::exchange(last_whole_, packet.time));
  const double brief = kRemembered * packet_squares_ / all_work_,
               lasting = kRemembered * lump_squares_ / all_work_;
  brief_load_ *= decay(gap / brief);
  lasting_load_ *= decay(gap / lasting);
  const double difference = brief_load_ - lasting_load_;
  brief_load_ += as_double(packet.work) / brief;
  lasting_load_ += as_double(packet.work) / lasting;
  return difference * lumps_work_ / all_work_;
}

}  // namespace skein
