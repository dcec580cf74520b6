#include "model/users/tally.hh"

#include <algorithm>
#include <bit>
#include <cmath>

namespace skein {
namespace {

constexpr uint32_t kBinsInOctave = 32, kLastBin = 40 * kBinsInOctave;

uint32_t bin_of(uint64_t us) {
  const auto shift = static_cast<uint32_t>(std::bit_width(us / kBinsInOctave / 2));
  return shift * kBinsInOctave + static_cast<uint32_t>(us >> shift);
}

Nanos middle_of(uint32_t bin) {
  const uint32_t shift = std::max(bin / kBinsInOctave, 1U) - 1;
  return Nanos{(int64_t{bin - shift * kBinsInOctave} * 1000 + 500) << shift};
}

void add_to_bin(UserTally& tally, uint32_t any_bin, uint64_t objects) {
  const uint32_t bin = std::min(any_bin, kLastBin);
  if (tally.bins.empty()) tally.first_bin = bin;
  if (bin < tally.first_bin) {
    tally.bins.insert(tally.bins.begin(), tally.first_bin - bin, 0);
    tally.first_bin = bin;
  }
  if (bin - tally.first_bin >= tally.bins.size()) tally.bins.resize(bin - tally.first_bin + 1);
  tally.bins[bin - tally.first_bin] += objects;
}

}  // namespace

void UserTally::add_object(Nanos time) {
  const auto us = static_cast<uint64_t>(time / std::chrono::microseconds{1});
  ++objects;
  objects_us += us;
  add_to_bin(*this, bin_of(us), 1);
}

std::optional<Nanos> UserTally::object_time(double quantile) const {
  const double wanted = std::max(1.0, std::ceil(quantile * static_cast<double>(objects)));
  uint64_t so_far = 0;
  for (uint32_t at = 0; at < bins.size(); ++at) {
    if (static_cast<double>(so_far += bins[at]) >= wanted) return middle_of(first_bin + at);
  }
  return std::nullopt;
}

UserTally& UserTally::operator+=(const UserTally& other) {
  for (const auto sum : kSums) this->*sum += other.*sum;
  for (uint32_t at = 0; at < other.bins.size(); ++at) add_to_bin(*this, other.first_bin + at, other.bins[at]);
  return *this;
}

}  // namespace skein
