#include "dataplane/peers/peer_intake.hh"

#include "dataplane/frame/entry_point.hh"
#include "dataplane/peers/peer_lookahead.hh"
#include "dataplane/scheduler/uplink_trail.hh"

namespace skein {
namespace {

// A host that is behind gives up on its peers only this far past where it has got to.
constexpr Nanos kGivingUpStride = std::chrono::milliseconds{2};

bool follows(const FrameMarks& marks, const FrameMarks& last) {
  return marks.watermark >= last.watermark && marks.at_gateways >= last.at_gateways &&
         marks.watermark >= marks.at_gateways && marks.watermark - marks.at_gateways <= kLongestTrail;
}

void count_frame(const FrameMarks& marks, Inflow& inflow) {
  const auto now = static_cast<uint64_t>(Nanos{std::chrono::steady_clock::now().time_since_epoch()}.count());
  const uint64_t gap_ns = now - static_cast<uint64_t>(marks.made_at.count());
  ++inflow.frames;
  inflow.gaps_ns += gap_ns;
  inflow.least_gap = std::min(inflow.least_gap, Nanos{static_cast<int64_t>(gap_ns)});
  inflow.lookaheads += marks.watermark -
                       std::clamp(marks.progress, marks.watermark - PeerLookahead::kLongest, marks.watermark);
}

}  // namespace

PeerIntake::PeerIntake(const EngineSetup& setup, Timeline& timeline, RealPool& real_pool, Exchange& exchange,
                       Watermarks& watermarks, RealExits& real_exits, Payloads& payloads, Transit& transit)
    : setup_(setup),
      real_pool_(real_pool),
      exchange_(exchange),
      watermarks_(watermarks),
      real_exits_(real_exits),
      payloads_(payloads),
      transit_(transit),
      ingress_(setup, timeline, exchange, watermarks, real_exits),
      duty_cursor_(timeline, EpochCursor::Needs::kLinks),
      duties_(setup.network, setup.placement.hosts, exchange, watermarks),
      spares_(exchange.crossing_parcels) {
  while (peers_.size() < setup.placement.hosts) peers_.emplace_back(exchange, setup.threads.slabs());
  Peer& self = peers_[index_of(setup.host)];
  self.marks = self.latest = {kNever, kNever};
  watermarks.peer_progress[index_of(setup.host)].raise_to(kNever);
  for (unsigned worker = 0; worker < setup.threads.slabs(); ++worker)
    to_worker_.emplace_back(exchange.queues_of(worker).from_hosts, spares_);
}

PeerIntake::Peer::Peer(Exchange& exchange, unsigned workers) : spares(exchange.crossing_parcels) {
  for (unsigned worker = 0; worker < workers; ++worker)
    to_worker.emplace_back(exchange.queues_of(worker).from_hosts, spares);
}

bool PeerIntake::receive(HostId from, std::string_view frame, std::unique_lock<BriefMutex>& lock) {
  if (exchange_.is_lost(from)) return true;
  Peer& peer = peers_[index_of(from)];
  const std::optional<FrameMarks> marks = open_frame(frame, peer.entering);
  const std::optional<FrameMarks> earliest = marks ? check_crossings(peer) : std::nullopt;
  Transit::Queues queues;
  if (!earliest || !take_queues(frame, setup_.network, queues)) return false;
  transit_.receive(from, std::move(queues), marks->shipped);
  lock.lock();
  if (!follows(*marks, peer.latest) || earliest->at_gateways < peer.excused_until) return false;
  count_frame(*marks, peer.inflow);
  const bool is_exact = exchange_.sync == Sync::kExact;
  if (is_exact &&
      (earliest->watermark < peer.latest.watermark || earliest->at_gateways < peer.latest.at_gateways))
    return false;

  peer.synthetic_received += peer.entering.size();
  if (is_exact && !peer.entering.empty()) route_in_slot(peer, earliest->at_gateways, lock);
  for (Crossing& crossing : peer.entering) {
    crossing.time = entry_time(peer, crossing.time);
    route(crossing);
  }
  while (!frame.empty()) {
    if (!take_real(peer, frame)) return false;
  }
  peer.latest = *marks;
  let_in(from);
  return true;
}

// A loose peer breaks its own watermark when a packet slips into a slot that routes it onward.
RunTime PeerIntake::entry_time(const Peer& peer, RunTime time) {
  const RunTime enters = peer.slip.entry_time(std::max(time, peer.marks.at_gateways));
  if (enters != time) [[unlikely]] {
    slipped_.store(slipped_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
    if (enters - time > longest_slip_.load(std::memory_order_relaxed)) longest_slip_ = enters - time;
  }
  return enters;
}

// When the first of them reach satellites and gateways. Empty if any is malformed.
std::optional<FrameMarks> PeerIntake::check_crossings(const Peer& peer) const {
  const uint32_t satellites = setup_.network.satellites();
  FrameMarks earliest{kNever};
  uint32_t last_entry_point = 0;
  uint64_t flows_needed = 0;
  for (const Crossing& crossing : peer.entering) {
    const bool at_gateway = crossing.entry_point >= satellites;
    earliest.watermark = std::min(earliest.watermark, at_gateway ? kNever : crossing.time);
    earliest.at_gateways = std::min(earliest.at_gateways, crossing.time);
    last_entry_point = std::max<uint32_t>(last_entry_point, crossing.entry_point);
    flows_needed = std::max(flows_needed, uint64_t{crossing.flow} + 1);
  }
  const bool is_sound =
      peer.entering.empty() ||
      (last_entry_point < entry_point_of_cell(setup_.network, setup_.network.scenario().cells.size()) &&
       flows_needed <= setup_.demand.flows().size());
  return is_sound ? std::optional{earliest} : std::nullopt;
}

unsigned PeerIntake::worker_for(const Slot& slot, uint32_t entry_point) const {
  const Network& network = setup_.network;
  if (enters_cell(network, entry_point))
    return exchange_.cells.worker_of(entry_point - entry_point_count(network));
  return worker_at(network, slot, entry_point);
}

std::shared_ptr<const PeerIntake::WorkerTable> PeerIntake::table_for(const Slot& slot) {
  for (const auto& table : tables_) {
    if (table && table->slot_start == slot.start) return table;
  }
  const auto table = std::make_shared<WorkerTable>(WorkerTable{slot.start});
  table->workers.resize(entry_point_of_cell(setup_.network, setup_.network.scenario().cells.size()));
  for (uint32_t at = 0; at < table->workers.size(); ++at)
    table->workers[at] = static_cast<uint8_t>(worker_for(slot, at));
  tables_[1] = std::exchange(tables_[0], table);
  return table;
}

// Leaves those that enter after the slot of `earliest`.
void PeerIntake::route_in_slot(Peer& peer, RunTime earliest, std::unique_lock<BriefMutex>& lock) {
  const Slot* const slot = ingress_.slot_at(earliest);
  if (slot == nullptr) return;
  const RunTime until = ingress_.found_until();
  const std::shared_ptr<const WorkerTable> table = table_for(*slot);
  lock.unlock();
  const uint8_t* const workers = table->workers.data();
  Outbox<Crossing>* const outboxes = peer.to_worker.data();
  std::erase_if(peer.entering, [&](const Crossing& crossing) {
    if (crossing.time >= until) return false;
    outboxes[workers[crossing.entry_point]].append(crossing.time) = crossing;
    return true;
  });
  for (Outbox<Crossing>& outbox : peer.to_worker) outbox.post();
  lock.lock();
}

void PeerIntake::route(Crossing crossing) {
  const Slot* const slot = ingress_.slot_at(crossing.time);
  if (slot == nullptr) [[unlikely]]
    return held_[std::chrono::floor<std::chrono::milliseconds>(crossing.time)].push_back(crossing);

  const Network& network = setup_.network;
  unsigned worker = worker_for(*slot, crossing.entry_point);
  // If it has slipped into this slot, its entry point is an antenna of the one before.
  if (crossing.time - longest_slip_.load(std::memory_order_relaxed) < slot->start &&
      !enters_cell(network, crossing.entry_point)) [[unlikely]] {
    const uint32_t column = slot->column_of[index_of(setup_.demand.flows()[crossing.flow].to)];
    const NodeId satellite = owner_of(network, *slot, router_at(network, crossing.entry_point), column);
    if (satellite != kNoNode) worker = slot->worker_of[index_of(satellite)];
  }
  to_worker_[worker].append(crossing.time) = crossing;
}

bool PeerIntake::take_real(Peer& peer, std::string_view& frame) {
  RealHandle packet = real_pool_.take();
  RealPacket spare;
  RealPacket& decoded = packet ? *packet : spare;
  const std::optional<Bound> bound = skein::take_real(frame, setup_.network, decoded);
  if (!bound) return false;
  const bool is_sound = *bound == Bound::kForRouter
                            ? exchange_.sync == Sync::kLoose ||
                                  decoded.time >= peer.latest.at(!setup_.network.is_satellite(decoded.node))
                            : setup_.home_of(decoded) == setup_.host;
  if (!is_sound || index_of(decoded.detached_by.value_or(HostId{})) >= peers_.size()) return false;

  if (*bound == Bound::kPayload) {
    payloads_.keep(decoded);
  } else if (*bound == Bound::kDropped) {
    forget_payload(decoded);
  } else if (++peer.real_received; packet) {
    peer.waiting.emplace_back(std::move(packet), *bound);
  } else {
    setup_.recorder.write(ending_of(spare, Fate::kQueueFull, Detail::kEmulator));
    ++real_without_room_;
    if (setup_.home_of(spare) == setup_.host) forget_payload(spare);
  }
  return true;
}

void PeerIntake::forget_payload(const RealPacket& dropped) {
  if (!dropped.detached_by) return;
  exchange_.is_lost(*dropped.detached_by) ? payloads_.erase(dropped.entry) : payloads_.forget(dropped.entry);
}

// On its destination's host a packet always has its payload.
void PeerIntake::let_in(HostId from) {
  Peer& peer = peers_[index_of(from)];
  unsettled_ |= only(from);
  for (; !peer.waiting.empty(); peer.waiting.pop_front()) {
    auto& [packet, bound] = peer.waiting.front();
    if (packet->detached_by && setup_.home_of(*packet) == setup_.host && !payloads_.restore(*packet)) {
      if (!exchange_.is_lost(*packet->detached_by)) return;
      real_exits_.edge().drop(std::move(packet), Fate::kHostLost, Detail::kNone);
    } else if (bound == Bound::kForEndpoint) {
      real_exits_.edge().arrive(std::move(packet));
    } else {
      const RunTime enters = entry_time(peer, packet->time);
      packet->slip += enters - std::exchange(packet->time, enters);
      packet->for_cell == ForCell::kNo ? ingress_.route(std::move(packet))
                                       : real_exits_.post_to_keeper(std::move(packet));
    }
  }
  unsettled_ &= ~only(from);
  peer.marks = peer.latest;
  watermarks_.peer_progress[index_of(from)].raise_to(peer.marks.progress);
  if (peer.marks.if_resting > RunTime{})
    watermarks_.peer_empty_at[index_of(from)].raise_to(peer.marks.progress);
  is_least_stale_ = true;
}

void PeerIntake::caught_up(RunTime time) {
  if (exchange_.sync == Sync::kLoose) {
    const RunTime limit = std::min(time - kPatience, watermarks_.progress.least() + kGivingUpStride);
    for (Peer& peer : peers_) peer.slip.give_up_until(limit, peer.marks.watermark);
    is_least_stale_ = true;
  }
  publish();
}

void PeerIntake::lose(HostId peer) {
  Peer& lost = peers_[index_of(peer)];
  for (auto& [packet, bound] : std::exchange(lost.waiting, {}))
    real_exits_.edge().drop(std::move(packet), Fate::kHostLost, Detail::kNone);
  lost.latest = {kNever, kNever};
  let_in(peer);
  publish();
}

// Returns a time before all that are left.
RunTime PeerIntake::route_held() {
  const RunTime earliest_real = ingress_.retry();
  constexpr Nanos kToItsEnd = std::chrono::milliseconds{1} - Nanos{1};
  while (!held_.empty() && ingress_.slot_at(held_.begin()->first + kToItsEnd) != nullptr) {
    const auto first = held_.extract(held_.begin());
    for (const Crossing& crossing : first.mapped()) route(crossing);
  }
  return held_.empty() ? earliest_real : std::min(earliest_real, held_.begin()->first);
}

void PeerIntake::excuse_resting() {
  while (duties_.noted_until() < watermarks_.posted.least() + PeerLookahead::kLongest) {
    const Epoch* const epoch = duty_cursor_.try_at(duties_.noted_until());
    if (epoch == nullptr) break;
    duties_.note(*epoch);
    duty_cursor_.move_to(epoch->start);
  }
  for (HostSet left = duties_.resting(); left != 0; left &= left - 1) {
    Peer& peer = peers_[index_of(lowest_of(left))];
    peer.excused_until = std::max(peer.excused_until, std::min(peer.marks.if_resting, duties_.noted_until()));
    is_least_stale_ = true;
  }
}

void PeerIntake::find_least_marks() {
  RunTime watermark = kNever, at_gateways = kNever;
  HostId hindmost{};
  for (size_t host = 0; host < peers_.size(); ++host) {
    const Peer& peer = peers_[host];
    const RunTime peers_own = peer.slip.entry_time(std::max(peer.marks.watermark, peer.excused_until));
    if (peers_own < watermark) watermark = peers_own, hindmost = static_cast<HostId>(host);
    at_gateways =
        std::min(at_gateways, peer.slip.entry_time(std::max(peer.marks.at_gateways, peer.excused_until)));
  }
  least_ = {.watermark = watermark, .at_gateways = at_gateways};
  watermarks_.hindmost_peer.store(hindmost, std::memory_order_relaxed);
}

void PeerIntake::publish() {
  for (const HostId peer : hosts_in(unsettled_)) let_in(peer);
  const RunTime earliest_held = route_held();
  excuse_resting();
  if (std::exchange(is_least_stale_, false)) find_least_marks();
  for (Outbox<Crossing>& outbox : to_worker_) outbox.post();
  watermarks_.gateways.raise_to(std::min(least_.at_gateways, earliest_held));
  watermarks_.peers.raise_to(std::min(least_.watermark, earliest_held));
}

std::vector<Inflow> PeerIntake::take_inflows() {
  std::vector<Inflow> inflows;
  for (Peer& peer : peers_) {
    inflows.push_back(peer.inflow);
    peer.inflow.least_gap = Nanos::max();
  }
  return inflows;
}

void PeerIntake::add_counts(Totals& totals) const {
  for (size_t host = 0; host < peers_.size(); ++host) {
    const uint64_t received = peers_[host].synthetic_received;
    totals.synthetic_received[host] += received;
    totals.real_received[host] += peers_[host].real_received;
    totals.in_flight += received;
  }
  totals.real.queue_full += real_without_room_;
  totals.emulator_drops += real_without_room_;
  totals.releases.out_of_order += slipped_;
  totals.releases.max_late = std::max(totals.releases.max_late, longest_slip_.load());
}

}  // namespace skein
