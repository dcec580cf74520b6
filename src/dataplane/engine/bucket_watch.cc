#include "dataplane/engine/bucket_watch.hh"

namespace skein {
namespace {

Nanos backlog_at(TickTime busy_until, TickTime arrival) {
  return busy_until > arrival ? std::chrono::duration_cast<Nanos>(busy_until - arrival) : Nanos{0};
}

}  // namespace

void BucketWatch::adopt(const Epoch& epoch) {
  if (epoch_end_ <= RunTime{network_.scenario().duration}) {
    for (auto& [ends, watched] : watched_) record(watched);
  }
  epoch_ = &epoch;
  epoch_end_ = epoch.end;
  // The buckets may be another worker's now.
  if (epoch.start == epoch.slot->start) watched_.clear();
  for (auto at = watched_.begin(); at != watched_.end();) {
    auto& [sample, users] = at->second;
    std::erase_if(users, [&](const auto& user) { return user.second.last + kLinger < epoch.start; });
    if (users.empty()) {
      at = watched_.erase(at);
      continue;
    }
    const uint32_t link = epoch.slot->find_link(sample.node, sample.bucket_to);
    const Limiter limiter =
        link == kNoSuchLink ? epoch.satellite_limiter(sample.node) : epoch.link_limiter(link);
    sample = {.time = epoch.start,
              .node = sample.node,
              .bucket_to = sample.bucket_to,
              .rate_bps = limiter.rate_bps()};
    take_care(sample.node);
    ++at;
  }
}

void BucketWatch::record(Watched& watched) const {
  BucketSample& sample = watched.sample;
  sample.span = epoch_end_ - sample.time;
  for (auto& [ends, user] : watched.users) {
    std::tie(sample.from, sample.to) = ends;
    sample.own_packets = std::exchange(user.packets, 0);
    recorder_.write(sample);
  }
}

std::optional<TickTime> BucketWatch::pass_router(NodeId router, RunTime reached, uint32_t bytes,
                                                 const Entry* real) {
  const Nanos backlog = backlog_at(buckets_.routers()[index_of(router)].busy_until, reached);
  const std::optional<TickTime> leaves = buckets_.pass_router(router, reached, bytes);
  if (network_.is_satellite(router))
    note({router, router, real, reached, bytes, backlog, epoch_->satellite_limiter(router), !leaves});
  // The router may have just been refreshed for this epoch.
  if (const auto any = watched_.lower_bound({router, NodeId{0}});
      any != watched_.end() && any->first.first == router)
    take_care(router);
  return leaves;
}

Buckets::Outcome BucketWatch::pass_link(uint32_t link, RunTime reached, TickTime enters, uint32_t bytes,
                                        const Entry* real) {
  const Slot& slot = *epoch_->slot;
  const NodeId from = slot.links[link].from;
  const LinkState& state = buckets_.routers()[index_of(from)].links[link - slot.first_link[index_of(from)]];
  const Nanos backlog = backlog_at(state.queue.busy_until, enters);
  const Buckets::Outcome outcome = buckets_.pass_link(link, enters, bytes);
  note({from, slot.links[link].to, real, reached, bytes, backlog, epoch_->link_limiter(link),
        outcome.fate == Fate::kQueueFull});
  return outcome;
}

void BucketWatch::note(const Arrival& arrival) {
  const Ends ends{arrival.node, arrival.bucket_to};
  auto found = watched_.find(ends);
  // A router's own answers belong to no pair of endpoints.
  if (arrival.real != nullptr && !network_.is_router(arrival.real->from)) {
    if (found == watched_.end()) {
      const BucketSample first{.time = arrival.reached,
                               .node = arrival.node,
                               .bucket_to = arrival.bucket_to,
                               .rate_bps = arrival.limiter.rate_bps()};
      found = watched_.emplace(ends, Watched{first}).first;
      take_care(arrival.node);
    }
    User& user = found->second.users[{arrival.real->from, arrival.real->to}];
    user = {arrival.reached, user.packets + 1};
  }
  if (found == watched_.end()) return;
  BucketSample& sample = found->second.sample;
  ++sample.packets;
  sample.bytes += arrival.bytes;
  sample.queue_full += arrival.is_dropped ? 1 : 0;
  sample.backlog = std::max(sample.backlog, arrival.backlog);
}

}  // namespace skein
