#include "dataplane/engine/front_desk.hh"

#include <algorithm>

#include "base/huge_array.hh"
#include "dataplane/exchange/front_cut.hh"
#include "model/routing/next_hop.hh"

namespace skein {
namespace {

// The mark is in a cache line that a hop does not otherwise touch.
void note_rough(RealPacket& packet, bool is_rough) {
  if (is_rough) packet.is_rough = true;
}

// With no branch, since none could be foreseen. The result lies in `room`.
template <typename Item>
std::span<Item*> pick(std::span<Item> items, Batch<Item*>& room, const auto& is_wanted) {
  room.make_room(items.size());
  Item** end = room.begin();
  for (Item& item : items) {
    *end = &item;
    end += is_wanted(item) ? 1 : 0;
  }
  return {room.begin(), end};
}

}  // namespace

FrontDesk::FrontDesk(const Parts& parts) : my_(parts) {
  for (const auto& [buckets, count] :
       {std::pair{&cold_satellites_, my_.network.satellites()}, {&cold_links_, my_.most_links}}) {
    reserve_huge(*buckets, count);
    buckets->resize(count);
  }
  for (unsigned part = 0; part < kFrontParts; ++part) {
    if (front_slab_of(part, my_.slabs) == my_.buckets.worker()) own_parts_.push_back(part);
  }
}

void FrontDesk::adopt(const Epoch& epoch) {
  epoch_ = &epoch;
  const HotSet& hot = my_.lead.plan.of(epoch);
  hot_ = hot.buckets.get();
  budget_.adopt(epoch, hot);
  if (epoch.start == epoch.slot->start_without_moves) renumber_links(*epoch.slot);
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
  constexpr size_t kCopiesAhead = 64;
  const RunTime now = window_start_ = my_.arrivals.now();
  if (!Feed::starts_page(now)) return fetch_next_page(now);
  if (my_.outlook != nullptr) my_.outlook->look(now);
  Feed& feed = my_.lead.feed;
  for (unsigned worker = 0; worker < feed.workers(); ++worker) {
    const Feed::Page& page = feed.page(worker, now);
    for (const BucketSummary& summary : page.summaries)
      my_.network.is_satellite(summary.from) ? take(summary, now)
                                             : (void)of_uplinks_.emplace_back(now, summary);
    for (const unsigned part : own_parts_) {
      for (const Copy& copy : page.copies[part]) {
        __builtin_prefetch(reinterpret_cast<const char*>(&copy) + kCopiesAhead * sizeof(Copy));
        if (std::optional<Packet> packet = my_.fates.admit(copy.identity, copy.to, copy.bytes, copy.course))
          my_.arrivals.add(std::move(*packet), now + copy.window * kWindow + Nanos{copy.course.offset_ns()});
      }
    }
  }
}

void FrontDesk::open_gateways_window(RunTime start) {
  for (; !of_uplinks_.empty() && of_uplinks_.front().first <= start; of_uplinks_.pop_front())
    take(of_uplinks_.front().second, of_uplinks_.front().first);
}

// Pages were written a lead ago, so no cache has them. Their heads are fetched first, and then their starts.
void FrontDesk::fetch_next_page(RunTime now) {
  constexpr size_t kFirstCopies = 64;
  Feed& feed = my_.lead.feed;
  const Nanos left = Feed::kPageSpan - now.time_since_epoch() % Feed::kPageSpan;
  if (left > 2 * kWindow || feed.written_until() <= now + left) return;
  for (unsigned worker = 0; worker < feed.workers(); ++worker) {
    const Feed::Page& page = feed.page(worker, now + left);
    __builtin_prefetch(&page);
    __builtin_prefetch(&page.summaries);
    if (left != kWindow) continue;
    __builtin_prefetch(page.summaries.data());
    for (const unsigned part : own_parts_) {
      const std::vector<Copy>& copies = page.copies[part];
      for (size_t at = 0; at < std::min(copies.size(), kFirstCopies); at += 2)
        __builtin_prefetch(&copies[at]);
    }
  }
}

// A whole queue may come at the slot's first instant. Its link spreads it out, so it gets its budgets a hop
// later.
void FrontDesk::limit_lifted_copies(std::span<Packet> due, RunTime window_start) {
  const RunTime start = epoch_->slot->start_without_moves;
  if (window_start == start || window_start >= start + kLongestFlight) return;
  const std::span lifted =
      pick(due, lifted_, [](const Packet& one) { return HopBudget::is_lifted(one.course); });
  for (const Packet* const packet : lifted) budget_.prefetch(packet->course);
  for (const Packet* const packet : lifted) budget_.ask_for(packet->course);
  budget_.finish_walks();
  for (Packet* const packet : lifted)
    packet->course = HopBudget::limit(packet->course, budget_.hops_for(packet->course));
}

void FrontDesk::close_window(RunTime now) {
  if (Feed::starts_page(now)) my_.pairs.note_run(my_.buckets.worker(), now);
}

void FrontDesk::take(const BucketSummary& summary, RunTime now) {
  const auto [from, to, busy_until, last_arrival] = summary;
  if (!my_.buckets.runs(*epoch_->slot, keeper_of_bucket(my_.network, from, to))) return;
  const uint32_t link = from == to ? kNoSuchLink : epoch_->slot->find_link(from, to);
  if (from != to && link == kNoSuchLink) return;
  my_.buckets.bring_up_to_date(from);
  if (last_arrival != RunTime{} && from != to) {
    RunTime& known = my_.buckets.link(link).queue.last_arrival;
    known = std::max(known, last_arrival);
    return;
  }
  TickTime& own =
      from == to ? my_.buckets.routers()[index_of(from)].busy_until : my_.buckets.link(link).queue.busy_until;
  const bool is_own = from == to;
  if ((is_own ? hot_->satellites[index_of(from)] : hot_->links[link]) != 0) {
    own = std::max(own, busy_until);
    return;
  }
  ColdBucket& cold = is_own ? cold_satellites_[index_of(from)] : cold_link(link);
  const TickTime start = is_own ? now : my_.buckets.start_of_links(from, now);
  const Ticks backlog = busy_until - now;
  if (backlog > kNoticeableWait &&
      std::ranges::binary_search(hot_->followed,
                                 is_own ? index_of(from) : bucket_of_link(my_.network, link))) {
    const float load = is_own ? hot_->satellite_loads[index_of(from)] : hot_->link_loads[link];
    own = std::max(own, cold.follow(start, backlog, load, my_.buckets.limiter_between(from, to)));
  } else {
    own = std::max(own, start + backlog);
    cold.doubt(start);
  }
}

void FrontDesk::fetch_for_real_hops(std::span<const Packet> due, const SplitKeys& keys) {
  const auto fetch = [](const auto&... objects) { (__builtin_prefetch(&objects), ...); };
  const std::span real = pick(due, real_, [](const Packet& one) { return one.is_real(); });
  const Slot& slot = *epoch_->slot;
  for (const Packet* const packet : real) {
    const uint32_t router = index_of(packet->course.node());
    __builtin_prefetch(&keys.real[packet->buffer()], 1);
    if (packet->course.hops() <= 1) __builtin_prefetch(&keys.real[packet->buffer()].is_metered, 1);
    prefetch_port(slot, packet->course.node(), packet->course.column());
    fetch(slot.first_link[router], my_.buckets.routers()[router], my_.real_counts[router]);
    if (router >= cold_satellites_.size()) continue;
    fetch(hot_->satellites[router], hot_->satellite_loads[router], epoch_->limiter_of_satellite[router],
          cold_satellites_[router]);
  }
  for (const Packet* const packet : real) {
    const NodeId router = packet->course.node();
    const uint8_t port = slot.routes.port(router, packet->course.column(), keys.of(*packet));
    if (port >= RouteTable::kHere) continue;
    const uint32_t link = slot.first_link[index_of(router)] + port;
    fetch(my_.buckets.link(link), slot.links[link], hot_->links[link], hot_->link_loads[link],
          epoch_->limiter_of_link[link], cold_links_[link]);
  }
}

void FrontDesk::note_entry(RealPacket& packet, RunTime reached) {
  const Entry& entry = packet.entry;
  if (!std::exchange(packet.is_metered, true) && !my_.network.is_router(entry.from) && entry.from != entry.to)
    my_.pairs.note(my_.buckets.worker(), window_start_,
                   {reached, entry.id, {entry.from, entry.to}, entry.bytes});
}

void FrontDesk::before_router(NodeId router, RunTime reached) {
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
  note_rough(packet, my_.lead.holes.has(reached));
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
  note_rough(packet, my_.lead.holes.has(my_.arrivals.now()));
  if (from == to) {
    note_rough(packet, hot_->satellites[index_of(from)] == 0);
  } else if (const uint32_t link = epoch_->slot->find_link(from, to); link != kNoSuchLink) {
    note_rough(packet, hot_->links[link] == 0);
  }
}

}  // namespace skein
