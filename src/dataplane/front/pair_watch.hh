#pragma once

#include <vector>

#include "base/task.hh"
#include "dataplane/front/lead.hh"
#include "dataplane/front/pair_meter.hh"

namespace skein {

// Tells the background what the front has seen of the pairs, and then how far it has got. The front's slabs
// only list their packets. This task, which the background's threads run, meters them in order of time. So no
// figure depends on which slab had a packet, and the front takes no lock.
class PairWatch final : public Task {
 public:
  // A real packet at its first router.
  struct Entrant {
    RunTime time{};
    PacketId id{};
    TalkingPair pair;
    uint32_t bytes = 0;
  };

  PairWatch(Lead& lead, unsigned slabs);

  // Each slab calls these two for itself. It is running the window that starts at `now`,
  void note(unsigned slab, RunTime now, const Entrant& entrant) { list(slab, now).push_back(entrant); }
  // or has run those before `now`, which starts a page.
  void note_run(unsigned slab, RunTime now) { run_[slab].raise_to(now); }

 private:
  struct alignas(64) List {
    std::vector<Entrant> entrants;
  };

  std::vector<Entrant>& list(unsigned slab, RunTime time) {
    return lists_[static_cast<size_t>(time.time_since_epoch() / Feed::kPageSpan) % pages_ * slabs_ + slab]
        .entrants;
  }
  bool is_called(RunTime /*now*/) const noexcept override { return run_.least() > lead_.feed.read_until(); }
  RunTime turn(RunTime now) override;

  Lead& lead_;
  const unsigned slabs_;
  const size_t pages_;  // No slab passes the feed, which is within a lead of what has been metered.
  std::vector<List> lists_;
  Marks run_;
  std::vector<Entrant> unmetered_;
  PairMeter meter_;
};

}  // namespace skein
