#include "model/placement/bucket_forecast.hh"

#include <algorithm>
#include <utility>

#include "model/placement/load_forecast.hh"
#include "model/traffic/gaps.hh"

namespace skein {
namespace {

// Of so many packets a second, with no variance.
Offer offer_of(const Traffic& traffic, bool is_of_acks, double packets_per_s) {
  const std::vector<SizeShare> acks{{kAckBytes, 1}};
  double bits = 0, squares = 0;
  for (const auto& [bytes, share] : is_of_acks ? acks : traffic.sizes) {
    bits += share * 8 * bytes;
    squares += share * 64 * bytes * bytes;
  }
  return {static_cast<float>(packets_per_s * bits), 0, static_cast<float>(packets_per_s * squares)};
}

}  // namespace

// A host of a cluster has the routes of LoadForecast's samples, so these are the same.
BucketForecast::BucketForecast(const Network& network, const Demand& demand)
    : network_(network), samples_(LoadForecast{network, demand}.samples()) {
  const std::vector<Traffic>& entries = network.scenario().traffic;
  size_t flows = 0;
  for (const std::span<const Flow> some : demand.all_flows()) flows += some.size();
  const double least_packets_per_s =
      samples_.empty() || samples_.size() == flows
          ? 0
          : std::ranges::min(samples_, {}, &SampledFlow::packets_per_s).packets_per_s;
  for (const Traffic& traffic : entries) {
    const Offer least = offer_of(traffic, false, least_packets_per_s);
    if (least.bps > unseen_.bps) unseen_ = least;
  }
  for (const SampledFlow& sample : samples_) {
    const Traffic& traffic = entries[sample.flow.entry];
    Offer& offer =
        offer_of_sample_.emplace_back(offer_of(traffic, sample.flow.is_of_acks, sample.packets_per_s));
    // A flow of rate r that stands for a rate w is one of w / r, each with a variance of r^2 (peak - 1).
    const double own_share = std::min(1.0, sample.flow.packets_per_s / sample.packets_per_s);
    const double by_bursts = own_share * (OnOff::of(traffic.on, traffic.off).peak_over_mean - 1);
    offer.bps_variance = static_cast<float>((by_bursts + 1 - own_share) * offer.bps * offer.bps);
  }
}

void BucketForecast::update(const Slot& slot, RunTime start, RunTime end) {
  std::vector<bool> is_sending;
  for (const Traffic& traffic : network_.scenario().traffic)
    is_sending.push_back(traffic.start < end && traffic.stop > start);
  if (slot.number == slot_number_ && is_sending == is_sending_) return;
  slot_number_ = slot.number;
  is_sending_ = std::move(is_sending);

  offers_.assign(bucket_of_link(network_, static_cast<uint32_t>(slot.links.size())), {});
  passages_.clear();
  hops_per_s_ = 0;
  has_forks_ = slot.routes.forks != nullptr;
  const auto pass = [&](const FlowStep& step, uint32_t bucket) {
    const Offer& more = offer_of_sample_[step.sample];
    Offer& sum = offers_[bucket];
    sum = {sum.bps + more.bps, sum.bps_variance + more.bps_variance, sum.bits_squared + more.bits_squared};
    passages_.push_back({step.sample, bucket, step.hop});
  };
  walk_flows(network_, slot, samples_, [&](const FlowStep& step) {
    if (!is_sending_[samples_[step.sample].flow.entry]) return;
    hops_per_s_ += samples_[step.sample].packets_per_s;
    if (network_.is_satellite(step.at)) pass(step, index_of(step.at));
    if (step.link != kNoSuchLink) pass(step, bucket_of_link(network_, step.link));
  });
}

}  // namespace skein
