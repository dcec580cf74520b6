#include "dataplane/peers/peer_output.hh"

namespace skein {
namespace {

// Only whole windows matter to the receiver.
RunTime round_down(RunTime time) { return time - time.time_since_epoch() % kWindow; }

// A frame for each third of the lookahead leaves the network the other two. With many peers up to half goes
// by, since each frame delays those behind it. Either way a waiting peer has a watermark at least a window
// past this host's progress, so two hosts never wait for each other.
Nanos step_for(Nanos lookahead, unsigned hosts) {
  constexpr Nanos kUsualStep = std::chrono::milliseconds{1};
  const Nanos step = std::max(std::min(lookahead / 3, kUsualStep), std::min(lookahead / 2, hosts * kWindow));
  return std::max(step / kWindow * kWindow, kWindow);
}

}  // namespace

PeerOutput::PeerOutput(const EngineSetup& setup, Timeline& timeline, RealPool& real_pool, Exchange& exchange,
                       const Watermarks& watermarks, RealExits& real_exits, Payloads& payloads)
    : setup_(setup),
      real_pool_(real_pool),
      exchange_(exchange),
      watermarks_(watermarks),
      real_exits_(real_exits),
      payloads_(payloads),
      lookahead_(setup.network, setup.placement, setup.host, timeline),
      peers_(setup.placement.hosts) {}

void PeerOutput::collect(HostId to, std::string& frame) {
  if (exchange_.is_lost(to)) return;
  Peer& peer = peers_[index_of(to)];

  // The marks are read before the queues that they cover.
  const RunTime progress = watermarks_.progress.least();
  const RunTime from_workers = lookahead_.earliest_arrival(to, progress);
  const RunTime watermark = round_down(std::min(from_workers, watermarks_.edge.least()));
  // A loose peer needs no watermark from the edge: it has the edge's packets at once.
  const RunTime paced = exchange_.sync == Sync::kExact ? watermark : round_down(from_workers);
  gather_real(to);
  bool is_due = paced >= peer.paced + step_for(paced - progress, setup_.placement.hosts) || is_urgent(peer);
  bool has_all = true;
  for (unsigned worker = 0; worker < setup_.threads.workers; ++worker) {
    const Exchange::WorkerQueues& queues = exchange_.queues_of(worker);
    has_all &= (queues.backlogged.load(std::memory_order_acquire) >> index_of(to) & 1) == 0;
    is_due |= queues.to_host[index_of(to)].is_half_full();
  }

  leaving_.clear();
  if (is_due) has_all &= gather_crossings(to);
  if (is_due && (has_all || !leaving_.empty() || !peer.real.empty())) {
    begin_frame(leaving_, frame);
    for (; !peer.real.empty() && frame.size() < kFullFrame; peer.real.pop_front()) {
      const auto& [packet, bound] = peer.real.front();
      append_real(*packet, bound, frame);
      if (bound <= Bound::kForEndpoint) ++peer.real_sent;
    }
    if (has_all && peer.real.empty()) {
      peer.sent = {std::max(watermark, peer.sent.watermark), progress};
      peer.paced = paced;
      peer.earliest_real = kNever;
    }
    if (!setup_.is_offline()) peer.sent_at = setup_.clock->now();
    seal_frame(peer.sent, frame);
  }
}

void PeerOutput::gather_real(HostId to) {
  Peer& peer = peers_[index_of(to)];
  for (const Bound bound : Exchange::kQueued) {
    exchange_.real_to(to, bound).drain([&](RealHandle packet) {
      if (bound == Bound::kForRouter) detach_payload(*packet, to);
      if (bound != Bound::kDropped) peer.earliest_real = std::min(peer.earliest_real, packet->time);
      peer.real.emplace_back(std::move(packet), bound);
    });
  }
}

// One that may expire keeps its payload, for the router's answer to quote.
void PeerOutput::detach_payload(RealPacket& packet, HostId to) {
  const HostId home = setup_.home_of(packet);
  if (packet.detached_by || home == to || packet.entry.hop_limit() < kMaxHops) return;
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

// A real packet that is due soon does not wait for the next frame. A fast flow still shares its frames.
bool PeerOutput::is_urgent(const Peer& peer) const {
  constexpr Nanos kSoon = std::chrono::milliseconds{5}, kShortestGap = std::chrono::microseconds{300};
  if (peer.earliest_real == kNever || setup_.is_offline()) return false;
  const RunTime now = setup_.clock->now();
  return peer.earliest_real < now + kSoon && now >= peer.sent_at + kShortestGap;
}

// False if a batch has no room for them all.
bool PeerOutput::gather_crossings(HostId to) {
  unsigned& worker = peers_[index_of(to)].next_worker;
  for (unsigned turn = 0; turn < setup_.threads.workers; ++turn) {
    if (leaving_.size() + Exchange::kRingCapacity > kMaxBatch) return false;
    exchange_.queues_of(worker).to_host[index_of(to)].drain(
        [&](const Crossing& crossing) { leaving_.push_back(crossing); });
    worker = (worker + 1) % setup_.threads.workers;
  }
  return true;
}

void PeerOutput::lose(HostId peer) {
  Peer& lost = peers_[index_of(peer)];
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
  for (size_t host = 0; host < peers_.size(); ++host) totals.real_sent[host] = peers_[host].real_sent;
}

}  // namespace skein
