#include "dataplane/queue/queue_watch.hh"

#include <functional>

namespace skein {

std::unique_ptr<QueueWatch> QueueWatch::make(const Network& network, Recorder& recorder, bool is_own_link) {
  if (!network.scenario().record_buckets) return nullptr;
  return std::make_unique<QueueWatch>(network, recorder, is_own_link);
}

void QueueWatch::begin_epoch(RunTime start, double rate_bps) {
  if (std::exchange(epoch_start_, start) < run_end_)
    closed_.close(std::min(start, run_end_), open_, std::bind_front(&QueueWatch::write, this));
  open_.begin_epoch(start, rate_bps_ = rate_bps);
}

// A router's own answers belong to no pair of endpoints.
void QueueWatch::come(RunTime time, uint32_t bytes, const Entry* real, NodeId node, NodeId bucket_to) {
  if (time >= run_end_) return;
  closed_.join();
  const bool is_of_pair = real != nullptr && !network_.is_router(real->from);
  open_.note({time, bytes, Nanos{0}, rate_bps_, is_of_pair ? real : nullptr, node, bucket_to},
             recorder_.stop_time());
}

void QueueWatch::go(RunTime came, bool is_dropped) {
  if (came >= run_end_) return;
  if (is_dropped) row_of(came).note_drop(came);
  closed_.leave(came, std::bind_front(&QueueWatch::write, this));
}

WatchedBucket& QueueWatch::row_of(RunTime came) {
  WatchedBucket* const earlier = closed_.row_of(came);
  return earlier != nullptr ? *earlier : open_;
}

}  // namespace skein
