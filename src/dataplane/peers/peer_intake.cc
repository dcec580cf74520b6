#include "dataplane/peers/peer_intake.hh"

#include "dataplane/frame/entry_point.hh"
#include "dataplane/peers/peer_lookahead.hh"
#include "dataplane/scheduler/uplink_trail.hh"

namespace skein {
namespace {

bool follows(const FrameMarks& marks, const FrameMarks& last) {
  return marks.watermark >= last.watermark && marks.at_gateways >= last.at_gateways &&
         marks.watermark >= marks.at_gateways && marks.watermark - marks.at_gateways <= kLongestTrail;
}

void count_frame(const FrameMarks& marks, Nanos longest_lookahead, Inflow& inflow) {
  const auto now = static_cast<uint64_t>(Nanos{std::chrono::steady_clock::now().time_since_epoch()}.count());
  const uint64_t gap_ns = now - static_cast<uint64_t>(marks.made_at.count());
  ++inflow.frames;
  inflow.gaps_ns += gap_ns;
  inflow.least_gap = std::min(inflow.least_gap, Nanos{static_cast<int64_t>(gap_ns)});
  inflow.lookaheads +=
      marks.watermark - std::clamp(marks.progress, marks.watermark - longest_lookahead, marks.watermark);
}

}  // namespace

PeerIntake::PeerIntake(const EngineSetup& setup, Timeline& timeline, RealPool& real_pool, Exchange& exchange,
                       Watermarks& watermarks, RealExits& real_exits, Payloads& payloads, Transit& transit)
    : setup_(setup),
      slack_(setup.network.scenario().background.slack),
      real_pool_(real_pool),
      exchange_(exchange),
      watermarks_(watermarks),
      real_exits_(real_exits),
      payloads_(payloads),
      transit_(transit),
      ingress_(setup, timeline, exchange, watermarks, real_exits),
      duty_cursor_(timeline, EpochCursor::Needs::kLinks),
      duties_(setup.placement.hosts, exchange, watermarks),
      peers_(setup.placement.hosts),
      dealer_(setup, exchange) {
  for (const HostId host : setup.placement.host_of_endpoint) with_endpoints_ |= only(host);
  Peer& self = peers_[index_of(setup.host)];
  self.marks = self.latest = {kNever, kNever};
  watermarks.peer_progress[index_of(setup.host)].raise_to(kNever);
}

bool PeerIntake::receive(HostId from, std::string_view frame, std::unique_lock<BriefMutex>& lock) {
  if (exchange_.is_lost(from)) return true;
  Peer& peer = peers_[index_of(from)];
  PackedCrossings batch;
  const std::optional<FrameMarks> marks = open_frame(frame, batch);
  const std::optional<FrameMarks> earliest = marks ? check_crossings(batch) : std::nullopt;
  Transit::Queues queues;
  if (!earliest || !take_queues(frame, setup_.network, queues)) return false;
  if (!transit_.receive(setup_.network, from, std::move(queues), marks->shipped)) return false;
  lock.lock();
  if (!follows(*marks, peer.latest) || earliest->at_gateways < peer.excused_until) return false;
  count_frame(*marks, PeerLookahead::kLongest + slack_, peer.inflow);
  if (earliest->watermark < peer.latest.watermark || earliest->at_gateways < peer.latest.at_gateways)
    return false;

  peer.synthetic_received += batch.size();
  if (batch.size() != 0) {
    const RunTime first = batch.earliest();
    if (!try_to_deal(batch)) held_.emplace(first, std::move(batch));
  }
  while (!frame.empty()) {
    if (!take_real(peer, frame)) return false;
  }
  peer.latest = *marks;
  let_in(from);
  return true;
}

// When the first of them reach satellites and gateways. Empty if any is malformed.
std::optional<FrameMarks> PeerIntake::check_crossings(const PackedCrossings& packets) const {
  FrameMarks earliest{kNever};
  if (packets.size() == 0) return earliest;
  earliest.at_gateways = packets.earliest();
  const PackedCrossings::Reader read = packets.reader();
  const uint32_t satellites = setup_.network.satellites();
  uint32_t last_entry_point = 0, last_flow = 0;
  for (size_t at = 0; at < packets.size(); ++at) last_flow = std::max(last_flow, read.flow(at));
  for (const PackedCrossings::Run& run : packets.runs()) {
    last_entry_point = std::max(last_entry_point, run.entry_point);
    if (run.entry_point >= satellites) continue;
    for (size_t at = run.first; at < run.end; ++at)
      earliest.watermark = std::min(earliest.watermark, read.time(at));
  }
  const bool is_sound = last_entry_point < entry_point_of_cell(setup_.network, exchange_.cells.keepers()) &&
                        last_flow < setup_.demand.flow_count();
  return is_sound ? std::optional{earliest} : std::nullopt;
}

bool PeerIntake::try_to_deal(PackedCrossings& batch) {
  const Slot* const slot = ingress_.slot_at(batch.earliest());
  if (slot == nullptr) return false;
  dealer_.deal(std::move(batch), *slot);
  return true;
}

bool PeerIntake::take_real(Peer& peer, std::string_view& frame) {
  RealHandle packet = real_pool_.take();
  RealPacket spare;
  RealPacket& decoded = packet ? *packet : spare;
  const std::optional<Bound> bound = skein::take_real(frame, setup_.network, decoded);
  if (!bound) return false;
  const bool is_sound = *bound == Bound::kForRouter
                            ? decoded.time >= peer.latest.at(!setup_.network.is_satellite(decoded.node))
                            : setup_.home_of(decoded) == setup_.host;
  if (!is_sound || index_of(decoded.detached_by.value_or(HostId{})) >= peers_.size()) return false;

  if (*bound == Bound::kPayload) {
    payloads_.keep(decoded);
  } else if (*bound == Bound::kDropped) {
    if (decoded.detached_by) forget_payload({decoded.entry, *decoded.detached_by});
  } else if (++peer.real_received; packet) {
    peer.waiting.emplace_back(std::move(packet), *bound);
  } else {
    real_exits_.drop_without_room(spare);
    ++real_without_room_;
  }
  return true;
}

void PeerIntake::forget_payload(const Exchange::Dropped& dropped) {
  exchange_.is_lost(dropped.detached_by) ? payloads_.erase(dropped.entry) : payloads_.forget(dropped.entry);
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

void PeerIntake::lose(HostId peer) {
  Peer& lost = peers_[index_of(peer)];
  for (auto& [packet, bound] : std::exchange(lost.waiting, {}))
    real_exits_.drop(std::move(packet), Fate::kHostLost, Detail::kNone);
  lost.latest = {kNever, kNever};
  let_in(peer);
  caught_up();
}

// Returns a time before all that are left.
RunTime PeerIntake::route_held() {
  const RunTime earliest_real = ingress_.retry();
  while (!held_.empty() && try_to_deal(held_.begin()->second)) held_.erase(held_.begin());
  return held_.empty() ? earliest_real : std::min(earliest_real, held_.begin()->first);
}

// An endpoint's packet for a ground link or a server may pass no router, and only progress covers it.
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
    if (!contains(with_endpoints_, lowest_of(left)))
      watermarks_.peer_progress[index_of(lowest_of(left))].raise_to(peer.excused_until);
    is_least_stale_ = true;
  }
}

void PeerIntake::find_least_marks() {
  RunTime watermark = kNever, at_gateways = kNever;
  HostId hindmost{};
  for (size_t host = 0; host < peers_.size(); ++host) {
    const Peer& peer = peers_[host];
    const RunTime peers_own = std::max(peer.marks.watermark, peer.excused_until);
    if (peers_own < watermark) watermark = peers_own, hindmost = static_cast<HostId>(host);
    at_gateways = std::min(at_gateways, std::max(peer.marks.at_gateways, peer.excused_until));
  }
  least_ = {.watermark = watermark, .at_gateways = at_gateways};
  watermarks_.hindmost_peer.store(hindmost, std::memory_order_relaxed);
}

void PeerIntake::caught_up() {
  for (const Exchange::Dropped& dropped : exchange_.take_dropped(setup_.host)) forget_payload(dropped);
  for (const HostId peer : hosts_in(unsettled_)) let_in(peer);
  const RunTime earliest_held = route_held();
  excuse_resting();
  if (std::exchange(is_least_stale_, false)) find_least_marks();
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
}

}  // namespace skein
