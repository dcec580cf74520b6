#include "dataplane/engine/tap.hh"

namespace skein {

void Tap::adopt(const Epoch& epoch) {
  epoch_ = &epoch;
  hot_ = &lead_.plan.of(epoch);
  budget_.adopt(epoch, *hot_);
  has_hot_router_ = false;
  const Slot& slot = *epoch.slot;
  const HotBuckets& hot = *hot_->buckets;
  for (uint32_t satellite = 0; satellite < hot.satellites.size(); ++satellite)
    has_hot_router_ |= hot_->routers[satellite] != 0 && buckets_.runs(slot, NodeId{satellite});
  for (uint32_t uplink = slot.first_link[hot.satellites.size()]; uplink < hot.links.size(); ++uplink)
    has_hot_router_ |= hot.links[uplink] != 0 && buckets_.runs(slot, slot.links[uplink].to);
}

bool Tap::meets_hot_bucket(const Packet& packet) const {
  const HotBuckets& hot = *hot_->buckets;
  const Slot& slot = *epoch_->slot;
  const uint32_t router = index_of(packet.course.node());
  if (router < hot.satellites.size() && hot.satellites[router] != 0) return true;
  const uint8_t port = slot.routes.port(packet.course.node(), packet.course.column(), keys_.of(packet));
  return port < RouteTable::kHere && hot.links[slot.first_link[router] + port] != 0;
}

// The loops are apart so that their cache misses overlap.
void Tap::copy(std::span<const Packet> due, RunTime window_start) {
  if (!has_hot_router_) return;
  if (near_.size() < due.size()) near_.resize(2 * due.size());
  const uint8_t* const is_hot = hot_->routers.data();
  const Packet** end = near_.data();
  for (const Packet& packet : due) {
    *end = &packet;
    end += is_hot[index_of(packet.course.node())];
  }
  const std::span at_hot_routers{near_.data(), end};
  for (const Packet* const packet : at_hot_routers)
    prefetch_port(*epoch_->slot, packet->course.node(), packet->course.column());
  end = near_.data();
  for (const Packet* const packet : at_hot_routers) {
    if (!meets_hot_bucket(*packet)) continue;
    __builtin_prefetch(&keys_.buffers[packet->buffer()], 1);
    *end++ = packet;
  }
  const auto window = static_cast<uint16_t>((window_start - page_start_) / kWindow);
  for (const Packet* const packet : std::span{near_.data(), end}) {
    Identity& identity = keys_.buffers[packet->buffer()];
    const uint32_t hops = budget_.hops_for(packet->course);
    if (!identity.is_copied()) {
      const uint32_t bytes =
          packet->plain_bytes() != 0 ? packet->plain_bytes() : fates_.own_bytes_of(*packet);
      page_->copies.push_back({identity, HopBudget::limit(packet->course, hops), packet->to(),
                               static_cast<uint16_t>(bytes), window});
    }
    identity.set_copied(hops > 1);
  }
}

// A bucket that turns hot with the next epoch starts from its last summary.
void Tap::close_window(RunTime now) {
  if (!Feed::starts_page(now)) return;
  const size_t last_copies = page_->copies.size();
  page_start_ = now;
  page_ = &lead_.feed.page(buckets_.worker(), now);
  lead_.spares.renew(page_->copies, last_copies + last_copies / 8);
  page_->summaries.clear();
  if (now.time_since_epoch() % kSummaryEvery == Nanos{0} || now == epoch_->end) summarise(now);
}

// A managed queue that holds packets does not tell how many.
void Tap::summarise(RunTime now) {
  const HotBuckets& hot = *hot_->buckets;
  const TickTime noticeable = now + kNoticeableWait;
  buckets_.show_busy_after(noticeable, [&](NodeId router, uint32_t link, TickTime busy_until) {
    const bool is_own = link == kNoSuchLink;
    if ((is_own ? hot.satellites[index_of(router)] : hot.links[link]) != 0) return;
    page_->summaries.push_back({router, is_own ? router : epoch_->slot->links[link].to,
                                busy_until == kBarred ? noticeable : busy_until});
  });
}

}  // namespace skein
