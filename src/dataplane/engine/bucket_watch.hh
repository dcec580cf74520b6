#pragma once

#include <map>

#include "dataplane/engine/buckets.hh"
#include "model/placement/hot_buckets.hh"
#include "record/watched_bucket.hh"

namespace skein {

// With record.buckets, measures the buckets of one worker that real packets use. Plain hops count nothing for
// a link, so a watched bucket's router takes all its packets the careful way, which gives the same times.
// A bucket is watched from a real packet's arrival until a while after the last, or until the slot ends.
class BucketWatch {
 public:
  BucketWatch(const Network& network, Recorder& recorder, Buckets& buckets)
      : network_(network),
        recorder_(recorder),
        buckets_(buckets),
        run_end_(network.scenario().duration),
        watched_(buckets.watches().of_worker(buckets.worker())) {}

  // Records the epoch that has ended. Call it after Buckets::adopt().
  // A front has rows only for its `hot` buckets, since it lacks the others' background.
  void adopt(const Epoch& epoch, const HotBuckets* hot);
  // Records the present epoch. Call it when no other will follow.
  void record() const;
  // As those of Buckets. A packet that has `waited` in a managed queue counts as it leaves that.
  std::optional<TickTime> pass_router(NodeId router, RunTime reached, Lump lump, const Entry* real,
                                      Nanos waited);
  Buckets::Outcome pass_link(uint32_t link, RunTime reached, TickTime enters, Lump lump, const Entry* real,
                             Nanos waited);
  Buckets::Outcome pass_ended_link(const Link& link, LinkQueue& queue, RunTime reached, TickTime enters,
                                   Lump lump, const Entry* real, Nanos waited);
  // For one that such a queue drops.
  void note_drop(NodeId router, NodeId bucket_to, RunTime now, Lump lump, const Entry* real, Nanos waited);

 private:
  using Ends = std::pair<NodeId, NodeId>;
  // A packet as it meets a bucket.
  struct Arrival {
    NodeId node{}, bucket_to{};   // The same for a satellite's own bucket.
    const Entry* real = nullptr;  // Null for a synthetic packet.
    RunTime reached{};            // The router.
    Lump lump = 0;
    Nanos backlog{0};
    Limiter limiter;
    bool is_dropped = false;
  };

  void begin_slot(const Slot& slot);
  bool is_cold(Ends bucket) const;
  void note(const Arrival& arrival);

  const Network& network_;
  Recorder& recorder_;
  Buckets& buckets_;
  RunTime run_end_;
  const Epoch* epoch_ = nullptr;
  const HotBuckets* hot_ = nullptr;
  RunTime epoch_end_{};           // Kept apart, since an epoch may be recycled before the next is adopted.
  std::optional<uint32_t> slot_;  // Its number without moves.
  WatchStore::Watched& watched_;
};

}  // namespace skein
