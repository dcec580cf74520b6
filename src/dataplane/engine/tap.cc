#include "dataplane/engine/tap.hh"

namespace skein {

void Tap::adopt(const Epoch& epoch) {
  epoch_ = &epoch;
  slot_ = epoch.slot;
  hot_ = &lead_.plan.of(epoch);
  budget_.adopt(epoch, *hot_);
  backdater_.adopt(epoch);
  for (const uint32_t bucket : hot_->buckets->turn_hot) hand_over(bucket);
  has_hot_router_ = false;
  const Slot& slot = *epoch.slot;
  const HotBuckets& hot = *hot_->buckets;
  for (uint32_t satellite = 0; satellite < hot.satellites.size(); ++satellite)
    has_hot_router_ |= hot_->tapped[satellite] != 0 && buckets_.runs(slot, NodeId{satellite});
  for (uint32_t uplink = slot.first_link[hot.satellites.size()]; uplink < hot.links.size(); ++uplink)
    has_hot_router_ |=
        (hot.links[uplink] | hot.approaches[uplink]) != 0 && buckets_.runs(slot, slot.links[uplink].to);
}

// A bucket that turns hot starts as the background has left it, with its tokens.
void Tap::hand_over(uint32_t bucket) {
  const Slot& slot = *epoch_->slot;
  const auto satellites = static_cast<uint32_t>(hot_->buckets->satellites.size());
  const bool is_own = bucket < satellites;
  const Link ends = is_own ? Link{NodeId{bucket}, NodeId{bucket}} : slot.links[bucket - satellites];
  if (!buckets_.runs(slot, index_of(ends.from) < satellites ? ends.from : ends.to)) return;
  buckets_.bring_up_to_date(ends.from);
  const TickTime busy_until =
      is_own ? buckets_.routers()[bucket].busy_until : buckets_.link_busy_until(bucket - satellites);
  if (busy_until != kBarred &&
      busy_until > epoch_->start - buckets_.limiter_between(ends.from, ends.to).burst)
    page_->summaries.push_back({ends.from, ends.to, busy_until});
}

// Here, or at the end of approaches alone.
bool Tap::meets_hot_bucket(const Packet& packet) {
  const HotBuckets& hot = *hot_->buckets;
  const Slot& slot = *epoch_->slot;
  NodeId at = packet.course.node();
  for (uint32_t hops = 0; hops < kMaxHops; ++hops) {
    const uint32_t router = index_of(at);
    if (router < hot.satellites.size() && hot.satellites[router] != 0) return true;
    const uint8_t port = slot.routes.port(at, packet.course.column(), keys_.of(packet));
    if (port >= RouteTable::kHere) return false;
    const uint32_t link = slot.first_link[router] + port;
    if (hot.links[link] != 0) return true;
    if (hot.approaches[link] == 0 || (hops == 0 && budget_.hops_for(packet.course) == 1)) return false;
    at = slot.links[link].to;
  }
  return false;
}

// The loops are apart so that their cache misses overlap.
void Tap::copy(std::span<const Packet> due, RunTime window_start) {
  backdater_.cast_shadows(due, window_start);
  if (!has_hot_router_) return;
  if (near_.size() < due.size()) near_.resize(2 * due.size());
  const uint8_t* const is_hot = hot_->tapped.data();
  const Packet** end = near_.data();
  for (const Packet& packet : due) {
    *end = &packet;
    end += is_hot[index_of(packet.course.node())];
  }
  const std::span at_hot_routers{near_.data(), end};
  for (const Packet* const packet : at_hot_routers) {
    prefetch_port(*epoch_->slot, packet->course.node(), packet->course.column());
    budget_.prefetch(packet->course);
  }
  end = near_.data();
  for (const Packet* const packet : at_hot_routers) {
    if (!meets_hot_bucket(*packet)) continue;
    __builtin_prefetch(&keys_.buffers[packet->buffer()], 1);
    *end++ = packet;
  }
  for (const Packet* const packet : std::span{near_.data(), end}) {
    Identity& identity = keys_.buffers[packet->buffer()];
    if (backdater_.is_ahead_of_its_slot(*packet, identity, window_start)) continue;
    const uint32_t hops = budget_.hops_for(packet->course);
    if (!identity.is_copied())
      backdater_.file(*packet, identity, HopBudget::limit(packet->course, hops), window_start);
    identity.set_copied(hops > 1);
  }
}

void Tap::note_return(const Packet& packet, NodeId to) {
  const HotBuckets& hot = *hot_->buckets;
  const uint32_t router = index_of(packet.course.node());
  if (hot_->routers[router] == 0) return;
  const uint32_t link = slot_->find_link(packet.course.node(), to);
  if ((router < hot.satellites.size() && hot.satellites[router] != 0) || link == kNoSuchLink ||
      hot.links[link] != 0)
    keys_.buffers[packet.buffer()].set_copied(true);
}

void Tap::close_window(RunTime now) {
  if (!Feed::starts_page(now)) return;
  closed_until_ = backdater_.close(now);
  const size_t last_copies =
      lead_.feed.page(buckets_.worker(), std::max(closed_until_ - Feed::kPageSpan, RunTime{})).copies.size();
  page_ = &lead_.feed.page(buckets_.worker(), now);
  lead_.spares.renew(page_->copies, last_copies + last_copies / 8);
  page_->summaries.clear();
  const bool is_of_all = now.time_since_epoch() % kSummaryEvery == Nanos{0} || now == epoch_->end;
  summarise(now, is_of_all ? std::span<const uint64_t>{} : hot_->followed);
}

// A managed queue that holds packets does not tell how many.
void Tap::summarise(RunTime now, std::span<const uint64_t> only) {
  const HotBuckets& hot = *hot_->buckets;
  const TickTime noticeable = now + kNoticeableWait;
  buckets_.show_busy_after(noticeable, only, [&](NodeId router, uint32_t link, TickTime busy_until) {
    const bool is_own = link == kNoSuchLink;
    if ((is_own ? hot.satellites[index_of(router)] : hot.links[link]) != 0) return;
    const NodeId to = is_own ? router : epoch_->slot->links[link].to;
    if (busy_until == kBarred) return page_->summaries.push_back({router, to, noticeable});
    const Ticks backlog = busy_until - (is_own ? now : buckets_.start_of_links(router, now));
    if (backlog > kNoticeableWait) page_->summaries.push_back({router, to, now + backlog});
  });
}

}  // namespace skein
