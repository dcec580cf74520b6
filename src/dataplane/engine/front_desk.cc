#include "dataplane/engine/front_desk.hh"

#include <algorithm>

#include "base/huge_array.hh"
#include "model/routing/next_hop.hh"

namespace skein {
namespace {

// The mark is in a cache line that a hop does not otherwise touch.
void note_rough(RealPacket& packet, bool is_rough) {
  if (is_rough) packet.is_rough = true;
}

}  // namespace

FrontDesk::FrontDesk(const Parts& parts) : my_(parts) {
  for (const auto& [buckets, count] :
       {std::pair{&cold_satellites_, my_.network.satellites()}, {&cold_links_, my_.most_links}}) {
    reserve_huge(*buckets, count);
    buckets->resize(count);
  }
}

void FrontDesk::adopt(const Epoch& epoch) {
  epoch_ = &epoch;
  const HotSet& hot = my_.lead.plan.of(epoch);
  hot_ = hot.buckets.get();
  budget_.adopt(epoch, hot);
  if (epoch.start == epoch.slot->start_without_moves) renumber_links(*epoch.slot);
  if (epoch.start == epoch.slot->start) note_move(*epoch.slot);
}

bool FrontDesk::is_disturbed(RunTime time) const {
  return time < disturbed_until_ || my_.lead.holes.has(time);
}

// With slack a move changes how long synthetic packets are parked on their way, so links get a burst or a
// gap. A takeover has its hole.
void FrontDesk::note_move(const Slot& slot) {
  constexpr int kMostCrossings = 8;
  const Nanos slack = my_.network.scenario().background.slack;
  if (slack > Nanos{0} && slot.moves.gainers != 0 && !my_.lead.holes.has(slot.start))
    disturbed_until_ = slot.start + kLongestFlight + kMostCrossings * slack;
}

// One that has no backlog has nothing to remember.
void FrontDesk::renumber_links(const Slot& slot) {
  std::vector<std::pair<uint32_t, ColdBucket>> kept;
  for (const auto& [link, ends] : std::exchange(used_links_, {})) {
    const ColdBucket cold = std::exchange(cold_links_[link], {});
    if (!cold.matters_at(slot.start)) continue;
    if (const uint32_t now = slot.find_link(ends.first, ends.second); now != kNoSuchLink)
      kept.emplace_back(now, cold);
  }
  for (const auto& [link, cold] : kept) cold_link(link) = cold;
}

ColdBucket& FrontDesk::cold_link(uint32_t link) {
  const Link& ends = epoch_->slot->links[link];
  if (cold_links_[link].is_new()) used_links_.push_back({link, {ends.from, ends.to}});
  return cold_links_[link];
}

// A page lies within one epoch, so its packets' columns hold.
void FrontDesk::open_window() {
  constexpr size_t kCopiesAhead = 32;
  const RunTime now = my_.arrivals.now();
  if (!Feed::starts_page(now)) return;
  Feed& feed = my_.lead.feed;
  for (unsigned worker = 0; worker < feed.workers(); ++worker) {
    const Feed::Page& page = feed.page(worker, now);
    for (const BucketSummary& summary : page.summaries) take(summary, now);
    for (const Copy& copy : page.copies) {
      __builtin_prefetch(reinterpret_cast<const char*>(&copy) + kCopiesAhead * sizeof(Copy), 0, 0);
      if (std::optional<Packet> packet = my_.fates.admit(copy.identity, copy.to, copy.bytes, copy.course))
        my_.arrivals.add(std::move(*packet), now + copy.window * kWindow + Nanos{copy.course.offset_ns()});
    }
  }
}

void FrontDesk::limit_lifted_copies(std::span<Packet> due, RunTime window_start) {
  if (window_start >= epoch_->slot->start_without_moves + kLongestFlight) return;
  for (Packet& packet : due) {
    if (HopBudget::is_lifted(packet.course))
      packet.course = HopBudget::limit(packet.course, budget_.hops_for(packet.course));
  }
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
  my_.buckets.bring_up_to_date(from);
  TickTime& own =
      from == to ? my_.buckets.routers()[index_of(from)].busy_until : my_.buckets.link(link).queue.busy_until;
  own = std::max(own, busy_until);
  (from == to ? cold_satellites_[index_of(from)] : cold_link(link)).note_summary(now);
}

void FrontDesk::fetch_for_real_hops(std::span<const Packet> due, const SplitKeys& keys) {
  const auto fetch = [](const auto&... objects) { (__builtin_prefetch(&objects), ...); };
  real_.make_room(due.size());
  const Packet** end = real_.begin();
  for (const Packet& packet : due) {
    *end = &packet;
    end += packet.is_real() ? 1 : 0;
  }
  const Slot& slot = *epoch_->slot;
  for (const Packet* const packet : std::span{real_.begin(), end}) {
    const uint32_t router = index_of(packet->course.node());
    __builtin_prefetch(&keys.real[packet->buffer()], 1);
    prefetch_port(slot, packet->course.node(), packet->course.column());
    fetch(slot.first_link[router], my_.buckets.routers()[router], my_.real_counts[router]);
    if (router >= cold_satellites_.size()) continue;
    fetch(hot_->satellites[router], hot_->satellite_loads[router], epoch_->limiter_of_satellite[router],
          cold_satellites_[router]);
  }
  for (const Packet* const packet : std::span{real_.begin(), end}) {
    const NodeId router = packet->course.node();
    const uint8_t port = slot.routes.port(router, packet->course.column(), keys.of(*packet));
    if (port >= RouteTable::kHere) continue;
    const uint32_t link = slot.first_link[index_of(router)] + port;
    fetch(my_.buckets.link(link), slot.links[link], hot_->links[link], hot_->link_loads[link],
          epoch_->limiter_of_link[link], cold_links_[link]);
  }
}

void FrontDesk::before_router(RealPacket& packet, Course course, RunTime reached) {
  const NodeId router = course.node();
  const Entry& entry = packet.entry;
  if (course.hops() <= 1 && !std::exchange(packet.is_metered, true) && !my_.network.is_router(entry.from) &&
      entry.from != entry.to) {
    if (const std::optional<PairRate> seen = pairs_.count({entry.from, entry.to}, entry.bytes, reached))
      sightings_.push_back({reached, *seen});
  }
  const uint32_t number = index_of(router);
  if (!my_.network.is_satellite(router) || hot_->satellites[number] != 0) return;
  TickTime& busy_until = my_.buckets.routers()[number].busy_until;
  busy_until = std::max(busy_until, cold_satellites_[number].busy_at(reached, hot_->satellite_loads[number]));
}

void FrontDesk::before_link(uint32_t link, TickTime enters) {
  if (hot_->links[link] != 0) return;
  TickTime& busy_until = my_.buckets.link(link).queue.busy_until;
  busy_until = std::max(busy_until, cold_links_[link].busy_at(enters, hot_->link_loads[link]));
}

void FrontDesk::after_router(RealPacket& packet, NodeId router, RunTime reached, Ticks wait) {
  real_counts(router).count_one(packet.entry.bytes);
  note_rough(packet, is_disturbed(reached));
  const uint32_t number = index_of(router);
  if (!my_.network.is_satellite(router) || hot_->satellites[number] != 0) return;
  note_rough(packet, std::ranges::binary_search(hot_->shed, number));
  note_rough(packet, cold_satellites_[number].pass(epoch_->satellite_limiter(router), packet.entry.bytes,
                                                   reached, wait, my_.buckets.routers()[number].busy_until));
}

void FrontDesk::after_link(RealPacket& packet, uint32_t link, TickTime enters, Ticks wait) {
  if (hot_->links[link] != 0) return;
  note_rough(packet, std::ranges::binary_search(hot_->shed, bucket_of_link(my_.network, link)));
  note_rough(packet, cold_link(link).pass(epoch_->link_limiter(link), packet.entry.bytes, enters, wait,
                                          my_.buckets.link_busy_until(link)));
}

void FrontDesk::note_drop(RealPacket& packet, NodeId from, NodeId to) const {
  note_rough(packet, is_disturbed(my_.arrivals.now()));
  if (from == to) {
    note_rough(packet, hot_->satellites[index_of(from)] == 0);
  } else if (const uint32_t link = epoch_->slot->find_link(from, to); link != kNoSuchLink) {
    note_rough(packet, hot_->links[link] == 0);
  }
}

}  // namespace skein
