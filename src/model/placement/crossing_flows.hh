#pragma once

#include <map>
#include <span>
#include <vector>

#include "model/placement/bucket_forecast.hh"

namespace skein {

// 1 or 0 for each bucket of a slot, numbered as by bucket_of_link().
using BucketMarks = std::vector<uint8_t>;

// The sampled flows that pass any of a few buckets. Every question is about some of those buckets.
class CrossingFlows {
 public:
  CrossingFlows(const Network& network, const BucketForecast& forecast, const BucketMarks& buckets);

  // The buckets that a flow passes after one of `sources`. A conduit that is among them is a source too.
  BucketMarks after(BucketMarks sources, const BucketMarks& conduits) const;
  // The same, against the flows.
  BucketMarks before(BucketMarks sinks, const BucketMarks& conduits) const;

  // For each bucket that flows pass on their way to that one, their rate.
  std::map<uint32_t, double> bps_on_the_way_to(uint32_t end);

  // The hops that packets take in a second from the first chosen bucket on their way to the last. With
  // `to_ends`, or where routes fork, it is to the way's end. The `approaches`, by link, count if a packet
  // takes only those up to its first.
  double hops_through(const BucketMarks& is_chosen, std::span<const uint8_t> approaches,
                      bool to_ends = false) const;

 private:
  static constexpr uint32_t kNone = UINT32_MAX;
  // The passages before one, in `passages_`.
  struct Earlier {
    uint32_t of_sample = kNone, at_bucket = kNone;
  };

  void chain_passages();

  uint32_t satellites_;
  const BucketForecast* forecast_;
  std::vector<BucketForecast::Passage> passages_;
  std::vector<Earlier> earlier_;  // Made when first needed, like the next.
  std::vector<uint32_t> last_at_bucket_;
};

}  // namespace skein
