#include "dataplane/engine/forwarder.hh"

#include "dataplane/peers/peer_lookahead.hh"
#include "dataplane/queue/endpoint_hop.hh"
#include "model/link/antenna.hh"
#include "model/routing/ground_routes.hh"
#include "model/routing/route_walk.hh"
#include "model/traffic/user_ends.hh"

namespace skein {
namespace {

DropRule why_refused(TickTime busy_until, TickTime arrival) {
  return RateSchedule::waits_too_long(busy_until, arrival) ? DropRule::kWaitLimit : DropRule::kNoRoom;
}

// With what it has `waited` in a managed queue.
Ticks wait_behind(TickTime busy_until, TickTime arrival, Nanos waited) {
  return std::max(busy_until - arrival, Ticks{0}) + waited;
}

}  // namespace

Forwarder::Forwarder(const Parts& parts)
    : my_(parts),
      leavers_(parts.pools.expected_per_worker / 16),
      plain_hops_(parts.setup.network.satellites(), parts.buckets, parts.arrivals, leavers_, *this),
      queues_({parts.setup, parts.pools, parts.queues, parts.buckets, parts.fates, parts.dispatcher, *this}),
      downlinks_(parts.setup, parts.downlinks, parts.transit, parts.handoffs, parts.pools.buffers,
                 parts.cursor, parts.deliveries, parts.fates, parts.dispatcher) {
  if (parts.setup.network.scenario().record_buckets)
    watch_.emplace(parts.setup.network, parts.setup.recorder, parts.buckets);
  if (parts.setup.network.scenario().control.measures())
    meter_.emplace(parts.setup.network, parts.buckets, parts.queues);
  if (parts.setup.limits_copies()) plain_hops_.end_spent_copies();
}

void Forwarder::adopt(const Epoch& epoch) {
  epoch_ = &epoch;
  slot_ = epoch.slot.get();
  my_.dispatcher.adopt(epoch);
  if (meter_) {
    meter_->adopt(epoch);
    plain_hops_.count_in({&my_.buckets.link(0), meter_->links(), meter_->satellites()});
  }
  if (my_.desk == nullptr) downlinks_.adopt(epoch);
  plain_hops_.lose_by({&my_.buckets.link(0), epoch.losses, my_.setup.network.scenario().seed});
  queues_.adopt(epoch);
  if (watch_) watch_->adopt(epoch, my_.desk != nullptr ? &my_.desk->hot_in(epoch) : nullptr);
}

// A real packet's buffer was last written by another core, or milliseconds ago. Here the misses overlap. The
// search is worth its time only where the last window had a few.
void Forwarder::fetch_real_packets(std::span<const Packet> due) {
  constexpr size_t kSearchedPerMiss = 256;
  if (std::exchange(real_hops_, 0) * kSearchedPerMiss < due.size()) return;
  for (const Packet& packet : due) {
    if (packet.is_real()) __builtin_prefetch(&my_.pools.real[packet.buffer()], 1);
  }
}

void Forwarder::forward(std::span<Packet> due, RunTime window_start, Routers routers) {
  if (slot_->whole_flows) due = thinner_.thin(due, window_start, *slot_->whole_flows, PlainHops::kOverrun);
  if (my_.tap != nullptr) my_.tap->copy(due, window_start);
  if (my_.desk != nullptr && routers != Routers::kSatellites) my_.desk->open_gateways_window(window_start);
  if (my_.desk != nullptr) my_.desk->limit_lifted_copies(due, window_start);
  my_.desk != nullptr ? my_.desk->fetch_for_real_hops(due, keys_) : fetch_real_packets(due);
  unsure_.look_ahead(window_start);
  if (meter_ && my_.setup.network.scenario().control.balances)
    meter_->count_flows(due, my_.setup.demand, my_.pools, my_.fates, keys_);
  plain_hops_.run(due, window_start, slot_->routes, my_.dispatcher.present_until(),
                  slot_->routes.forks == nullptr ? nullptr : fork_chooser_.choose(slot_->routes, due, keys_));
  if (queues_.is_busy()) [[unlikely]] {
    if (routers != Routers::kGateways) queues_.run_satellites(window_start + kWindow);
    if (routers != Routers::kSatellites) queues_.run_gateways(window_start + kWindow);
    for (TimedPacket& one : going_down_) leavers_[Exit::kDown].append() = std::move(one);
    going_down_.clear();
  }
  unsure_.let_go([this](TimedHop hop) { cross(std::move(hop)); });
  send_leavers(window_start);
  for (Landed& one : landed_) my_.real_exits.hand_to_edge(std::move(one.packet), one.reached, one.enters);
  landed_.clear();
  if (meter_ && window_start + kWindow == epoch_->end && routers != Routers::kGateways)
    meter_->finish(*epoch_);
  // Until then another of the front's slabs may still be reading the queues that this would write over.
  if (const Epoch* const coming = my_.dispatcher.coming();
      coming != nullptr && (my_.desk == nullptr || window_start >= slot_->start + kMostIntoNextEpoch))
    my_.buckets.prepare(*coming);
}

[[gnu::always_inline]] inline void Forwarder::end_at_gateway(Packet packet, RunTime arrival) {
  my_.buckets.counts_of(packet.course.node()).count_one(my_.fates.lump_of(packet, arrival));
  my_.deliveries.add(std::move(packet), arrival);
}

// Load along a pair's path may be addressed to their server. It ends where it leaves the sky.
bool Forwarder::ends_beside_server(const Packet& packet, NodeId gateway) const {
  const Network& network = my_.setup.network;
  return !packet.is_real() && network.is_server(packet.to()) &&
         !is_relayed(network, *slot_, gateway, packet.to());
}

std::span<TimedPacket> Forwarder::end_beside_servers(std::span<TimedPacket> landed) {
  if (!addresses_load_to_servers(my_.setup.network.scenario())) return landed;
  size_t others = 0;
  for (TimedPacket& one : landed)
    (ends_beside_server(one.packet, one.packet.course.node()) ? leavers_[Exit::kDestination].append()
                                                              : landed[others++]) = std::move(one);
  return landed.first(others);
}

void Forwarder::send_leavers(RunTime window_start) {
  const std::span<TimedPacket> relayed = end_beside_servers(leavers_[Exit::kGateway]),
                               going_down = leavers_[Exit::kDown];
  const Nanos relay_delay = my_.setup.network.scenario().gateway.delay;
  for (TimedPacket& one : relayed) {
    prefetch_port(*slot_, one.packet.course.node(), one.packet.course.column());
    one.time += relay_delay;
  }
  if (const Forks* const forks = slot_->routes.forks) {
    for (const TimedPacket& one : relayed) ForkChooser::prefetch(*forks, one.packet, keys_);
  }
  if (my_.desk == nullptr) {
    for (const TimedPacket& one : going_down) downlinks_.prefetch(one.packet);
  }
  my_.dispatcher.send_to_satellites(leavers_[Exit::kHome], *slot_);
  my_.dispatcher.send_to_satellites(leavers_[Exit::kAway], *slot_);
  for (TimedPacket& one : leavers_[Exit::kDestination]) end_at_gateway(std::move(one.packet), one.time);
  my_.dispatcher.send_from_gateways(relayed, *slot_);
  if (my_.desk != nullptr) {
    downlinks_.end_copies(going_down, *slot_);
  } else {
    downlinks_.book_all(my_.cells != nullptr
                            ? my_.cells->send_down(going_down, my_.cursor, *slot_, window_start)
                            : going_down,
                        *epoch_, window_start);
  }
  for (Batch<TimedPacket>& list : leavers_.by_exit) list.clear();
  if (leavers_.refused.size() != 0) drop_refused();
  for (TimedPacket& one : std::span<TimedPacket>{leavers_.lost})
    my_.fates.drop(std::move(one.packet), one.time, Fate::kNoLink, Detail::kLoss);
  leavers_.lost.clear();
  for (Packet& packet : leavers_.spent) my_.fates.buffers().give_back(std::move(packet));
  leavers_.spent.clear();
}

void Forwarder::land(Packet packet, RunTime reached, RunTime enters) {
  my_.pools.real[packet.buffer()].prefetch_fields();
  Landed& one = landed_.append();
  one.packet = std::move(packet);
  one.reached = reached;
  one.enters = enters;
}

void Forwarder::drop_refused() {
  constexpr size_t kAhead = 16;
  const std::span<TimedPacket> refused = leavers_.refused;
  for (size_t at = 0; at < refused.size() + kAhead; ++at) {
    if (at < refused.size()) __builtin_prefetch(&my_.pools.buffers[refused[at].packet.buffer()]);
    if (at < kAhead) continue;
    TimedPacket& one = refused[at - kAhead];
    my_.fates.drop(std::move(one.packet), one.time, Fate::kQueueFull, Detail::kNone);
  }
  leavers_.refused.clear();
}

[[gnu::noinline]] void Forwarder::drop(Packet packet, RunTime time, Fate fate, Detail detail) {
  if (!packet.is_real()) return my_.fates.drop(std::move(packet), time, fate, detail);
  my_.real_exits.drop(my_.real_exits.unwrap(std::move(packet), time), fate, detail);
}

// Its steps hand large records on, so it gains by having them inline. The rare ones are marked as not.
[[gnu::flatten]] RunTime Forwarder::careful_hop(Packet& packet, RunTime reached) {
  const NodeId node = packet.course.node();
  real_hops_ += packet.is_real() ? 1 : 0;
  RealPacket* const real = in_front(packet);
  if (real != nullptr && packet.course.hops() <= 1) my_.desk->note_entry(*real, reached);
  // Any slab may have a packet that ends here, so that must leave no trace in a bucket.
  if (ends_here(packet, reached)) return kNever;
  if (real != nullptr) my_.desk->before_router(node, reached);
  my_.buckets.bring_up_to_date(node);
  if (my_.buckets.routers()[index_of(node)].lets_pass(reached))
    return pass_router(packet, reached, std::nullopt);
  queues_.take(std::move(packet), node, reached, reached);
  return kNever;
}

bool Forwarder::ends_here(Packet& packet, RunTime reached) {
  const Course course = packet.course;
  if (course.hops() < kMaxHops && port_for(packet) != RouteTable::kNoRoute) return false;
  if (my_.desk != nullptr && !packet.is_real()) {
    my_.fates.buffers().give_back(std::move(packet));
    return true;
  }
  const Forks* const forks = slot_->routes.forks;
  const bool is_dead =
      forks != nullptr && forks->choose(course.node(), course.column(), keys_.of(packet)) == Forks::kDead;
  const Detail why = course.hops() >= kMaxHops ? why_spent(packet, course.node())
                     : is_dead                 ? Detail::kDeadNextHop
                                               : why_no_route(packet);
  drop(std::move(packet), reached, Fate::kNoLink, why);
  return true;
}

RunTime Forwarder::pass_router(Packet& packet, RunTime reached, std::optional<Nanos> waited) {
  const NodeId node = packet.course.node();
  const uint8_t port = port_for(packet);
  const Lump lump = my_.fates.lump_of(packet, reached);
  const uint32_t link = slot_->first_link[index_of(node)] + port;
  const TickTime busy_until = my_.buckets.routers()[index_of(node)].busy_until;
  const std::optional<TickTime> enters =
      watch_ ? watch_->pass_router(node, reached, lump, entry_of(packet), waited.value_or(Nanos{0}))
             : my_.buckets.pass_router(node, reached, lump);
  if (RealPacket* const real = enters ? in_front(packet) : nullptr)
    my_.desk->after_router(*real, node, reached, wait_behind(busy_until, reached, waited.value_or(Nanos{0})));
  if (!enters) {
    overflow(std::move(packet), reached, node, why_refused(busy_until, reached));
  } else if (const std::optional<RunTime> down = time_of_down(node, reached, from_ticks(*enters))) {
    const RunTime lost_at = packet.is_real() ? *down : reached;
    drop(std::move(packet), lost_at, Fate::kNoLink, Detail::kNoRoute);
  } else if (port == RouteTable::kHere) {
    if (!packet.is_real()) return from_ticks(*enters);
    land(std::move(packet), reached, from_ticks(*enters));
  } else if (my_.buckets.link(link).lets_pass(*enters)) {
    take_link(std::move(packet), link, reached, *enters, Nanos{0}, waited.has_value());
  } else {
    queues_.take(std::move(packet), slot_->links[link].to, reached, *enters);
  }
  return kNever;
}

void Forwarder::into_router(Packet packet, RunTime now, Nanos waited) {
  if (ends_here(packet, now)) return;
  packet.course.set_offset_ns(static_cast<uint32_t>((now.time_since_epoch() % kWindow).count()));
  if (const RunTime enters = pass_router(packet, now, waited); enters != kNever)
    going_down_.push_back({std::move(packet), enters});
}

void Forwarder::into_link(Packet packet, uint32_t link, RunTime reached, TickTime now, Nanos waited) {
  take_link(std::move(packet), link, reached, now, waited, true);
}

void Forwarder::into_ended_link(Packet packet, NodeId to, LinkQueue& queue, RunTime reached, TickTime now,
                                Nanos waited) {
  const Link link{packet.course.node(), to};
  const Lump lump = my_.fates.lump_of(packet, reached);
  const Buckets::Outcome booking =
      watch_ ? watch_->pass_ended_link(link, queue, reached, now, lump, entry_of(packet), waited)
             : my_.buckets.pass_ended_link(link, queue, now, lump);
  TimedHop hop{std::move(packet), to, epoch_->id, reached, from_ticks(now), booking};
  if (booking.fate == Fate::kQueueFull) return turn_away(std::move(hop), why_refused(queue.busy_until, now));
  if (meter_) meter_->between(*slot_, link.from, to).pass(lump);
  hold_or_cross(std::move(hop));
}

void Forwarder::refuse(Packet packet, RunTime now, Nanos waited, NodeId bucket_to, DropRule rule) {
  if (watch_)
    watch_->note_drop(packet.course.node(), bucket_to, now, my_.fates.bytes_of(packet), entry_of(packet),
                      waited);
  overflow(std::move(packet), now, bucket_to, rule);
}

void Forwarder::count_return(const Packet& packet, NodeId to, RunTime reached) {
  counts_for(packet, packet.course.node()).count_return(my_.fates.lump_of(packet, reached));
  if (my_.tap != nullptr) my_.tap->note_return(packet, to);
}

void Forwarder::lose(Packet packet, RunTime now, std::optional<Detail> detail) {
  const Detail why = detail ? *detail : why_no_route(packet);
  drop(std::move(packet), now, Fate::kNoLink, why);
}

// A packet that is in a satellite's own bucket as that goes down never comes to a link.
std::optional<RunTime> Forwarder::time_of_down(NodeId router, RunTime reached, RunTime leaves) const {
  if (leaves < epoch_->end) return std::nullopt;
  const std::optional<RunTime> lost = my_.buckets.logged_losses().cut_of(router, router, reached, leaves);
  const std::optional<RunTime> down =
      LinkOutlook{my_.cursor, router, kNoNode, reached}.time_of_down(slot_->end, lost.value_or(leaves));
  return down ? down : lost;
}

void Forwarder::take_link(Packet packet, uint32_t link, RunTime reached, TickTime enters, Nanos waited,
                          bool was_queued) {
  const Lump lump = my_.fates.lump_of(packet, reached);
  if (in_front(packet) != nullptr) my_.desk->before_link(link, enters);
  const TickTime busy_until = my_.buckets.link_busy_until(link);
  const Entry* const entry = entry_of(packet);
  // The outcome is made in place. A copy of what has just been written would wait for those stores.
  TimedHop hop{std::move(packet),
               slot_->links[link].to,
               epoch_->id,
               reached,
               from_ticks(enters),
               watch_ ? watch_->pass_link(link, reached, enters, lump, entry, waited)
                      : my_.buckets.pass_link(link, enters, lump),
               std::nullopt,
               false,
               Detail::kNone};
  const Buckets::Outcome& booking = hop.booking;
  if (booking.fate == Fate::kQueueFull) return turn_away(std::move(hop), why_refused(busy_until, enters));
  if (RealPacket* const real = in_front(hop.packet))
    my_.desk->after_link(*real, link, enters, wait_behind(busy_until, enters, waited));
  if (meter_ && !booking.stays) meter_->links()[link].pass(lump);
  static_assert(kLeastAntennaChange >= PeerLookahead::kLongest);
  // One that stays is released here twice for one hop, or for none if it was born here.
  if (booking.stays && hop.packet.course.hops() != 0 && !was_queued)
    my_.lateness.leave_out(hop.packet, reached);
  hold_or_cross(std::move(hop));
}

// Only the digest has a synthetic packet's end, and there it is the start of its last hop.
void Forwarder::turn_away(TimedHop&& hop, DropRule rule) {
  const RunTime refused_at = hop.packet.is_real() ? hop.enters : hop.reached;
  overflow(std::move(hop.packet), refused_at, hop.to, rule);
}

void Forwarder::look_past_link(TimedHop& hop) {
  const Packet& packet = hop.packet;
  const bool to_gateway = !my_.setup.network.is_satellite(hop.to);
  if (!packet.is_real()) {
    hop.relays = to_gateway && packet.to() != hop.to && !ends_beside_server(packet, hop.to);
    return;
  }
  hop.relays = to_gateway && is_relayed(my_.setup.network, *slot_, hop.to, packet.to());
  if (packet.course.hops() + 1 >= my_.pools.real[packet.buffer()].entry.hop_limit())
    hop.spent = why_spent(packet, hop.to);
  // No wheel will release it there.
  if (hop.spent != Detail::kNone || (to_gateway && !hop.relays)) ++my_.fates.totals.releases.total;
}

// The loss of a host starts a slot.
bool Forwarder::is_unsure(const TimedHop& hop) const {
  if (hop.booking.missed_turn != kNever) return true;
  if (hop.booking.arrival >= my_.dispatcher.present_until() && my_.setup.may_outlive_a_host()) return true;
  return hop.booking.leaves >= my_.buckets.cut_by_order() &&
         my_.setup.network.is_satellite(std::max(hop.packet.course.node(), hop.to));
}

// A synthetic packet that is lost anyway has the same end if it is cut sooner.
void Forwarder::hold_or_cross(TimedHop&& hop) {
  const bool goes_on = hop.booking.fate == Fate::kDelivered;
  if (goes_on && !hop.booking.stays) look_past_link(hop);
  if (!is_unsure(hop)) return cross(std::move(hop));
  queues_.note_unsure(hop.packet.course.node(), hop.to, hop.booking);
  hop.bound_for = bound_satellite(my_.setup.network, *slot_, hop.packet.to());
  goes_on || hop.packet.is_real() ? unsure_.add(std::move(hop)) : cross(std::move(hop));
}

[[gnu::noinline]] void Forwarder::overflow(Packet packet, RunTime time, NodeId bucket_to, DropRule rule) {
  if (meter_) meter_->between(*slot_, packet.course.node(), bucket_to).drop(my_.fates.lump_of(packet, time));
  if (packet.is_real()) {
    RealPacket& real = my_.pools.real[packet.buffer()];
    real.bucket_to = bucket_to;
    real.drop_rule = rule;
    if (my_.desk != nullptr) my_.desk->note_drop(real, packet.course.node(), bucket_to);
  }
  drop(std::move(packet), time, Fate::kQueueFull, Detail::kNone);
}

void Forwarder::cross(TimedHop&& hop) {
  Packet& packet = hop.packet;
  const NodeId to = hop.to;
  const RunTime arrival = hop.booking.arrival;
  if (hop.booking.fate != Fate::kDelivered) {
    const RunTime lost_at = packet.is_real() ? arrival : hop.reached;
    return drop(std::move(packet), lost_at, hop.booking.fate, hop.booking.detail);
  }
  const auto send_on = [&](RunTime time) {
    hop.bound_for ? my_.dispatcher.add_bound_for(*hop.bound_for, std::move(packet), time, hop.epoch)
                  : my_.dispatcher.send(std::move(packet), time, *slot_);
  };
  if (hop.booking.stays) {
    count_return(packet, to, hop.reached);
    if (hop.booking.missed_turn == kNever) return send_on(arrival);
    const RunTime again = time_to_pass_on(my_.setup.network, *my_.cursor.at(arrival).slot,
                                          packet.course.node(), to, hop.booking.missed_turn);
    return send_on(std::max({arrival, hop.enters, again}));
  }
  if (packet.is_real()) note_real_hop(hop);
  packet.course.take(Course::step(packet.course.node(), to));
  if (hop.spent != Detail::kNone) return expire(std::move(packet), arrival, hop.relays, hop.spent);
  if (my_.setup.network.is_satellite(to)) return send_on(arrival);
  if (hop.relays) return send_on(arrival + my_.setup.network.scenario().gateway.delay);
  if (!packet.is_real()) return end_at_gateway(std::move(packet), arrival);

  // No bucket stands between a gateway and its server, so the edge can have the packet a whole link early.
  counts_for(packet, to).count_one(my_.fates.bytes_of(packet));
  land(std::move(packet), arrival, arrival);
}

// That a TTL ends is known a link ahead, so the answer can take the packet's place without breaking a
// watermark. A gateway takes as long to answer as to relay.
[[gnu::noinline]] void Forwarder::expire(Packet packet, RunTime arrival, bool relays, Detail why) {
  const Network& network = my_.setup.network;
  const RunTime answered =
      network.is_satellite(packet.course.node()) ? arrival : arrival + network.scenario().gateway.delay;
  // Only a packet with a lower limit carries the payload that an answer quotes.
  if (packet.course.hops() >= kMaxHops)
    return drop(std::move(packet), relays ? answered : arrival, Fate::kNoLink, why);
  my_.pools.real[packet.buffer()].is_in_loop = why == Detail::kLoop;
  if (std::optional<Packet> answer =
          my_.real_exits.expire(std::move(packet), relays ? answered : arrival, answered))
    my_.dispatcher.add(std::move(*answer), answered, nullptr);
}

[[gnu::noinline]] Detail Forwarder::why_spent(const Packet& packet, NodeId node) const {
  return is_on_loop(my_.setup.network, *slot_, node, packet.to(), keys_.of(packet)()) ? Detail::kLoop
                                                                                      : Detail::kTtl;
}

[[gnu::noinline]] Detail Forwarder::why_no_route(const Packet& packet) const {
  const Network& network = my_.setup.network;
  if (!packet.is_real() || !any_end_loses_queue(network)) return Detail::kNoRoute;
  const RealPacket& real = my_.pools.real[packet.buffer()];
  const uint32_t endpoint = network.terminal_of(real.entry.to);
  if (slot_->stranded_at[endpoint] > real.entry.sent) return Detail::kNoRoute;
  const NodeId serving = slot_->satellite_of[endpoint];
  return serving != kNoNode && serving != real.bound_for ? Detail::kHandover : Detail::kNoRoute;
}

void Forwarder::note_real_hop(const TimedHop& hop) {
  const Packet& packet = hop.packet;
  RealPacket& real = my_.pools.real[packet.buffer()];
  const Network& network = my_.setup.network;
  const NodeId to = hop.to;
  const Nanos delay = hop.booking.delay;
  real.propagation += delay + (hop.relays ? network.scenario().gateway.delay : Nanos{0});
  if (hop.booking.by_event > Nanos{0} && has_traced_delay(network, real)) {
    real.traced_arrival = std::max(real.traced_arrival, real.entry.sent) + hop.booking.by_event;
    real.has_routers_delay = true;
  }
  if (!network.scenario().record_hops) return;
  my_.setup.recorder.write(Hop{real.entry.id, static_cast<uint8_t>(packet.course.hops() + 1),
                               packet.course.node(), to, hop.epoch, hop.reached, hop.booking.arrival - delay,
                               delay});
}

}  // namespace skein
