#include "dataplane/peers/peer_output.hh"

#include "dataplane/peers/frame_pace.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

// An empty host tells of its edge's progress this often.
constexpr Nanos kRestingStep = 1ms;

// From an endpoint's last router, at least.
Nanos last_link(const Endpoint& endpoint) {
  constexpr Nanos kFromLowOrbit = 1750us;
  // Half of a ground link's delay may go in waiting for gateways.
  if (endpoint.link.is_ground) return std::max(endpoint.ground_delay / 2, kFromLowOrbit / 2);
  return endpoint.is_server() ? endpoint.ground_delay : kFromLowOrbit + endpoint.settings.access_delay;
}

void add_whole(const std::vector<ShortCrossing>& short_ones, std::vector<Crossing>& all) {
  for (const ShortCrossing crossing : short_ones) all.push_back(crossing.whole());
}

}  // namespace

PeerOutput::PeerOutput(const EngineSetup& setup, Timeline& timeline, RealPool& real_pool, Exchange& exchange,
                       const Watermarks& watermarks, RealExits& real_exits, Payloads& payloads,
                       Transit& transit)
    : setup_(setup),
      real_pool_(real_pool),
      exchange_(exchange),
      watermarks_(watermarks),
      real_exits_(real_exits),
      payloads_(payloads),
      transit_(transit),
      lookahead_(setup.network, setup.placement, setup.host, timeline, exchange.cells.lookahead()) {
  const SlackShares shares{setup.network.scenario().background.slack};
  while (peers_.size() < setup.placement.hosts)
    peers_.emplace_back(exchange).longest_step = shares.longest_step;
  // A packet leaves an endpoint's queue only once its satellite's host has said that it is past that time.
  const std::vector<Endpoint>& endpoints = setup.network.scenario().endpoints;
  for (size_t at = 0; at < endpoints.size() && !setup.is_offline(); ++at) {
    Nanos& longest = peers_[index_of(setup.placement.host_of_endpoint[at])].longest_step;
    if (!endpoints[at].is_server()) longest = std::min(longest, last_link(endpoints[at]) * 3 / 5);
  }
}

void PeerOutput::collect(HostId to, std::string& frame, std::unique_lock<BriefMutex>& lock) {
  if (exchange_.is_lost(to)) return;
  Peer& peer = peers_[index_of(to)];

  // The marks are read before the queues that they cover.
  const RunTime progress = watermarks_.posted.least();
  const Watermarks::FromEdge& edge = watermarks_.edge_to[index_of(to)];
  const bool edge_sends = !setup_.network.scenario().background.has_slack();
  const RunTime from_edge = edge_sends ? edge.satellites.least() : kNever;
  const RunTime from_workers = lookahead_.earliest_arrival(to, progress);
  const RunTime edge_at_gateways = edge_sends ? edge.gateways.least() : kNever,
                workers_at_gateways = lookahead_.earliest_at_gateways(progress);
  const RunTime watermark = round_to_window(std::min(from_workers, from_edge));
  const RunTime at_gateways = round_to_window(std::min(workers_at_gateways, edge_at_gateways));
  const bool is_empty = !lookahead_.has_satellites() && watermarks_.holding.most() < progress;
  const RunTime if_resting = is_empty ? round_to_window(std::min(from_edge, edge_at_gateways)) : RunTime{};
  const CargoMarks shipped = transit_.closed(to);
  gather_real(to);
  plan_step(peer, watermark - progress);
  if (shipped == peer.sent.shipped && if_resting - kRestingStep < peer.sent.if_resting &&
      !is_due(peer, progress))
    return;

  lock.unlock();
  const bool has_all_synthetic = encode_synthetic(to, frame);
  const bool has_all_queues = transit_.append(to, frame);
  lock.lock();
  for (; !peer.real.empty() && frame.size() < kFullFrame; peer.real.pop_front()) {
    const auto& [packet, bound] = peer.real.front();
    append_real(*packet, bound, frame);
    if (bound <= Bound::kForEndpoint) ++peer.real_sent;
  }
  append_dropped(to, frame);
  if (has_all_synthetic && has_all_queues && peer.real.empty()) {
    peer.sent = {std::max(watermark, peer.sent.watermark), progress,
                 std::max(std::min(at_gateways, watermark), peer.sent.at_gateways), shipped, if_resting};
    peer.paced = watermark;
    plan_step(peer, watermark - progress);
    while (!peer.awaited.empty() && peer.awaited.top().needs_progress <= progress) peer.awaited.pop();
  }
  if (!setup_.is_offline()) peer.sent_at = setup_.clock->now();
  peer.sent.made_at = std::chrono::steady_clock::now().time_since_epoch();
  seal_frame(peer.sent, frame);
}

// No mark waits for these.
void PeerOutput::append_dropped(HostId to, std::string& frame) {
  std::vector<Exchange::Dropped>& dropped = peers_[index_of(to)].dropped;
  if (dropped.empty()) dropped = exchange_.take_dropped(to);
  for (const size_t full = frame.size() + kFullFrame; !dropped.empty() && frame.size() < full;
       dropped.pop_back()) {
    RealPacket notice;
    notice.entry = dropped.back().entry;
    notice.node = NodeId{};  // A frame needs some router.
    notice.detached_by = dropped.back().detached_by;
    append_real(notice, Bound::kDropped, frame);
  }
}

void PeerOutput::keep_up() { lookahead_.move_to(watermarks_.posted.least()); }

void PeerOutput::gather_real(HostId to) {
  Peer& peer = peers_[index_of(to)];
  for (const Bound bound : Exchange::kQueued) {
    exchange_.real_to(to, bound).drain([&](RealHandle packet) {
      if (bound == Bound::kForRouter) detach_payload(*packet, to);
      if (!setup_.is_offline()) note_deadline(peer, *packet, bound);
      peer.real.emplace_back(std::move(packet), bound);
    });
  }
}

// One that may expire keeps its payload, for the router's answer to quote. So does one for a host that
// is down: the host that drops it may be unable to tell that one to forget a payload.
void PeerOutput::detach_payload(RealPacket& packet, HostId to) {
  const HostId home = setup_.home_of(packet);
  if (packet.detached_by || home == to || packet.entry.hop_limit() < kMaxHops) return;
  if (exchange_.is_going_down(home) && !exchange_.is_lost(home)) return;
  if (home == setup_.host) {
    payloads_.keep(packet);
  } else if (!exchange_.is_lost(home)) {
    RealHandle payload = real_pool_.take();
    if (!payload) return;
    *payload = packet;
    peers_[index_of(home)].real.emplace_back(std::move(payload), Bound::kPayload);
  }
  packet.detached_by = setup_.host;
}

// A router runs no packet before the frame with its watermark, so only endpoints wait.
void PeerOutput::note_deadline(Peer& peer, const RealPacket& packet, Bound bound) const {
  if (packet.for_cell == ForCell::kLanded) {
    peer.awaited.push({});
  } else if (bound == Bound::kForEndpoint) {
    const Endpoint& to = setup_.network.scenario().endpoints[setup_.network.terminal_of(packet.entry.to)];
    peer.awaited.push(
        {packet.time + last_link(to) - kFrameTrip, to.is_server() ? RunTime{} : packet.time + 1ns});
  }
}

void PeerOutput::plan_step(Peer& peer, Nanos lookahead) const {
  const RunTime next =
      peer.paced - lookahead + frame_step(lookahead, setup_.placement.hosts, peer.longest_step);
  if (next != peer.next_step.load(std::memory_order_relaxed))
    peer.next_step.store(next, std::memory_order_relaxed);
}

bool PeerOutput::is_step_due(HostSet peers, RunTime progress) const {
  for (; peers != 0; peers &= peers - 1) {
    if (progress >= peers_[index_of(lowest_of(peers))].next_step.load(std::memory_order_relaxed)) return true;
  }
  return false;
}

bool PeerOutput::is_due(const Peer& peer, RunTime progress) const {
  const RunTime now = setup_.is_offline() ? kNever : setup_.clock->now();
  if (progress >= peer.next_step.load(std::memory_order_relaxed)) return true;
  if (is_urgent(peer, progress, now)) return true;
  // A peer holds back a third host's watermark until it has the payloads of that host's packets. So they
  // never wait for this host's progress, which may itself wait for that peer's watermark or queues.
  return now >= peer.sent_at + kFrameTrip / 2 &&
         std::ranges::any_of(peer.real, [](const auto& each) { return each.second == Bound::kPayload; });
}

// A real packet that is due soon does not wait for the next step. A fast flow still shares its frames.
bool PeerOutput::is_urgent(const Peer& peer, RunTime progress, RunTime now) const {
  constexpr Nanos kShortestGap = 300us;
  return !peer.awaited.empty() && peer.awaited.top().needs_progress <= progress &&
         now >= std::max(peer.awaited.top().send_by, peer.sent_at + kShortestGap);
}

// Begins the frame. False if some are left for the next.
bool PeerOutput::encode_synthetic(HostId to, std::string& frame) {
  Peer& peer = peers_[index_of(to)];
  const std::lock_guard lock{peer.mutex};
  thread_local std::vector<ShortCrossing> short_ones;  // A peer's would be in another core's cache.
  gather_synthetic(to, short_ones);
  if (peer.synthetic.empty() && short_ones.size() <= kMaxBatch) [[likely]] {
    begin_frame_of_short(short_ones, frame);
    return true;
  }
  add_whole(std::exchange(short_ones, {}), peer.synthetic);
  const size_t batch = std::min(peer.synthetic.size(), kMaxBatch);
  begin_frame(std::span{peer.synthetic}.last(batch), frame);
  peer.synthetic.resize(peer.synthetic.size() - batch);
  return peer.synthetic.empty();
}

// Replaces `short_ones`, and adds the others to the peer's.
void PeerOutput::gather_synthetic(HostId to, std::vector<ShortCrossing>& short_ones) {
  Peer& peer = peers_[index_of(to)];
  const auto into = [](auto& all) {
    return [&all](auto parcel) { all.insert(all.end(), parcel.begin(), parcel.end()); };
  };
  short_ones.clear();
  exchange_.synthetic_to(to).short_ones.drain(peer.short_spares, into(short_ones));
  exchange_.synthetic_to(to).others.drain(peer.spares, into(peer.synthetic));
}

void PeerOutput::lose(HostId peer) {
  Peer& lost = peers_[index_of(peer)];
  const std::lock_guard lock{lost.mutex};
  lost.synthetic = std::vector<Crossing>{};
  for (const Bound bound : Exchange::kQueued) {
    exchange_.real_to(peer, bound).close([&](RealHandle packet) {
      lost.real.emplace_back(std::move(packet), bound);
    });
  }
  for (auto& [packet, bound] : std::exchange(lost.real, {})) {
    if (bound > Bound::kForEndpoint) continue;
    // Its payload may have been kept here since it was gathered.
    if (packet->detached_by && setup_.home_of(*packet) == setup_.host) payloads_.restore(*packet);
    real_exits_.drop(std::move(packet), Fate::kHostLost, Detail::kNone);
  }
}

void PeerOutput::add_counts(Totals& totals) const {
  for (size_t host = 0; host < peers_.size(); ++host) totals.real_sent[host] += peers_[host].real_sent;
}

}  // namespace skein
