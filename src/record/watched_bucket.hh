#pragma once

#include <map>

#include "record/recorder.hh"

namespace skein {

// Counts what comes to one queue, for record.buckets. Each epoch gives a row for each pair of endpoints that
// has used the queue lately. Nothing is counted while there is none.
class WatchedBucket {
 public:
  struct Arrival {
    RunTime time{};
    uint32_t bytes = 0;
    Nanos backlog{0};
    double rate_bps = 0;
    const Entry* real = nullptr;  // Null unless it goes from one endpoint to another.
    NodeId node{}, bucket_to{};   // What that pair's rows call the queue.
    uint32_t packets = 1;         // That it stands for.
  };

  explicit WatchedBucket(bool is_own_link = false) : is_own_link_(is_own_link) {}

  bool has_users() const { return !users_.empty(); }
  // Nothing counts from the run's `stop` on, once that is known.
  void note(const Arrival& arrival, RunTime stop);
  // These two are for a packet that came then, in this epoch.
  void note_drop(RunTime came, uint32_t packets = 1) {
    sample_.queue_full += has_counted(came) ? packets : 0;
  }
  void note_wait(RunTime came, Nanos wait) {
    if (has_counted(came)) sample_.backlog = std::max(sample_.backlog, wait);
  }

  // Writes the rows of the epoch that ends then, or of the part of it before the run's stop.
  void record(Recorder& recorder, RunTime end) const;
  void begin_epoch(RunTime start, double rate_bps);

  // Its users, for a queue that changes hands between epochs.
  void pack_users(std::string& bytes) const;
  // False if they are malformed.
  bool take_users(std::string_view& bytes);

 private:
  struct User {
    RunTime last{};
    uint64_t packets = 0;
    NodeId node{}, bucket_to{};
  };

  bool has_counted(RunTime came) const { return came >= sample_.time && came < first_uncounted_; }

  bool is_own_link_;
  RunTime last_counted_{}, first_uncounted_ = kNever;
  BucketSample sample_;
  std::map<std::pair<NodeId, NodeId>, User> users_;
};

}  // namespace skein
