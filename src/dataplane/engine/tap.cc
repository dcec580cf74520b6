#include "dataplane/engine/tap.hh"

#include <algorithm>
#include <utility>

namespace skein {

void Tap::adopt(const Epoch& epoch) {
  epoch_ = &epoch;
  slot_ = epoch.slot;
  hot_ = &lead_.plan.of(epoch);
  budget_.adopt(epoch, *hot_);
  backdater_.adopt(epoch);
  for (const uint32_t bucket : hot_->buckets->turn_hot) hand_over(bucket);
  if (std::exchange(had_added_delays_, !epoch.added_delays.empty())) tell_of_stragglers();
  has_hot_router_ = false;
  const Slot& slot = *epoch.slot;
  const HotBuckets& hot = *hot_->buckets;
  for (uint32_t satellite = 0; satellite < hot.satellites.size(); ++satellite)
    has_hot_router_ |= hot_->tapped[satellite] != 0 && buckets_.runs(slot, NodeId{satellite});
  for (uint32_t uplink = slot.first_link[hot.satellites.size()]; uplink < hot.links.size(); ++uplink)
    has_hot_router_ |=
        (hot.links[uplink] | hot.approaches[uplink]) != 0 && buckets_.runs(slot, slot.links[uplink].to);
}

// A link never reorders, so once its delay falls, packets wait behind those that the front was not given.
void Tap::tell_of_stragglers() {
  const Slot& slot = *slot_;
  const Network& network = lead_.setup.network;
  const HotBuckets& hot = *hot_->buckets;
  for (uint32_t link = 0; link < slot.links.size(); ++link) {
    const Link& ends = slot.links[link];
    if (!buckets_.runs(slot, keeper_of_bucket(network, ends.from, ends.to))) continue;
    if (hot.links[link] != 0 && !std::ranges::binary_search(hot.turn_hot, bucket_of_link(network, link)))
      continue;
    const LinkQueue& queue = buckets_.link(link).queue;
    const TickTime free_at =
        queue.busy_until == kBarred ? epoch_->start : std::max<TickTime>(queue.busy_until, epoch_->start);
    if (queue.last_arrival > from_ticks(free_at) + Nanos{epoch_->delay_ns[link]} + kNoticeableWait)
      page_->summaries.push_back({ends.from, ends.to, {}, queue.last_arrival});
  }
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

[[gnu::always_inline]] inline Tap::Step Tap::step_from(NodeId at, const Packet& packet) const {
  const HotBuckets& hot = *hot_->buckets;
  const Slot& slot = *slot_;
  const uint32_t router = index_of(at);
  const bool is_own_hot = router < hot.satellites.size() && hot.satellites[router] != 0;
  const uint8_t port = slot.routes.port(at, packet.course.column(), keys_.of(packet));
  if (port >= RouteTable::kHere) return {&packet, kNoSuchLink, is_own_hot, false};
  const uint32_t link = slot.first_link[router] + port;
  return {&packet, link, (static_cast<int>(is_own_hot) | hot.links[link]) != 0, hot.approaches[link] != 0};
}

// Leaves in `meeting_` those that meet a hot bucket here, and those with no copy that do at the end of
// approaches alone. All take a step before any takes the next, so that their cache misses overlap.
void Tap::find_meetings(std::span<const Packet* const> tapped) {
  const Slot& slot = *slot_;
  for (const Packet* const packet : tapped)
    prefetch_port(slot, packet->course.node(), packet->course.column());
  steps_.clear();
  steps_.make_room(tapped.size());
  Step* end = steps_.begin();
  for (const Packet* const packet : tapped) {
    *end = step_from(packet->course.node(), *packet);
    if (end->is_approach) __builtin_prefetch(&keys_.buffers[packet->buffer()]);
    end += static_cast<int>(end->is_hot) | static_cast<int>(end->is_approach);
  }
  meeting_.clear();
  for (uint32_t hops = 0; hops < kMaxHops && end != steps_.begin(); ++hops) {
    const std::span taken{steps_.begin(), end};
    end = steps_.begin();
    for (const Step step : taken) {
      if (step.is_hot) {
        budget_.prefetch(step.packet->course);
        meeting_.append() = step.packet;
      } else if (step.is_approach && !keys_.buffers[step.packet->buffer()].is_copied()) {
        prefetch_port(slot, slot.links[step.link].to, step.packet->course.column());
        *end++ = step;
      }
    }
    for (Step& step : std::span{steps_.begin(), end})
      step = step_from(slot.links[step.link].to, *step.packet);
  }
}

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
  find_meetings({near_.data(), end});
  for (const Packet* const packet : meeting_) budget_.ask_for(packet->course);
  budget_.finish_walks();
  constexpr size_t kAhead = 12;
  for (size_t at = 0; at < meeting_.size() + kAhead; ++at) {
    if (at < meeting_.size()) __builtin_prefetch(&keys_.buffers[meeting_[at]->buffer()], 1);
    if (at < kAhead) continue;
    const Packet* const packet = meeting_[at - kAhead];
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
  const Feed::Page::Sizes last =
      lead_.feed.page(buckets_.worker(), std::max(closed_until_ - Feed::kPageSpan, RunTime{})).sizes();
  page_ = &lead_.feed.page(buckets_.worker(), now);
  lead_.spares.renew(*page_, last);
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
