#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <queue>
#include <vector>

#include "base/brief_mutex.hh"
#include "dataplane/exchange/real_exits.hh"
#include "dataplane/peers/payloads.hh"
#include "dataplane/peers/peer_lookahead.hh"
#include "dataplane/peers/transit.hh"

namespace skein {

// Makes the frames for other hosts. One is due when a real packet cannot wait, or when the watermark has
// moved by a good part of the pair's lookahead, so hosts with long links between them talk seldom. That is
// the same in real time and offline. For one thread at a time, except where noted.
class PeerOutput {
 public:
  PeerOutput(const EngineSetup& setup, Timeline& timeline, RealPool& real_pool, Exchange& exchange,
             const Watermarks& watermarks, RealExits& real_exits, Payloads& payloads, Transit& transit);

  // As PeerPort::collect. `lock` keeps other threads out, and is let go while synthetic packets are encoded.
  void collect(HostId to, std::string& frame, std::unique_lock<BriefMutex>& lock);

  // Call it often, also when no peer is left or takes its frames.
  void keep_up();

  // Drops the real packets for this peer, and all that follow. Call once Exchange::is_lost.
  void lose(HostId peer);

  // Any thread. Whether `progress` should make a frame due to one of these, as of their last collect().
  bool is_step_due(HostSet peers, RunTime progress) const;
  // Any thread.
  void add_counts(Totals& totals) const;

 private:
  // A real packet that a peer will wait for.
  struct Awaited {
    RunTime send_by{};
    RunTime needs_progress{};  // Without which the peer cannot use it.

    bool operator<(const Awaited& other) const { return send_by > other.send_by; }
  };

  struct Peer {
    explicit Peer(Exchange& exchange)
        : short_spares(exchange.short_parcels), spares(exchange.crossing_parcels) {}

    std::mutex mutex;  // Guards these three.
    SpareParcels<ShortCrossing> short_spares;
    SpareParcels<Crossing> spares;
    std::vector<Crossing> synthetic;

    FrameMarks sent{Watermarks::kFirst};
    RunTime paced{};                   // The watermark that the next frame is paced from.
    std::atomic<RunTime> next_step{};  // The progress at which that frame is due.
    RunTime sent_at{};                 // On the clock.
    Nanos longest_step{};
    std::priority_queue<Awaited> awaited;
    std::deque<std::pair<RealHandle, Bound>> real;
    std::vector<Exchange::Dropped> dropped;
    std::atomic<uint64_t> real_sent{0};
  };

  void append_dropped(HostId to, std::string& frame);
  void gather_real(HostId to);
  void detach_payload(RealPacket& packet, HostId to);
  void note_deadline(Peer& peer, const RealPacket& packet, Bound bound) const;
  void plan_step(Peer& peer, Nanos lookahead) const;
  bool is_due(const Peer& peer, RunTime progress) const;
  bool is_urgent(const Peer& peer, RunTime progress, RunTime now) const;
  bool encode_synthetic(HostId to, std::string& frame);
  void gather_synthetic(HostId to, std::vector<ShortCrossing>& short_ones);

  const EngineSetup& setup_;
  RealPool& real_pool_;
  Exchange& exchange_;
  const Watermarks& watermarks_;
  RealExits& real_exits_;
  Payloads& payloads_;
  Transit& transit_;
  PeerLookahead lookahead_;
  std::deque<Peer> peers_;
};

}  // namespace skein
