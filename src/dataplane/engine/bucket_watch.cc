#include "dataplane/engine/bucket_watch.hh"

namespace skein {
namespace {

Nanos backlog_at(TickTime busy_until, TickTime arrival) {
  return busy_until > arrival ? std::chrono::duration_cast<Nanos>(busy_until - arrival) : Nanos{0};
}

}  // namespace

void BucketWatch::record() const {
  for (const auto& [ends, watched] : watched_) watched.record(recorder_, std::min(epoch_end_, run_end_));
}

void BucketWatch::adopt(const Epoch& epoch, const HotBuckets* hot) {
  record();
  epoch_ = &epoch;
  hot_ = hot;
  epoch_end_ = epoch.end;
  if (epoch.start == epoch.slot->start) begin_slot(*epoch.slot);
  if (epoch.start >= run_end_) watched_.clear();
  for (auto at = watched_.begin(); at != watched_.end();) {
    const auto [node, bucket_to] = at->first;
    at->second.begin_epoch(epoch.start, buckets_.limiter_between(node, bucket_to).rate_bps());
    if (!at->second.has_users() || is_cold(at->first)) {
      at = watched_.erase(at);
      continue;
    }
    buckets_.take_care(node);
    ++at;
  }
}

void BucketWatch::begin_slot(const Slot& slot) {
  WatchStore::Watched kept;
  if (std::exchange(slot_, slot.number_without_moves) == slot.number_without_moves) {
    if (hot_ != nullptr) return;  // No move takes a bucket from the front.
    for (const auto& [ends, watched] : buckets_.watches().passed_into(slot)) {
      if (buckets_.runs(slot, keeper_of_bucket(network_, ends.first, ends.second)))
        kept.emplace(ends, watched);
    }
  }
  watched_ = std::move(kept);
}

[[gnu::noinline]] std::optional<TickTime> BucketWatch::pass_router(NodeId router, RunTime reached, Lump lump,
                                                                   const Entry* real, Nanos waited) {
  const Nanos backlog = waited + backlog_at(buckets_.routers()[index_of(router)].busy_until, reached);
  const std::optional<TickTime> leaves = buckets_.pass_router(router, reached, lump);
  if (network_.is_satellite(router))
    note({router, router, real, reached, lump, backlog, epoch_->satellite_limiter(router), !leaves});
  // The router may have just been refreshed for this epoch.
  if (const auto any = watched_.lower_bound({router, NodeId{0}});
      any != watched_.end() && any->first.first == router)
    buckets_.take_care(router);
  return leaves;
}

[[gnu::noinline]] Buckets::Outcome BucketWatch::pass_link(uint32_t link, RunTime reached, TickTime enters,
                                                          Lump lump, const Entry* real, Nanos waited) {
  const Slot& slot = *epoch_->slot;
  const NodeId from = slot.links[link].from;
  const Nanos backlog = waited + backlog_at(buckets_.link_busy_until(link), enters);
  const Buckets::Outcome outcome = buckets_.pass_link(link, enters, lump);
  note({from, slot.links[link].to, real, reached, lump, backlog, epoch_->link_limiter(link),
        outcome.fate == Fate::kQueueFull});
  return outcome;
}

Buckets::Outcome BucketWatch::pass_ended_link(const Link& link, LinkQueue& queue, RunTime reached,
                                              TickTime enters, Lump lump, const Entry* real, Nanos waited) {
  const Nanos backlog = waited + backlog_at(queue.busy_until, enters);
  const Buckets::Outcome outcome = buckets_.pass_ended_link(link, queue, enters, lump);
  note({link.from, link.to, real, reached, lump, backlog, buckets_.limiter_between(link.from, link.to),
        outcome.fate == Fate::kQueueFull});
  return outcome;
}

void BucketWatch::note_drop(NodeId router, NodeId bucket_to, RunTime now, Lump lump, const Entry* real,
                            Nanos waited) {
  note({router, bucket_to, real, now, lump, waited, buckets_.limiter_between(router, bucket_to), true});
}

// A link that has ended gets no more packets but those that it already has.
bool BucketWatch::is_cold(Ends bucket) const {
  if (hot_ == nullptr) return false;
  if (bucket.first == bucket.second) return hot_->satellites[index_of(bucket.first)] == 0;
  const uint32_t link = epoch_->slot->find_link(bucket.first, bucket.second);
  return link != kNoSuchLink && hot_->links[link] == 0;
}

void BucketWatch::note(const Arrival& arrival) {
  if (arrival.reached >= run_end_) return;
  const Ends ends{arrival.node, arrival.bucket_to};
  auto found = watched_.find(ends);
  // A router's own answers belong to no pair of endpoints.
  const bool is_of_pair = arrival.real != nullptr && !network_.is_router(arrival.real->from);
  if (found == watched_.end()) {
    if (!is_of_pair || is_cold(ends)) return;
    found = watched_.try_emplace(ends).first;
    buckets_.take_care(arrival.node);
  }
  found->second.note(
      {arrival.reached, arrival.lump.bytes, arrival.backlog, arrival.limiter.rate_bps(),
       is_of_pair ? arrival.real : nullptr, arrival.node, arrival.bucket_to, arrival.lump.packets},
      recorder_.stop_time());
  if (arrival.is_dropped) found->second.note_drop(arrival.reached, arrival.lump.packets);
}

}  // namespace skein
