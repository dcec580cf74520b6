#pragma once

#include <span>

#include "dataplane/engine/buckets.hh"
#include "dataplane/engine/fates.hh"
#include "dataplane/front/hop_budget.hh"
#include "dataplane/front/lead.hh"
#include "dataplane/packet/split_keys.hh"

namespace skein {

// Writes one background worker's pages of the feed. It changes no packet's fate.
class Tap {
 public:
  Tap(const Background& background, Lead& lead, Buckets& buckets, const Fates& fates, const SplitKeys& keys)
      : lead_(lead), buckets_(buckets), fates_(fates), keys_(keys), budget_(background) {}

  void adopt(const Epoch& epoch);
  // Before their hops, copies the packets that are about to meet a hot bucket, and have no copy on its way.
  void copy(std::span<const Packet> due, RunTime window_start);
  // For a packet that waited for a link in vain, and is to look up its route again. Its copy does so too.
  void note_return(const Packet& packet) {
    if (hot_->routers[index_of(packet.course.node())] != 0) keys_.buffers[packet.buffer()].set_copied(true);
  }
  // Once the worker has run the windows before `now`.
  void close_window(RunTime now);
  // Gives the front the pages that are closed.
  void publish() { lead_.feed.note_written(buckets_.worker(), page_start_); }

 private:
  bool meets_hot_bucket(const Packet& packet) const;
  void summarise(RunTime now);

  Lead& lead_;
  Buckets& buckets_;
  const Fates& fates_;
  const SplitKeys keys_;
  HopBudget budget_;
  const Epoch* epoch_ = nullptr;
  const HotSet* hot_ = nullptr;
  bool has_hot_router_ = false;
  RunTime page_start_{};
  Feed::Page* page_ = &lead_.feed.page(buckets_.worker(), page_start_);
  std::vector<const Packet*> near_;  // The packets at hot routers.
};

}  // namespace skein
