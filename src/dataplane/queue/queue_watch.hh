#pragma once

#include "dataplane/queue/cohorts.hh"
#include "model/topology/network.hh"
#include "record/watched_bucket.hh"

namespace skein {

// Writes the rows of buckets.csv for a queue that holds its packets, and so may drop one in a later epoch.
// A row waits until all that came in its epoch have gone.
class QueueWatch {
 public:
  // Null unless the scenario records buckets.
  static std::unique_ptr<QueueWatch> make(const Network& network, Recorder& recorder, bool is_own_link);
  QueueWatch(const Network& network, Recorder& recorder, bool is_own_link)
      : network_(network), run_end_(network.scenario().duration), recorder_(recorder), open_(is_own_link) {}

  void begin_epoch(RunTime start, double rate_bps);
  // For the epoch that the run ends within.
  void finish(RunTime epoch_end) { begin_epoch(epoch_end, 0); }
  // `real` is null for a synthetic packet. The nodes are what its pair's rows call the queue.
  void come(RunTime time, uint32_t bytes, const Entry* real, NodeId node, NodeId bucket_to);
  // These two take the time at which the packet came. Each that came must go.
  void note_wait(RunTime came, Nanos wait) {
    if (came < run_end_) row_of(came).note_wait(came, wait);
  }
  void go(RunTime came, bool is_dropped);

 private:
  WatchedBucket& row_of(RunTime came);
  void write(const WatchedBucket& row, RunTime end) const { row.record(recorder_, end); }

  const Network& network_;
  RunTime run_end_, epoch_start_{};
  Recorder& recorder_;
  double rate_bps_ = 0;
  WatchedBucket open_;
  Cohorts<WatchedBucket> closed_;
};

}  // namespace skein
