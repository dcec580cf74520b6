#include "model/traffic/demand_tally.hh"

#include <algorithm>
#include <bit>

namespace skein {
namespace {

constexpr uint64_t kDelayBinsInOctave = 128;
constexpr int kBinCountBits = 48;
constexpr uint64_t kMostInBin = (uint64_t{1} << kBinCountBits) - 1;

uint64_t bin_of_delay(uint64_t ns) {
  const auto shift = static_cast<uint64_t>(std::bit_width(ns / kDelayBinsInOctave / 2));
  return shift * kDelayBinsInOctave + (ns >> shift);
}

Nanos middle_of_bin(uint64_t bin) {
  const uint64_t shift = std::max<uint64_t>(bin / kDelayBinsInOctave, 1) - 1;
  return Nanos{static_cast<int64_t>((2 * (bin - shift * kDelayBinsInOctave) + 1) << shift >> 1)};
}

// The search has no branch, since none could be foreseen.
void count_in_bin(std::vector<uint64_t>& bins, uint64_t bin, uint64_t packets) {
  const uint64_t empty = bin << kBinCountBits;
  size_t at = 0;
  for (size_t left = bins.size(); left > 1; left -= left / 2)
    at += bins[at + left / 2 - 1] < empty ? left / 2 : 0;
  if (!bins.empty() && bins[at] < empty) ++at;
  if (at == bins.size() || bins[at] >> kBinCountBits != bin)
    bins.insert(bins.begin() + static_cast<ptrdiff_t>(at), empty);
  bins[at] += packets;
}

}  // namespace

void DemandTally::deliver(Nanos delay, uint32_t bytes, uint32_t great_circle_m) {
  const auto ns = static_cast<uint64_t>(delay.count());
  ++delivered;
  delivered_bytes += bytes;
  delay_us += ns / 1000;
  delay_rest_ns += ns % 1000;
  distance_m += great_circle_m;
  least_delay = std::min(least_delay, delay);
  most_delay = std::max(most_delay, delay);
  count_in_bin(bins, bin_of_delay(ns), 1);
}

DemandTally& DemandTally::operator+=(const DemandTally& other) {
  for (const auto sum : {&DemandTally::delivered, &DemandTally::queue_full, &DemandTally::no_link,
                         &DemandTally::dropped_bytes, &DemandTally::delivered_bytes, &DemandTally::delay_us,
                         &DemandTally::delay_rest_ns, &DemandTally::distance_m})
    this->*sum += other.*sum;
  least_delay = std::min(least_delay, other.least_delay);
  most_delay = std::max(most_delay, other.most_delay);
  for (const uint64_t bin : other.bins) count_in_bin(bins, bin >> kBinCountBits, bin & kMostInBin);
  return *this;
}

Nanos DemandTally::mean_delay() const {
  return Nanos{static_cast<int64_t>(delay_us / delivered * 1000 +
                                    (delay_us % delivered * 1000 + delay_rest_ns) / delivered)};
}

Nanos DemandTally::delay_p99() const {
  uint64_t so_far = 0;
  for (const uint64_t bin : bins) {
    so_far += bin & kMostInBin;
    if (100 * so_far >= 99 * delivered)
      return std::min(std::max(middle_of_bin(bin >> kBinCountBits), least_delay), most_delay);
  }
  return most_delay;
}

}  // namespace skein
