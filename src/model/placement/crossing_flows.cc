#include "model/placement/crossing_flows.hh"

#include <algorithm>
#include <functional>
#include <utility>

namespace skein {
namespace {

template <typename Iterator>
BucketMarks reached_from(Iterator first, Iterator last, size_t samples, BucketMarks sources,
                         const BucketMarks& conduits) {
  BucketMarks is_reached(sources.size());
  for (bool has_grown = true; std::exchange(has_grown, false);) {
    std::vector<uint8_t> has_passed_one(samples);
    std::for_each(first, last, [&](const BucketForecast::Passage& passage) {
      const auto [sample, bucket, hop] = passage;
      is_reached[bucket] |= has_passed_one[sample];
      if (has_passed_one[sample] != 0 && conduits[bucket] != 0)
        has_grown |= std::exchange(sources[bucket], 1) == 0;
      has_passed_one[sample] |= sources[bucket];
    });
  }
  return is_reached;
}

}  // namespace

CrossingFlows::CrossingFlows(const Network& network, const BucketForecast& forecast,
                             const BucketMarks& buckets)
    : satellites_(network.satellites()), forecast_(&forecast) {
  std::vector<uint8_t> crosses(forecast.samples());
  for (const auto& [sample, bucket, hop] : forecast.passages()) crosses[sample] |= buckets[bucket];
  for (const BucketForecast::Passage& passage : forecast.passages()) {
    if (crosses[passage.sample] != 0) passages_.push_back(passage);
  }
}

BucketMarks CrossingFlows::after(BucketMarks sources, const BucketMarks& conduits) const {
  return reached_from(passages_.begin(), passages_.end(), forecast_->samples(), std::move(sources), conduits);
}

BucketMarks CrossingFlows::before(BucketMarks sinks, const BucketMarks& conduits) const {
  return reached_from(passages_.rbegin(), passages_.rend(), forecast_->samples(), std::move(sinks), conduits);
}

void CrossingFlows::chain_passages() {
  std::vector<uint32_t> last_of_sample(forecast_->samples(), kNone);
  for (uint32_t at = 0; at < passages_.size(); ++at) {
    const auto [sample, bucket, hop] = passages_[at];
    if (bucket >= last_at_bucket_.size()) last_at_bucket_.resize(bucket + 1, kNone);
    earlier_.push_back(
        {std::exchange(last_of_sample[sample], at), std::exchange(last_at_bucket_[bucket], at)});
  }
}

// A flow counts up to its last passage there. The sums are taken from the latest passage back.
std::map<uint32_t, double> CrossingFlows::bps_on_the_way_to(uint32_t end) {
  if (earlier_.empty()) chain_passages();
  std::vector<uint32_t> found;
  for (uint32_t at = end < last_at_bucket_.size() ? last_at_bucket_[end] : kNone; at != kNone;
       at = earlier_[at].at_bucket) {
    for (uint32_t way = earlier_[at].of_sample; way != kNone; way = earlier_[way].of_sample) {
      found.push_back(way);
      if (passages_[way].bucket == end) break;  // Its own turn lists the rest.
    }
  }
  std::ranges::sort(found, std::greater{});
  std::map<uint32_t, double> bps;
  for (const uint32_t at : found) bps[passages_[at].bucket] += forecast_->bps(passages_[at].sample);
  return bps;
}

double CrossingFlows::hops_through(const BucketMarks& is_chosen, std::span<const uint8_t> approaches,
                                   bool to_ends) const {
  to_ends |= forecast_->has_forks();
  std::vector<uint32_t> counted(
      forecast_->samples());  // Each one's hops before this have been, or 0 if none.
  std::vector<uint32_t> approached(forecast_->samples());  // Over so many links in a row.
  double sum = 0;
  for (const auto& [sample, bucket, hop] : passages_) {
    if (is_chosen[bucket] != 0 || (to_ends && counted[sample] != 0)) {
      const uint32_t before = std::exchange(counted[sample], hop + 1);
      sum += forecast_->packets_per_s(sample) * (before == 0 ? approached[sample] + 1 : hop + 1 - before);
    } else if (bucket >= satellites_) {
      approached[sample] = approaches[bucket - satellites_] != 0 ? approached[sample] + 1 : 0;
    }
  }
  return sum;
}

}  // namespace skein
