#include "dataplane/peers/peer_output.hh"

#include "base/switches.hh"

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
      peers_(setup.placement.hosts),
      spares_(exchange.crossing_parcels) {}

void PeerOutput::collect(HostId to, std::string& frame) {
  if (exchange_.is_lost(to)) return;
  Peer& peer = peers_[index_of(to)];

  // The marks are read before the queues that they cover.
  const RunTime progress = watermarks_.posted.least();
  const RunTime from_workers = lookahead_.earliest_arrival(to, progress);
  const RunTime watermark = round_down(std::min(from_workers, watermarks_.edge.least()));
  // A loose peer needs no watermark from the edge: it has the edge's packets at once.
  const RunTime paced = exchange_.sync == Sync::kExact ? watermark : round_down(from_workers);
  gather_real(to);
  // A peer holds back a third host's watermark until it has the payloads of that host's packets.
  const bool may_be_awaited =
      watermarks_.peers.get() < progress + kWindow &&
      std::ranges::any_of(peer.real, [](const auto& each) { return each.second == Bound::kPayload; });
  Nanos step = step_for(paced - progress, setup_.placement.hosts);
  if (SWITCH("STEP", 50) > 0) {
    const Nanos lookahead = paced - progress;
    const RunTime theirs = watermarks_.peer_progress[index_of(to)].get();
    const Nanos ahead = std::max(theirs + Nanos{1000 * SWITCH("AHEAD", 500)} - progress, Nanos{0});
    step = std::max(lookahead * SWITCH("STEP", 50) / 100 - ahead, lookahead * SWITCH("LEAST", 25) / 100);
    step = std::max(step / kWindow * kWindow, kWindow);
  }
  const bool is_due = paced >= peer.paced + step ||
                      is_urgent(peer) || may_be_awaited;
  if (!is_due) return;

  gather_synthetic(to);
  const size_t batch = std::min(peer.synthetic.size(), kMaxBatch);
  begin_frame(std::span{peer.synthetic}.last(batch), frame);
  peer.synthetic.resize(peer.synthetic.size() - batch);
  for (; !peer.real.empty() && frame.size() < kFullFrame; peer.real.pop_front()) {
    const auto& [packet, bound] = peer.real.front();
    append_real(*packet, bound, frame);
    if (bound <= Bound::kForEndpoint) ++peer.real_sent;
  }
  if (peer.synthetic.empty() && peer.real.empty()) {
    peer.sent = {std::max(watermark, peer.sent.watermark), progress};
    peer.paced = paced;
    peer.earliest_real = kNever;
  }
  if (!setup_.is_offline()) peer.sent_at = setup_.clock->now();
  peer.sent.made = peer.sent_at;
  seal_frame(peer.sent, frame);
}

// In exact order a host stops to wait for a peer that takes nothing. In loose order its packets pile up.
void PeerOutput::keep_up() {
  // 400 MB: more than a host sends to a peer in the 2 s before that peer counts as lost.
  constexpr size_t kLongestBacklog = 1 << 24;
  const RunTime progress = watermarks_.posted.least();
  lookahead_.move_to(progress);
  if (exchange_.sync != Sync::kLoose || progress < next_audit_) return;
  next_audit_ = progress + PeerLookahead::kLongest;
  HostSet choked = 0;
  for (size_t host = 0; host < peers_.size(); ++host) {
    gather_synthetic(static_cast<HostId>(host));
    if (peers_[host].synthetic.size() > kLongestBacklog) choked |= only(static_cast<HostId>(host));
  }
  exchange_.set_choked(choked);
}

void PeerOutput::gather_real(HostId to) {
  Peer& peer = peers_[index_of(to)];
  for (const Bound bound : Exchange::kQueued) {
    exchange_.real_to(to, bound).drain([&](RealHandle packet) {
      if (bound == Bound::kForRouter) detach_payload(*packet, to);
      if (exchange_.sync == Sync::kLoose || SWITCH("URGENT", 0)) {
        if (bound != Bound::kDropped) peer.earliest_real = std::min(peer.earliest_real, packet->time);
      } else if (bound == Bound::kForEndpoint) {
        const Endpoint& endpoint = setup_.network.scenario().endpoints[setup_.network.terminal_of(packet->entry.to)];
        peer.earliest_real = std::min(peer.earliest_real, packet->time + Nanos{1000 * SWITCH("SOON", 3000)} +
            (endpoint.gateway ? endpoint.ground_delay : endpoint.settings.access_delay + Nanos{1'750'000}));
      }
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

void PeerOutput::gather_synthetic(HostId to) {
  std::vector<Crossing>& all = peers_[index_of(to)].synthetic;
  exchange_.synthetic_to(to).drain(
      spares_, [&](std::span<Crossing> parcel) { all.insert(all.end(), parcel.begin(), parcel.end()); });
}

void PeerOutput::lose(HostId peer) {
  Peer& lost = peers_[index_of(peer)];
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
  for (size_t host = 0; host < peers_.size(); ++host) totals.real_sent[host] = peers_[host].real_sent;
}

}  // namespace skein
