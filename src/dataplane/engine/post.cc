#include "dataplane/engine/post.hh"

#include "dataplane/peers/frame_pace.hh"

namespace skein {

Post::Post(const EngineSetup& setup, Exchange& exchange, Watermarks& watermarks, unsigned worker)
    : packet_spares(exchange.packet_parcels),
      short_spares(exchange.short_parcels),
      crossing_spares(exchange.crossing_parcels),
      share_spares(exchange.share_parcels),
      watermarks_(watermarks),
      worker_(worker),
      post_every_(SlackShares{setup.network.scenario().background.slack}.post_every) {
  for (unsigned other = 0; other < setup.threads.slabs(); ++other)
    to_worker_.emplace_back(exchange.queues_of(other).from_workers, packet_spares);
  for (unsigned other = 0; exchange.cells.has_cells() && other < setup.threads.slabs(); ++other)
    to_worker_.emplace_back(exchange.queues_of(other).for_cells, packet_spares);
  for (unsigned host = 0; setup.placement.hosts > 1 && host < setup.placement.hosts; ++host) {
    Exchange::HostQueues& queues = exchange.synthetic_to(static_cast<HostId>(host));
    to_host_.push_back({{queues.short_ones, short_spares}, {queues.others, crossing_spares}});
  }
}

RunTime Post::flush(RunTime now) {
  // How far one worker may trail the others before they have to wait. By then it is late in any case.
  constexpr Nanos kLeeway = std::chrono::milliseconds{2};
  RunTime earliest = kNever;
  for (Outbox<TimedPacket>& outbox : to_worker_) {
    if (outbox.earliest() < now + kLeeway) outbox.post();
    earliest = std::min(earliest, outbox.earliest());
  }

  if (to_host_.empty()) return earliest;
  // A worker that is about to wait for a peer posts at once, since that peer may be waiting for it.
  if (now.time_since_epoch() % post_every_ == Nanos{0} || now + post_every_ > watermarks_.peers.get()) {
    for (HostOutbox& outbox : to_host_) outbox.post();
    watermarks_.posted.raise_to(worker_, now);
  }
  return earliest;
}

}  // namespace skein
