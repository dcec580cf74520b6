#pragma once

#include <memory>
#include <span>

#include "base/batch.hh"
#include "dataplane/engine/backdater.hh"
#include "dataplane/engine/buckets.hh"
#include "dataplane/engine/fates.hh"
#include "dataplane/front/hop_budget.hh"
#include "dataplane/front/lead.hh"
#include "dataplane/packet/split_keys.hh"

namespace skein {

// Writes one background worker's pages of the feed. It changes no packet's fate.
class Tap {
 public:
  Tap(Lead& lead, Timeline& timeline, Buckets& buckets, Fates& fates, const SplitKeys& keys)
      : lead_(lead),
        buckets_(buckets),
        keys_(keys),
        budget_(lead.setup.network.scenario().background),
        backdater_(lead, timeline, buckets.worker(), fates, keys) {}

  void adopt(const Epoch& epoch);
  // Before their hops, copies the packets that are about to meet a hot bucket, and have no copy on its way.
  void copy(std::span<const Packet> due, RunTime window_start);
  // For a packet that waited in vain for its link to `to`, and is to look up its route again. If it has a
  // copy there, that does so too. It may come as the next epoch starts, before adopt().
  void note_return(const Packet& packet, NodeId to);
  // Once the worker has run the windows before `now`.
  void close_window(RunTime now);
  // Gives the front the pages that are closed.
  void publish() { lead_.feed.note_written(buckets_.worker(), closed_until_); }

 private:
  // What a packet meets at a router: its own bucket, and the link that it takes.
  struct Step {
    const Packet* packet = nullptr;
    uint32_t link = kNoSuchLink;
    bool is_hot = false, is_approach = false;
  };

  Step step_from(NodeId at, const Packet& packet) const;
  void find_meetings(std::span<const Packet* const> tapped);
  void hand_over(uint32_t bucket);
  void tell_of_stragglers();
  void summarise(RunTime now, std::span<const uint64_t> only);

  Lead& lead_;
  Buckets& buckets_;
  const SplitKeys keys_;
  HopBudget budget_;
  Backdater backdater_;
  const Epoch* epoch_ = nullptr;
  std::shared_ptr<const Slot> slot_;
  const HotSet* hot_ = nullptr;
  bool has_hot_router_ = false;
  bool had_added_delays_ = false;  // In the last epoch.
  RunTime closed_until_{};
  Feed::Page* page_ = &lead_.feed.page(buckets_.worker(), RunTime{});  // The newest.
  std::vector<const Packet*> near_;                                    // The packets at hot routers.
  Batch<Step> steps_{1024};
  Batch<const Packet*> meeting_{1024};
};

}  // namespace skein
