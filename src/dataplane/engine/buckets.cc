#include "dataplane/engine/buckets.hh"

#include <bit>
#include <memory>

#include "base/errors.hh"
#include "model/link/antenna.hh"
#include "model/link/link_end.hh"
#include "model/scenario/limits.hh"
#include "model/topology/link_rates.hh"

namespace skein {

static_assert(kMaxRouters < Course::kMaxIndex &&
              kMaxRouters + kMaxEndpoints + kMaxTerminals <= Packet::kMaxNode);

namespace {

// Plain hops work out a packet's time on a link with 52 bits.
bool suits_plain_hops(const Limiter& limiter, double weight) {
  return limiter.ticks_per_byte * Packet::kMaxPlainBytes * weight < 0x1p52;
}

bool is_small(Lump lump) {
  return lump.bytes <= Packet::kMaxPlainBytes && lump.others_bytes == 0 && lump.packets == 1;
}

// Whether an event changed the bucket so lately that some of its tokens were earned at another rate.
bool has_older_tokens(EpochCursor& cursor, RunTime now, NodeId from, NodeId to, const Limiter& limiter) {
  const bool may_change = !cursor.calendar().changes().subjects().empty() ||
                          !cursor.network().link_plan().unusual_pairs().empty();
  return limiter.burst != Ticks{0} && may_change &&
         LinkOutlook{cursor, from, to, now, limiter}.has_older_tokens();
}

}  // namespace

BucketStore::BucketStore(const Network& network, unsigned workers, unsigned front_slabs)
    : loads(workers), watches(workers) {
  for (unsigned worker = 0; worker < workers; ++worker) {
    std::uninitialized_default_construct_n(routers.emplace_back(network.routers()).data(), network.routers());
    counts.emplace_back(network.routers()).touch(network.routers());
  }
  for (unsigned slab = 0; slab < front_slabs; ++slab)
    counts.emplace_back(network.routers()).touch(network.routers());
  const uint32_t foreseen = 4 * network.satellites() + 2 * network.link_plan().most_at_once() +
                            2 * network.gateways() * network.scenario().gateway.antennas;
  most_links = foreseen + 2 * StandingOrders::kMostPairsForEach * network.satellites();
  for (HugeArray<LinkState>& side : links) {
    side = HugeArray<LinkState>{most_links};
    side.touch(foreseen);
  }
}

Buckets::Buckets(const EngineSetup& setup, unsigned worker, BucketStore& store, EpochCursor& cursor)
    : setup_(setup),
      network_(setup.network),
      may_outlive_a_host_(setup.may_outlive_a_host()),
      is_front_(setup.is_front),
      worker_(worker),
      sample_weight_(setup.demand.sample_weight()),
      store_(store),
      cursor_(cursor),
      routers_(store.routers[worker].data()),
      refreshed_(network_.routers() / 64 + 1),
      last_worker_of_(network_.satellites(), static_cast<uint8_t>(worker)),
      usual_satellite_(Limiter::of(network_.scenario().satellite)),
      has_bursts_(network_.scenario().isl.burst_bytes != 0 ||
                  network_.scenario().gateway.bucket.burst_bytes != 0) {
  border_.reserve(store.most_links);
  coming_.border.reserve(store.most_links);
  coming_.links.reserve(store.most_links);
  coming_.satellites.reserve(network_.satellites());
  if (is_front_) coming_.used.resize(refreshed_.size());
}

void Buckets::adopt(const Epoch& epoch) {
  ensure(index_of(epoch.id) == epochs_++, "epochs apply in order");
  epoch_ = &epoch;
  cut_by_order_ = next_cut_by_order(network_, epoch.start);
  cut_by_loss_ = logged_losses_.next_after(epoch.start);
  for (size_t word = 0; word < coming_.used.size() && coming_.next_router != 0; ++word)
    coming_.used[word] |= refreshed_[word];
  if (epoch.start == epoch.slot->start) take_over(epoch);
  refresh_busy_routers();
  lookahead_ = next_lookahead_ ? *next_lookahead_ : least_delay(border_, epoch);
  next_lookahead_.reset();
}

Nanos Buckets::least_delay(std::span<const BorderLink> border, const Epoch& epoch) {
  Nanos least = epoch.end - epoch.start;
  for (const auto& [link, extra_ns] : border)
    least = std::min(least, Nanos{int64_t{epoch.delay_ns[link]} + extra_ns});
  return least;
}

std::optional<Nanos> Buckets::lookahead_in(const Epoch& next) {
  const bool starts_slot = next.start == next.slot->start;
  if (!next_lookahead_ && (!starts_slot || coming_.next_router == network_.routers()))
    next_lookahead_ = least_delay(starts_slot ? coming_.border : border_, next);
  return next_lookahead_;
}

bool Buckets::runs(const Slot& slot, NodeId satellite) const {
  return setup_.workers_in(slot)[index_of(satellite)] == worker_ && setup_.runs(slot, satellite);
}

// Every worker waits for the last at a slot's start, and a new slot's tables are in no cache. So all but the
// queues is set up beforehand. Other workers may still be reading those, from the slot before the present
// one. The front has more links, and they never change hands, so it goes faster and copies the queues too.
bool Buckets::prepare(const Epoch& first) {
  constexpr size_t kMostLinks = 32, kFrontsSteps = 380;
  constexpr uint32_t kMostSatellites = 1024, kMostGateways = 16;
  const Slot& slot = *first.slot;
  ensure(slot.links.size() <= store_.most_links, "a slot has no more links than the scenario allows");
  const size_t enough = coming_.links.size() + kMostLinks +
                        (is_front_ ? slot.links.size() / kFrontsSteps / setup_.threads.slabs() : 0);
  uint32_t& router = coming_.next_router;
  const uint32_t end =
      router < network_.satellites()
          ? std::min(router + kMostSatellites, network_.satellites())
          : std::min(router + (is_front_ ? kMostSatellites : kMostGateways), network_.routers());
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
  const Exit exit = !network_.is_satellite(link.to) ? Exit::kGateway
                    : runs(slot, link.to)           ? Exit::kHome
                                                    : Exit::kAway;
  state.far_end = {exit, link.to};
  coming_.links.push_back(number);
  if (is_front_) copy_queue(slot, number);
  const auto relay_ns =
      static_cast<uint32_t>(std::min<int64_t>(network_.scenario().gateway.delay.count(), UINT32_MAX));
  if (exit != Exit::kHome) coming_.border.push_back({number, exit == Exit::kGateway ? relay_ns : 0});
  __builtin_prefetch(&first.delay_ns[number]);
  __builtin_prefetch(&first.limiter_of_link[number]);
}

void Buckets::copy_queue(const Slot& slot, uint32_t number) {
  const Link& link = slot.links[number];
  LinkQueue& queue = store_.links[slot.number % 2][number].queue;
  queue =
      link.previous == kNoSuchLink ? LinkQueue{} : store_.links[(slot.number + 1) % 2][link.previous].queue;
  // An antenna's new link starts with no tokens. Otherwise each turn would allow a burst.
  if (link.previous == kNoSuchLink && slot.number > 0 && !network_.is_satellite(std::max(link.from, link.to)))
    queue.busy_until = slot.start;
}

// The others are as prepare() found them.
void Buckets::copy_queues_in_use(const Slot& slot) {
  for (uint32_t word = 0; word < coming_.used.size(); ++word) {
    for (uint64_t bits = std::exchange(coming_.used[word], 0); bits != 0; bits &= bits - 1) {
      const uint32_t router = word * 64 + std::countr_zero(bits);
      for (uint32_t link = slot.first_link[router]; link < slot.first_link[router + 1]; ++link) {
        if (runs(slot, keeper_of_bucket(network_, NodeId{router}, slot.links[link].to)))
          copy_queue(slot, link);
      }
    }
  }
}

void Buckets::take_over(const Epoch& first) {
  while (prepare(first)) {
  }
  const Slot& slot = *first.slot;
  links_ = store_.links[slot.number % 2].data();
  if (is_front_) {
    copy_queues_in_use(slot);
  } else {
    for (const uint32_t number : coming_.links) copy_queue(slot, number);
  }
  const uint64_t epoch = index_of(first.id);
  for (const uint32_t satellite : coming_.satellites) {
    TickTime& busy_until = routers_[satellite].busy_until;
    busy_until = store_.routers[last_worker_of_[satellite]][satellite].busy_until;
    // What a satellite holds as it goes down is lost, and takes no turn.
    if (busy_until > slot.start && slot.version.calendar->is_down(NodeId{satellite}, epoch, epoch))
      busy_until = slot.start;
    routers_[satellite].links = links_ + slot.first_link[satellite];
  }
  for (uint32_t gateway = network_.satellites(); gateway < network_.routers(); ++gateway)
    routers_[gateway].links = links_ + slot.first_link[gateway];
  if (!is_front_) last_worker_of_ = slot.worker_of;

  border_.swap(coming_.border);
  coming_.next_router = 0;
  coming_.satellites.clear();
  coming_.links.clear();
  coming_.border.clear();
}

// Routers that had packets in the last epoch are likely to have more. Refreshing them in order of memory is
// much cheaper than refreshing each on its first packet. But the front cannot stop for them all at once.
void Buckets::refresh_busy_routers() {
  for (uint32_t word = 0; word < refreshed_.size(); ++word) {
    for (uint64_t bits = std::exchange(refreshed_[word], 0); bits != 0; bits &= bits - 1) {
      const NodeId router{word * 64 + std::countr_zero(bits)};
      take_care(router);
      if (routers_[index_of(router)].counts == RouterState::kNeedsCare) continue;
      if (!is_front_ && (!network_.is_satellite(router) || runs(*epoch_->slot, router))) {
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

Limiter Buckets::limiter_between(NodeId from, NodeId to) const {
  if (from == to) return limiter_of(from);
  const uint32_t link = epoch_->slot->find_link(from, to);
  return link != kNoSuchLink ? epoch_->link_limiter(link)
                             : isl_limiter({network_, cursor_.calendar()}, index_of(epoch_->id), from, to);
}

Limiter Buckets::plain_satellite() const {
  Limiter plain = usual_satellite_;
  plain.queue = std::min(plain.queue, longest_pass(network_.scenario().satellite.management, plain));
  return plain;
}

// Its bucket is the usual one for as long as any of this epoch's packets can wait in it.
bool Buckets::is_usual(NodeId satellite) const {
  Limiter own = epoch_->satellite_limiter(satellite);
  const TickTime until = std::exchange(own.until, usual_satellite_.until);
  return own == usual_satellite_ &&
         routers_[index_of(satellite)].longest_pass ==
             longest_pass(network_.scenario().satellite.management, own) &&
         suits_plain_hops(own, sample_weight_) &&
         until - own.queue - own.time_for(Packet::kMaxPlainBytes * sample_weight_) >= epoch_->end &&
         !has_older_tokens(cursor_, epoch_->start, satellite, kNoNode, own);
}

// Whether this host can live on while a loss cuts that queue. A long one can outlast its satellite's stay.
bool Buckets::may_outlive_far_host(const Link& link, const Limiter& limiter) const {
  if (!may_outlive_a_host_) return false;
  return is_front_ ||
         (network_.is_satellite(link.to) && epoch_->slot->host_of[index_of(link.to)] != setup_.host) ||
         limiter.queue + limiter_of(link.from).queue > kSettleAhead;
}

[[gnu::noinline]] void Buckets::refresh(NodeId router) {
  const Slot& slot = *epoch_->slot;
  const uint32_t number = index_of(router);
  const bool is_satellite = network_.is_satellite(router);
  count(number);
  if (is_satellite)
    routers_[number].longest_pass =
        longest_pass(router_management(network_, *epoch_, router, router), limiter_of(router));
  routers_[number].counts = !is_satellite || is_usual(router) ? 0 : RouterState::kNeedsCare;
  refreshed_[number / 64] |= uint64_t{1} << number % 64;
  for (uint32_t link = slot.first_link[number]; link < slot.first_link[number + 1]; ++link) {
    if (!is_satellite && !runs(slot, slot.links[link].to)) continue;
    const Limiter limiter = epoch_->link_limiter(link);
    LinkState& state = links_[link];
    state.ticks_per_byte = limiter.ticks_per_byte;
    state.longest_pass =
        longest_pass(router_management(network_, *epoch_, router, slot.links[link].to), limiter);
    state.longest_wait = std::min(limiter.queue, state.longest_pass);
    state.burst = limiter.burst;
    RunTime lasts_until = std::min({slot.end, cut_by_order_, cut_by_loss_});
    if (may_outlive_far_host(slot.links[link], limiter))
      lasts_until = std::min(lasts_until, cursor_.sure_until(slot));
    state.until = suits_plain_hops(limiter, sample_weight_) && (has_bursts_ || limiter.burst == Ticks{0}) &&
                          !has_older_tokens(cursor_, epoch_->start, router, slot.links[link].to, limiter)
                      ? std::min<TickTime>(limiter.until, lasts_until - Nanos{1})
                      : LinkState::kNoPlainHops;
    state.far_end.delay_ns = epoch_->delay_ns[link];
  }
}

std::optional<TickTime> Buckets::pass_router(NodeId router, RunTime reached, Lump lump) {
  const uint32_t bytes = lump.bytes;
  RouterState& state = routers_[index_of(router)];
  // On the terms of a plain hop, as most real packets are, the rates to come do not matter.
  if (!state.needs_care() && network_.is_satellite(router) && is_small(lump) && reached >= epoch_->start &&
      reached < epoch_->end && state.lets_pass(reached) &&
      !usual_satellite_.is_full(state.busy_until, reached)) {
    const TickTime leaves = usual_satellite_.charge(state.busy_until, reached, bytes);
    cursor_.note_departure(leaves);
    state.counts += RouterState::kOnePacket + bytes;
    return leaves;
  }
  const std::optional<TickTime> leaves =
      LinkOutlook{cursor_, router, kNoNode, reached, limiter_of(router)}.pass(state.busy_until, reached,
                                                                              lump);
  if (bytes > Packet::kMaxPlainBytes) count(index_of(router));
  if (leaves) state.counts += lump.packets * RouterState::kOnePacket + bytes;
  return leaves;
}

Buckets::Outcome Buckets::pass_link(uint32_t link, TickTime enters, Lump lump) {
  LinkState& state = links_[link];
  const Way way{epoch_->slot->links[link], state.queue, Nanos{state.far_end.delay_ns},
                epoch_->added_delay(link), epoch_->link_loss(link)};
  if (TickTime busy_until = state.queue.busy_until; enters >= epoch_->start && enters <= state.until &&
                                                    is_small(lump) &&
                                                    busy_until - enters <= state.longest_wait) {
    const Limiter plain{.ticks_per_byte = state.ticks_per_byte, .burst = state.burst};
    if (const TickTime leaves = plain.charge(busy_until, enters, lump.bytes); leaves <= state.until) {
      state.queue.busy_until = busy_until;
      cursor_.note_departure(leaves);
      return send_over(way, from_ticks(leaves), plain.time_for(lump.bytes));
    }
  }
  if (state.until >= epoch_->slot->end - Nanos{1}) outlast_slot(link);
  return pass_with_care(way, epoch_->link_limiter(link), enters, lump);
}

// At a full link, every packet of a slot's last queueful leaves in the next. Those hops are plain too, once
// that slot is settled and has the link.
[[gnu::noinline]] void Buckets::outlast_slot(uint32_t link) {
  const Slot& slot = *epoch_->slot;
  const Epoch* const first = slot.end < cursor_.settled_until() ? cursor_.try_at(slot.end) : nullptr;
  if (first == nullptr || first->slot->version.number != slot.version.number) return;
  const Link& ends = slot.links[link];
  if (first->slot->find_link(ends.from, ends.to) == kNoSuchLink) return;
  const RunTime last = std::min({cursor_.sure_until(*first->slot), cut_by_order_, cut_by_loss_}) - Nanos{1};
  const Limiter limiter = epoch_->link_limiter(link);
  if (!LinkOutlook{cursor_, ends.from, ends.to, epoch_->start, limiter}.is_cut(slot.end, last))
    links_[link].until = std::min<TickTime>(limiter.until, last);
}

Buckets::Outcome Buckets::pass_ended_link(const Link& link, LinkQueue& queue, TickTime enters, Lump lump) {
  const KnownNetwork known{network_, cursor_.calendar()};
  const uint64_t epoch = index_of(epoch_->id);
  const BucketChanges::Settings settings = isl_settings(known, epoch, link.from, link.to);
  const Vec3 span = epoch_->positions[index_of(link.from)] - epoch_->positions[index_of(link.to)];
  const Nanos delay = link_delay(std::sqrt(dot(span, span))) + settings.added_delay;
  return pass_with_care({link, queue, delay, settings.added_delay, settings.loss.value_or(0)},
                        isl_limiter(known, epoch, link.from, link.to), enters, lump);
}

[[gnu::noinline]] Buckets::Outcome Buckets::pass_with_care(const Way& way, const Limiter& limiter,
                                                           TickTime enters, Lump lump) {
  const Slot& slot = *epoch_->slot;
  LinkOutlook outlook{cursor_, way.link.from, way.link.to, from_ticks(enters), limiter};
  const RunTime turn = from_ticks(std::max(enters, way.queue.busy_until));
  const std::optional<TickTime> sent = outlook.pass(way.queue.busy_until, enters, lump);
  if (!sent) return {{Fate::kQueueFull}};
  const RunTime leaves = from_ticks(*sent);
  // It matters only if the packet catches up with the one before.
  const auto on_link = [&] {
    if (leaves + way.delay > way.queue.last_arrival) return Ticks::max();
    return outlook.at(std::max(enters, *sent - Ticks{1})).time_for(lump.bytes);
  };
  const std::optional<RunTime> lost =
      logged_losses_.cut_of(way.link.from, way.link.to, epoch_->start, leaves);
  if (!network_.is_satellite(std::max(way.link.from, way.link.to))) {
    const auto missed = misses_antenna(cursor_, slot, way.link, from_ticks(enters), turn, leaves);
    if (missed && missed->again < lost.value_or(kNever)) {
      Outcome outcome{{Fate::kDelivered, missed->again}, true, std::min(missed->again, leaves)};
      if (network_.is_satellite(way.link.from)) {
        outcome.arrival = outcome.leaves = missed->turned;
        outcome.missed_turn = turn;
      }
      return outcome;
    }
  } else if (leaves >= cut_by_order_ && !lost) {
    return send_over(way, leaves, on_link());  // UnsureHops will say whether the link has lasted.
  }
  const auto cut_at = [](RunTime time, Detail why) {
    return Outcome{{Fate::kNoLink, time, why}, false, time - Nanos{1}};
  };
  if (const RunTime last = lost.value_or(leaves); outlook.is_cut(slot.end, last))
    return cut_at(outlook.time_of_cut(slot.end, leaves), outlook.why_lost(slot.end, leaves));
  if (lost) return cut_at(std::max(*lost, from_ticks(enters)), Detail::kNoRoute);
  return send_over(way, leaves, on_link());
}

Buckets::Outcome Buckets::send_over(const Way& way, RunTime leaves, Ticks on_link) const {
  const RunTime before = way.queue.last_arrival;
  const RunTime arrival = way.queue.book_arrival(leaves + way.delay, on_link < ties_under());
  const bool is_lost =
      way.loss > 0 && link_loses(network_.scenario().seed, way.link.from, way.link.to, arrival, way.loss);
  return {is_lost ? Booking{Fate::kNoLink, leaves, Detail::kLoss}
                  : Booking{Fate::kDelivered, arrival, Detail::kNone},
          false,
          leaves,
          way.delay,
          way.by_event,
          before,
          kNever};
}

void Buckets::count(uint32_t router) {
  RouterCounts& counts = store_.counts[worker_][router];
  const uint64_t both = routers_[router].counts & ~RouterState::kNeedsCare;
  routers_[router].counts -= both;
  counts.packets.add(both / RouterState::kOnePacket);
  counts.bytes.add(both % RouterState::kOnePacket);
}

LinkTally Buckets::passed_by(NodeId router) const {
  const RouterCounts& counts = store_.counts[worker_][index_of(router)];
  const uint64_t both = routers_[index_of(router)].counts & ~RouterState::kNeedsCare;
  return {counts.packets.get() + both / RouterState::kOnePacket,
          counts.bytes.get() + both % RouterState::kOnePacket};
}

void Buckets::make_room_to_count(size_t hops) {
  if (uncounted_hops_ + hops > most_hops_) count_all();
  uncounted_hops_ += hops;
}

void Buckets::count_lately_used() {
  for (uint32_t word = 0; word < refreshed_.size(); ++word) {
    for (uint64_t bits = refreshed_[word]; bits != 0; bits &= bits - 1)
      count(word * 64 + std::countr_zero(bits));
  }
}

void Buckets::show_busy_after(TickTime time, std::span<const uint64_t> only,
                              const std::function<void(NodeId, uint32_t, TickTime)>& look) const {
  const Slot& slot = *epoch_->slot;
  for (uint32_t word = 0; word < refreshed_.size(); ++word) {
    for (uint64_t bits = refreshed_[word] & (only.empty() ? UINT64_MAX : only[word]); bits != 0;
         bits &= bits - 1) {
      const uint32_t number = word * 64 + std::countr_zero(bits);
      const NodeId router{number};
      const bool is_satellite = network_.is_satellite(router);
      if (is_satellite && !runs(slot, router)) continue;
      if (is_satellite && routers_[number].busy_until > time)
        look(router, kNoSuchLink, routers_[number].busy_until);
      for (uint32_t link = slot.first_link[number]; link < slot.first_link[number + 1]; ++link) {
        if ((is_satellite || runs(slot, slot.links[link].to)) && links_[link].queue.busy_until > time)
          look(router, link, links_[link].queue.busy_until);
      }
    }
  }
}

void Buckets::count_all() {
  uncounted_hops_ = 0;
  for (uint32_t router = 0; router < network_.routers(); ++router) count(router);
}

}  // namespace skein
