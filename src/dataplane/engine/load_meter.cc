#include "dataplane/engine/load_meter.hh"

#include <cmath>

namespace skein {

LoadMeter::LoadMeter(const Network& network, Buckets& buckets, const RouterQueueStore& queues)
    : network_(network),
      buckets_(buckets),
      queues_(queues),
      end_(network.epoch_start(network.epoch_at(RunTime{network.scenario().duration}))),
      satellites_(network.satellites()) {}

// A slot numbers its links afresh, and may give them to other workers.
void LoadMeter::adopt(const Epoch& epoch) {
  if (epoch.start != epoch.slot->start) return;
  for (OwnBucket& bucket : own_) {
    if (const LinkTally tally = take_tally(bucket); !tally.is_empty())
      period_.links.push_back({bucket.from, bucket.to, tally});
  }
  links_.resize(epoch.slot->links.size());
  own_.clear();
  if (epoch.start < end_) list_own(*epoch.slot);
}

void LoadMeter::list_own(const Slot& slot) {
  for (uint32_t number = 0; number < network_.routers(); ++number) {
    const NodeId router{number};
    const bool is_satellite = network_.is_satellite(router);
    if (is_satellite && !buckets_.runs(slot, router)) continue;
    if (is_satellite) own_.push_back({.from = router, .to = router, .passed = buckets_.passed_by(router)});
    for (uint32_t link = slot.first_link[number]; link < slot.first_link[number + 1]; ++link) {
      if (is_satellite || buckets_.runs(slot, slot.links[link].to))
        own_.push_back({router, slot.links[link].to, link});
    }
  }
}

LinkTally& LoadMeter::between(const Slot& slot, NodeId from, NodeId to) {
  if (from == to) return satellites_[index_of(from)];
  const uint32_t link = slot.find_link(from, to);
  return link != kNoSuchLink ? links_[link] : ended_links_[{from, to}];
}

void LoadMeter::count_flows(std::span<const Packet> due, const Demand& demand, Pools& pools,
                            const Fates& fates, const SplitKeys& keys) {
  const bool needs_keys = !network_.scenario().routing.splits_by_packet;
  // Each step misses the cache, so it is taken for a batch of packets at once.
  constexpr size_t kBatch = 32;
  std::array<const Packet*, kBatch> young{};
  std::array<FlowName, kBatch> ends;
  for (auto next = due.begin(); next != due.end();) {
    size_t count = 0;
    for (; next != due.end() && count < kBatch; ++next) {
      young[count] = &*next;
      count += next->course.hops() <= 1 ? 1 : 0;
    }
    for (const Packet* packet : std::span{young}.first(count)) {
      if (!packet->is_real()) __builtin_prefetch(&pools.buffers[packet->buffer()]);
    }
    for (const Packet* packet : std::span{young}.first(count)) {
      if (!packet->is_real()) demand.prefetch(pools.buffers[packet->buffer()].flow);
    }
    for (size_t at = 0; at < count; ++at) {
      const uint32_t buffer = young[at]->buffer();
      const SplitKey key = needs_keys ? keys.of(*young[at])() : SplitKey{};
      ends[at] = {
          young[at]->is_real() ? pools.real[buffer].entry.from : demand.flow(pools.buffers[buffer].flow).from,
          young[at]->to(), key.flow, key.takes_likeliest};
      flow_bytes_.prefetch_slot(ends[at]);
    }
    for (size_t at = 0; at < count; ++at) flow_bytes_.prefetch_item(ends[at]);
    for (size_t at = 0; at < count; ++at) {
      if (young[at]->course.hops() == 0 || !network_.is_router(std::get<0>(ends[at])))
        flow_bytes_.at(ends[at]) += fates.bytes_of(*young[at]);
    }
  }
}

void LoadMeter::finish(const Epoch& epoch) {
  if (epoch.end != std::min(period_.start + network_.scenario().control.period, end_)) return;
  period_.end = epoch.end;
  period_.links.reserve(period_.links.size() + own_.size());
  for (OwnBucket& bucket : own_) period_.links.push_back(read(bucket, epoch));
  for (const auto& [ends, tally] : std::exchange(ended_links_, {}))
    period_.links.push_back({ends.first, ends.second, tally});
  for (const auto& [name, bytes] : flow_bytes_) {
    const auto [from, to, flow, takes_likeliest] = name;
    period_.flows.push_back({from, to, bytes, {flow, 0, takes_likeliest}});
  }
  flow_bytes_.clear();
  buckets_.loads().add(std::exchange(period_, {.start = epoch.end}));
}

LinkTally LoadMeter::take_tally(OwnBucket& bucket) {
  if (bucket.link != kNoSuchLink) return std::exchange(links_[bucket.link], {});
  LinkTally tally = std::exchange(satellites_[index_of(bucket.from)], {});
  const LinkTally before = std::exchange(bucket.passed, buckets_.passed_by(bucket.from));
  tally.packets = bucket.passed.packets - before.packets;
  tally.bytes = bucket.passed.bytes - before.bytes;
  return tally;
}

LinkLoad LoadMeter::read(OwnBucket& bucket, const Epoch& epoch) {
  const bool is_link = bucket.link != kNoSuchLink;
  const Limiter limiter = is_link ? epoch.link_limiter(bucket.link) : epoch.satellite_limiter(bucket.from);
  const TickTime busy_until =
      is_link ? buckets_.link_busy_until(bucket.link) : buckets_.routers()[index_of(bucket.from)].busy_until;
  Ticks queue = std::max(busy_until - TickTime{epoch.end}, Ticks{0});
  const NodeId keeper = network_.is_satellite(bucket.from) ? bucket.from : bucket.to;
  for (const std::unique_ptr<RouterQueue>& managed : queues_.of_satellite[index_of(keeper)]) {
    if (managed->from != bucket.from || managed->to != bucket.to) continue;
    const auto bytes = static_cast<double>(managed->waiting.bytes());
    queue += limiter.time_for(std::min(bytes, limiter.bytes_in(kLongestQueueWait)));
  }
  return {bucket.from, bucket.to, take_tally(bucket), static_cast<uint64_t>(std::llround(limiter.rate_bps())),
          std::chrono::ceil<Nanos>(queue)};
}

}  // namespace skein
