#pragma once

#include <span>
#include <vector>

#include "model/placement/flow_walk.hh"

namespace skein {

// A slot's buckets are numbered with the satellites' first, and then the links'.
inline uint32_t bucket_of_link(const Network& network, uint32_t link) { return network.satellites() + link; }

// The synthetic traffic that a bucket is offered, if none is dropped on the way there.
struct Offer {
  float bps = 0;
  float bps_variance = 0;  // From flows that turn on and off, and from sampling them.
  float bits_squared = 0;  // Summed over a second's packets. A queue's mean wait goes with it.
};

// What each bucket of a slot is offered, from a sample of the flows.
class BucketForecast {
 public:
  BucketForecast(const Network& network, const Demand& demand);

  // For the traffic that is sent at any time from `start` to `end`. It costs nothing unless the slot or that
  // traffic has changed.
  void update(const Slot& slot, RunTime start, RunTime end);

  std::span<const Offer> offers() const { return offers_; }
  // What one sample stands for, which any bucket may be offered unseen. Nothing if no flow was left out.
  const Offer& unseen() const { return unseen_; }

  // The buckets that the sampled flows pass, each flow's in order.
  struct Passage {
    uint32_t sample = 0, bucket = 0, hop = 0;
  };
  std::span<const Passage> passages() const { return passages_; }
  size_t samples() const { return samples_.size(); }
  double packets_per_s(uint32_t sample) const { return samples_[sample].packets_per_s; }
  double bps(uint32_t sample) const { return offer_of_sample_[sample].bps; }
  double hops_per_s() const { return hops_per_s_; }  // Of all the flows.
  bool has_forks() const { return has_forks_; }

 private:
  const Network& network_;
  std::vector<SampledFlow> samples_;
  std::vector<Offer> offer_of_sample_;
  Offer unseen_;

  uint32_t slot_number_ = UINT32_MAX;
  bool has_forks_ = false;
  double hops_per_s_ = 0;
  std::vector<bool> is_sending_;  // For each entry.
  std::vector<Offer> offers_;
  std::vector<Passage> passages_;
};

}  // namespace skein
