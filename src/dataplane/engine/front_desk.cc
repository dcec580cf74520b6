#include "dataplane/engine/front_desk.hh"

namespace skein {
namespace {

// The background leaves real packets only the share of a cold bucket that it does not use itself.
void yield_to_background(TickTime& busy_until, const Limiter& limiter, double load, uint32_t bytes) {
  constexpr double kMostLoad = 0.95;
  load = std::min(load, kMostLoad);
  busy_until += limiter.time_for(bytes * load / (1 - load));
}

}  // namespace

void FrontDesk::adopt(const Epoch& epoch) {
  epoch_ = &epoch;
  const HotSet& hot = my_.lead.plan.of(epoch);
  hot_ = hot.buckets.get();
  budget_.adopt(epoch, hot);
  std::erase_if(backlogged_, [&](const auto& bucket) { return bucket.second <= epoch.start; });
}

// A page lies within one epoch, so its packets' columns hold.
void FrontDesk::open_window() {
  const RunTime now = my_.arrivals.now();
  if (!Feed::starts_page(now)) return;
  Feed& feed = my_.lead.feed;
  for (unsigned worker = 0; worker < feed.workers(); ++worker) {
    const Feed::Page& page = feed.page(worker, now);
    for (const BucketSummary& summary : page.summaries) take(summary, now);
    for (const Copy& copy : page.copies) {
      if (std::optional<Packet> packet =
              my_.fates.admit(copy.identity, copy.to, copy.bytes, budget_.limit(copy.course, now)))
        my_.arrivals.add(std::move(*packet), now + copy.window * kWindow + Nanos{copy.course.offset_ns()});
    }
  }
}

std::span<Packet> FrontDesk::end_spent_copies(std::span<Packet> due) {
  size_t kept = 0;
  for (Packet& packet : due) {
    if (packet.course.hops() < kMaxHops || packet.is_real()) std::swap(due[kept++], packet);
  }
  for (Packet& packet : due.subspan(kept)) my_.fates.buffers().give_back(std::move(packet));
  return due.first(kept);
}

void FrontDesk::close_window(RunTime now) {
  if (!Feed::starts_page(now) || (!sightings_.empty() && !my_.lead.plan.try_to_learn(sightings_))) return;
  sightings_.clear();
  my_.lead.feed.note_read(now);
}

void FrontDesk::take(const BucketSummary& summary, RunTime now) {
  const auto [from, to, busy_until] = summary;
  const uint32_t link = from == to ? kNoSuchLink : epoch_->slot->find_link(from, to);
  if (from != to && link == kNoSuchLink) return;
  TickTime& own =
      from == to ? my_.buckets.routers()[index_of(from)].busy_until : my_.buckets.link(link).queue.busy_until;
  own = std::max(own, busy_until);
  backlogged_[{from, to}] = now + kSummaryEvery;
}

bool FrontDesk::is_rough(Ends bucket, TickTime came, Ticks wait) const {
  const auto found = backlogged_.find(bucket);
  return wait > kNoticeableWait || (found != backlogged_.end() && came < found->second);
}

void FrontDesk::after_router(RealPacket& packet, NodeId router, RunTime reached, Ticks wait) {
  real_counts(router).count_one(packet.entry.bytes);
  packet.is_rough |= my_.lead.holes.has(reached);
  const uint32_t number = index_of(router);
  if (!my_.network.is_satellite(router) || hot_->satellites[number] != 0) return;
  packet.is_rough |= is_rough({router, router}, reached, wait);
  yield_to_background(my_.buckets.routers()[number].busy_until, epoch_->satellite_limiter(router),
                      hot_->satellite_loads[number], packet.entry.bytes);
}

void FrontDesk::after_link(RealPacket& packet, uint32_t link, TickTime enters, Ticks wait) {
  if (hot_->links[link] != 0) return;
  const Link& ends = epoch_->slot->links[link];
  packet.is_rough |= is_rough({ends.from, ends.to}, enters, wait);
  yield_to_background(my_.buckets.link(link).queue.busy_until, epoch_->link_limiter(link),
                      hot_->link_loads[link], packet.entry.bytes);
}

void FrontDesk::note_drop(RealPacket& packet, NodeId from, NodeId to) const {
  packet.is_rough |= my_.lead.holes.has(my_.arrivals.now());
  if (from == to) {
    packet.is_rough |= hot_->satellites[index_of(from)] == 0;
  } else if (const uint32_t link = epoch_->slot->find_link(from, to); link != kNoSuchLink) {
    packet.is_rough |= hot_->links[link] == 0;
  }
}

void FrontDesk::learn(const Entry& entry, RunTime reached) {
  if (my_.network.is_router(entry.from) || entry.from == entry.to) return;
  if (seen_pairs_.insert(uint64_t{index_of(entry.from)} << 32 | index_of(entry.to)).second)
    sightings_.push_back({reached, {entry.from, entry.to}});
}

}  // namespace skein
