#pragma once

#include <cmath>

#include "dataplane/front/feed.hh"
#include "dataplane/scheduler/task_crew.hh"

namespace skein {

// Tells the front's threads what the feed has in store. New routes can treble the copies at once, and a
// thread that was called only then would come too late. It changes no answer. For one of the front's slabs.
class FeedOutlook {
 public:
  FeedOutlook(Feed& feed, Nanos lead, TasksDone& threads) : feed_(feed), lead_(lead), threads_(threads) {}

  // As the slab starts a page.
  void look(RunTime now) {
    constexpr Nanos kAhead = std::chrono::milliseconds{30};
    constexpr double kFewCopies = 2000;  // On a page. So few are not what keeps it busy.
    if (now.time_since_epoch() % TaskCrew::kReviewEvery != Nanos{0}) return;
    const Nanos left = feed_.written_until() - now;
    threads_.is_short_of_lead = left < lead_ * 4 / 5;
    usual_ = std::lerp(usual_, copies_at(now),
                       to_seconds(TaskCrew::kReviewEvery) / to_seconds(TaskCrew::kOthersMeanOver));
    const double coming = copies_at(now + std::min(kAhead, left - Feed::kPageSpan));
    threads_.growth = std::max((coming + kFewCopies) / (usual_ + kFewCopies), 1.0);
  }

 private:
  double copies_at(RunTime time) {
    size_t copies = 0;
    for (unsigned worker = 0; worker < feed_.workers(); ++worker)
      copies += feed_.page(worker, time).count_copies();
    return static_cast<double>(copies);
  }

  Feed& feed_;
  const Nanos lead_;
  TasksDone& threads_;
  double usual_ = 0;
};

}  // namespace skein
