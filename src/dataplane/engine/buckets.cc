#include "dataplane/engine/buckets.hh"

#include <bit>
#include <map>
#include <memory>

#include "base/errors.hh"
#include "model/link/antenna.hh"
#include "model/scenario/limits.hh"

namespace skein {

static_assert(kMaxRouters < Course::kMaxIndex &&
              kMaxRouters + kMaxEndpoints + kMaxTerminals <= Packet::kMaxNode);

namespace {

// Plain hops work out a packet's time on a link with 52 bits.
Limiter for_plain_hops(Limiter limiter) {
  if (!(limiter.ticks_per_byte * Packet::kMaxPlainBytes < 0x1p52)) limiter.until = RouterState::kNoPlainHops;
  return limiter;
}

}  // namespace

BucketStore::BucketStore(const Network& network, unsigned workers) : cells(network) {
  for (unsigned worker = 0; worker < workers; ++worker) {
    std::uninitialized_default_construct_n(routers.emplace_back(network.routers()).data(), network.routers());
    counts.emplace_back(network.routers()).touch(network.routers());
  }
  most_links = 4 * network.satellites() + 2 * network.gateways() * network.scenario().gateway.antennas;
  for (HugeArray<LinkState>& side : links) {
    side = HugeArray<LinkState>{most_links + size_t{2} * workers};
    side.touch(side.size());
  }
}

Buckets::Buckets(const Network& network, const Placement& placement, HostId host, unsigned worker,
                 BucketStore& store, EpochCursor& cursor)
    : network_(network),
      placement_(placement),
      host_(host),
      worker_(worker),
      store_(store),
      cursor_(cursor),
      routers_(store.routers[worker].data()),
      refreshed_(network.routers() / 64 + 1),
      last_worker_of_(network.satellites()) {
  border_.reserve(store.most_links);
  coming_.border.reserve(store.most_links);
  coming_.links.reserve(store.most_links);
  coming_.satellites.reserve(network.satellites());
  for (HugeArray<LinkState>& side : store.links) {
    side[first_stand_in()] = {.limiter = {.queue = Ticks::max(), .burst = -Limiter::kIdle.time_since_epoch()},
                              .exit = Exit::kDown};
    side[first_stand_in() + 1] = {.limiter = {.queue = Ticks::min()}};
  }
}

void Buckets::adopt(const Epoch& epoch) {
  ensure(index_of(epoch.id) == stamp_++, "epochs apply in order");
  epoch_ = &epoch;
  if (epoch.start == epoch.slot->start) take_over(epoch);
  refresh_busy_routers();
  lookahead_ = epoch.end - epoch.start;
  if (!network_.scenario().cells.empty()) lookahead_ = std::min(lookahead_, kCellChargeDelay);
  for (const BorderLink& border : border_) {
    lookahead_ = std::min(lookahead_, Nanos{int64_t{epoch.delay_ns[border.link]} + border.extra_ns});
  }
}

bool Buckets::runs(const Slot& slot, NodeId satellite) const {
  return slot.worker_of[index_of(satellite)] == worker_ && slot.host_of[index_of(satellite)] == host_;
}

// Every worker waits for the last at a slot's start, and a new slot's tables are in no cache. So all but the
// queues is set up beforehand. Other workers may still be reading those, from the slot before the present
// one.
bool Buckets::prepare(const Epoch& first) {
  constexpr size_t kMostLinks = 32;
  constexpr uint32_t kMostSatellites = 1024, kMostGateways = 16;
  const Slot& slot = *first.slot;
  ensure(slot.links.size() <= store_.most_links, "a slot has no more links than the scenario allows");
  const size_t enough = coming_.links.size() + kMostLinks;
  uint32_t& router = coming_.next_router;
  const uint32_t end = router < network_.satellites()
                           ? std::min(router + kMostSatellites, network_.satellites())
                           : std::min(router + kMostGateways, network_.routers());
  for (; router < end && coming_.links.size() < enough; ++router) {
    const bool is_satellite = network_.is_satellite(NodeId{router});
    if (is_satellite && !runs(slot, NodeId{router})) continue;
    if (is_satellite) coming_.satellites.push_back(router);
    for (uint32_t link = slot.first_link[router]; link < slot.first_link[router + 1]; ++link) {
      if (is_satellite || runs(slot, slot.links[link].to)) prepare_link(first, link);
    }
  }
  return router < network_.routers();
}

void Buckets::prepare_link(const Epoch& first, uint32_t number) {
  const Slot& slot = *first.slot;
  const Link& link = slot.links[number];
  LinkState& state = store_.links[slot.number % 2][number];
  state.step = Course::step(link.from, link.to);
  state.exit = !network_.is_satellite(link.to) ? Exit::kGateway
               : runs(slot, link.to)           ? Exit::kHome
                                               : Exit::kAway;
  coming_.links.push_back(number);
  const auto relay_ns =
      static_cast<uint32_t>(std::min<int64_t>(network_.scenario().gateway.delay.count(), UINT32_MAX));
  if (state.exit != Exit::kHome)
    coming_.border.push_back({number, state.exit == Exit::kGateway ? relay_ns : 0});
  __builtin_prefetch(&first.delay_ns[number]);
  __builtin_prefetch(&first.limiter_of_link[number]);
}

void Buckets::take_over(const Epoch& first) {
  while (prepare(first)) {
  }
  const Slot& slot = *first.slot;
  const HugeArray<LinkState>& before = store_.links[(slot.number + 1) % 2];
  links_ = store_.links[slot.number % 2].data();
  for (const uint32_t number : coming_.links) {
    const Link& link = slot.links[number];
    LinkQueue& queue = links_[number].queue;
    queue = link.previous == kNoSuchLink ? LinkQueue{} : before[link.previous].queue;
    // An antenna's new link starts with no tokens. Otherwise each turn would allow a burst.
    if (link.previous == kNoSuchLink && slot.number > 0 &&
        !network_.is_satellite(std::max(link.from, link.to)))
      queue.busy_until = slot.start;
  }
  for (const uint32_t satellite : coming_.satellites) {
    routers_[satellite].busy_until = store_.routers[last_worker_of_[satellite]][satellite].busy_until;
    routers_[satellite].links = links_ + slot.first_link[satellite];
  }
  for (uint32_t gateway = network_.satellites(); gateway < network_.routers(); ++gateway)
    routers_[gateway].links = links_ + slot.first_link[gateway];
  last_worker_of_ = slot.worker_of;

  border_.swap(coming_.border);
  coming_.next_router = 0;
  coming_.satellites.clear();
  coming_.links.clear();
  coming_.border.clear();
}

// A link is booked as a packet reaches its satellite, so its queue also covers the wait in that one's bucket.
void Buckets::retime(const Calendar& before, AccessLinks& downlinks) {
  const Slot& slot = *epoch_->slot;
  const RunTime now = epoch_->start;
  std::map<NodeId, TickTime> old_ends;  // Of the satellites' buckets that are sped up.
  const auto follow = [&](NodeId router, LinkQueue& queue) {
    if (const auto old_end = old_ends.find(router); old_end != old_ends.end())
      queue.empty_by(routers_[index_of(router)].busy_until +
                     std::max(queue.busy_until - old_end->second, Ticks{0}));
  };
  for (uint32_t number = 0; number < network_.satellites(); ++number) {
    if (!runs(slot, NodeId{number})) continue;
    TickTime& end = routers_[number].busy_until;
    const TickTime was =
        std::exchange(end, LinkOutlook{cursor_, NodeId{number}, kNoNode, now}.retimed(end, before));
    if (end < was) old_ends.emplace(NodeId{number}, was);
  }
  for (uint32_t number = 0; number < slot.links.size(); ++number) {
    const Link& link = slot.links[number];
    if (!runs(slot, network_.is_satellite(link.from) ? link.from : link.to)) continue;
    LinkQueue& queue = links_[number].queue;
    follow(link.from, queue);
    queue.empty_by(LinkOutlook{cursor_, link.from, link.to, now}.retimed(queue.busy_until, before));
  }
  if (old_ends.empty() && slot.version.calendar->areas().empty()) return;
  for (uint32_t terminal = network_.endpoints(); terminal < network_.terminals(); ++terminal) {
    const NodeId satellite = slot.satellite_of[terminal];
    if (satellite == kNoNode || !runs(slot, satellite)) continue;
    if (slot.linked_since[terminal] == index_of(epoch_->id)) continue;  // Its queue is being handed off.
    follow(satellite, downlinks.queue_of(terminal));
    downlinks.retime(cursor_, terminal, now, before);
  }
}

// Routers that had packets in the last epoch are likely to have more. Refreshing them in order of memory is
// much cheaper than refreshing each on its first packet.
void Buckets::refresh_busy_routers() {
  for (uint32_t word = 0; word < refreshed_.size(); ++word) {
    for (uint64_t bits = std::exchange(refreshed_[word], 0); bits != 0; bits &= bits - 1) {
      const NodeId router{word * 64 + std::countr_zero(bits)};
      routers_[index_of(router)].limiter.until = RouterState::kNoPlainHops;
      if (routers_[index_of(router)].counts == 0) continue;
      if (!network_.is_satellite(router) || runs(*epoch_->slot, router)) {
        refresh(router);
      } else {
        count(index_of(router));
      }
    }
  }
}

Limiter Buckets::limiter_of(NodeId router) const {
  return network_.is_satellite(router) ? epoch_->satellite_limiter(router) : Limiter{};
}

void Buckets::refresh(NodeId router) {
  const Slot& slot = *epoch_->slot;
  const uint32_t number = index_of(router);
  const bool is_satellite = network_.is_satellite(router);
  count(number);
  routers_[number].limiter = for_plain_hops(limiter_of(router));
  routers_[number].stamp = stamp_;
  refreshed_[number / 64] |= uint64_t{1} << number % 64;
  for (uint32_t link = slot.first_link[number]; link < slot.first_link[number + 1]; ++link) {
    if (!is_satellite && !runs(slot, slot.links[link].to)) continue;
    links_[link].limiter = for_plain_hops(epoch_->link_limiter(link));
    links_[link].limiter.until = std::min<TickTime>(links_[link].limiter.until, slot.end - Nanos{1});
    links_[link].delay_ns = epoch_->delay_ns[link];
  }
}

std::optional<TickTime> Buckets::pass_router(NodeId router, RunTime reached, uint32_t bytes) {
  RouterState& state = routers_[index_of(router)];
  if (state.stamp != stamp_) refresh(router);
  const std::optional<TickTime> leaves =
      LinkOutlook{cursor_, router, kNoNode, reached, limiter_of(router)}.pass(state.busy_until, reached,
                                                                              bytes);
  if (state.counts >> 63 != 0 || bytes > Packet::kMaxPlainBytes) count(index_of(router));
  if (leaves) state.counts += RouterState::kOnePacket + bytes;
  return leaves;
}

Buckets::Outcome Buckets::pass_link(uint32_t link, TickTime enters, uint32_t bytes) {
  LinkState& state = links_[link];
  const Slot& slot = *epoch_->slot;
  LinkOutlook outlook{cursor_, slot.links[link].from, slot.links[link].to, from_ticks(enters),
                      epoch_->link_limiter(link)};
  const RunTime turn = from_ticks(std::max(enters, state.queue.busy_until));
  const std::optional<TickTime> leaves = outlook.pass(state.queue.busy_until, enters, bytes);
  if (!leaves) return {{Fate::kQueueFull}};
  if (outlook.is_cut(slot.end, from_ticks(*leaves)))
    return {{Fate::kNoLink, {}, outlook.why_lost(slot.end, from_ticks(*leaves))}};
  if (const Link& ends = slot.links[link]; !network_.is_satellite(std::max(ends.from, ends.to))) {
    if (const auto again = misses_antenna(cursor_, slot, ends, from_ticks(enters), turn, from_ticks(*leaves)))
      return {{Fate::kDelivered, *again}, true};
  }
  return {{Fate::kDelivered, state.queue.book_arrival(from_ticks(*leaves) + Nanos{state.delay_ns})}};
}

void Buckets::count(uint32_t router) {
  RouterCounts& counts = store_.counts[worker_][router];
  const uint64_t both = std::exchange(routers_[router].counts, 0);
  counts.packets.add(both / RouterState::kOnePacket);
  counts.bytes.add(both % RouterState::kOnePacket);
}

void Buckets::count_all() {
  for (uint32_t router = 0; router < network_.routers(); ++router) count(router);
}

}  // namespace skein
