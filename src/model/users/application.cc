#include "model/users/application.hh"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/random.hh"
#include "model/topology/logarithm.hh"

namespace skein {
namespace {

enum class Drawn : uint8_t { kStart, kObject, kThought };

// Marsaglia's polar method.
double normal(Random& random) {
  for (;;) {
    const double x = 2 * random.uniform() - 1, y = 2 * random.uniform() - 1, square = x * x + y * y;
    if (square > 0 && square < 1) return x * std::sqrt(std::max(0.0, -2 * portable_log(square) / square));
  }
}

uint64_t whole_bytes(double bytes) {
  return static_cast<uint64_t>(std::clamp(std::ceil(bytes), 1.0, double{INT32_MAX} * kPayloadBytes));
}

uint32_t packets_for(uint64_t bytes) {
  return static_cast<uint32_t>((bytes + kPayloadBytes - 1) / kPayloadBytes);
}

double segment_bits(double rate_bps) { return rate_bps * UserApplication::kSegment / 1e3; }

}  // namespace

uint64_t object_bytes(const UserSettings& users, uint64_t key, uint32_t object) {
  Random random{key_of(key, Drawn::kObject, object)};
  const double power = users.object_spread * (normal(random) - users.object_spread / 2);
  const double decay = portable_decay(std::abs(power));
  return whole_bytes(power < 0 ? users.object_bytes * decay : users.object_bytes / decay);
}

Nanos think_time(const UserSettings& users, uint64_t key, uint32_t object) {
  const double even = 1 - Random{key_of(key, Drawn::kThought, object)}.uniform();
  return Nanos{
      static_cast<int64_t>(std::max(0.0, -portable_log(even)) * static_cast<double>(users.think.count()))};
}

Millis UserApplication::first_time(const UserSettings& users, uint64_t key, RunTime start) const {
  constexpr Millis kBulkSpread = 100;
  if (users.model == UserSettings::Model::kWeb) return millis_from(start + think_time(users, key, objects_));
  return millis_from(start) + Random{key_of(key, Drawn::kStart)}.below(
                                  users.model == UserSettings::Model::kVideo ? kSegment : kBulkSpread);
}

void UserApplication::begin(const UserSettings& users, uint64_t key, Millis now, tcp::TcpSender& sender,
                            UserTally& tally) {
  const Nanos idle = time_at(now) - time_at(since_);
  const bool is_new = !is_fetching_, was_connected = is_connected_;
  is_fetching_ = is_connected_ = true;
  if (is_new) since_ = now;
  if (users.model == UserSettings::Model::kBulk) return sender.connect(tcp::TcpSender::kEndless);
  if (is_new) ++tally.objects_begun;
  const uint32_t packets = packets_for(bytes(users, key));
  was_connected&& users.model == UserSettings::Model::kVideo ? sender.resume(packets, idle)
                                                             : sender.connect(packets);
}

uint64_t UserApplication::bytes(const UserSettings& users, uint64_t key) const {
  return users.model == UserSettings::Model::kWeb ? object_bytes(users, key, objects_)
                                                  : whole_bytes(segment_bits(users.rates_bps[rung_]) / 8);
}

uint64_t UserApplication::padding(const UserSettings& users, uint64_t key) const {
  return kPayloadBytes - 1 - (bytes(users, key) - 1) % kPayloadBytes;
}

// A video plays from its first segment. It takes the highest rate under 80% of the last segment's speed.
Millis UserApplication::finish(const UserSettings& users, uint64_t key, RunTime now, UserTally& tally) {
  constexpr double kCaution = 0.8;
  const Nanos took = now - time_at(std::exchange(since_, millis_from(now + Nanos{1})));
  tally.add_object(took);
  ++objects_;
  is_fetching_ = false;
  if (users.model == UserSettings::Model::kWeb)
    return std::max(since_, millis_from(now + think_time(users, key, objects_)));

  const std::vector<double>& rates = users.rates_bps;
  tally.video_kbps += static_cast<uint64_t>(std::llround(rates[rung_] / 1e3));
  const double safe_bps = kCaution * segment_bits(rates[rung_]) / to_seconds(took);
  rung_ =
      static_cast<uint32_t>(std::upper_bound(rates.begin() + 1, rates.end(), safe_bps) - rates.begin() - 1);
  count_stall(since_, tally);
  runs_dry_ = (objects_ == 1 ? since_ : runs_dry_) + kSegment;
  return std::max(since_ + kBuffer, runs_dry_ + kSegment) - kBuffer;
}

void UserApplication::count_stall(Millis now, UserTally& tally) {
  if (now <= runs_dry_) return;
  ++tally.stalls;
  tally.stalls_ms += now - std::exchange(runs_dry_, now);
}

}  // namespace skein
