#pragma once

#include "dataplane/exchange/engine_setup.hh"
#include "dataplane/front/feed.hh"
#include "dataplane/front/holes.hh"
#include "dataplane/front/hot_plan.hh"
#include "dataplane/front/spare_lists.hh"

namespace skein {

// All that the background and the front share, besides the timeline: see README.md.
struct Lead {
  Lead(const EngineSetup& background, Timeline& timeline)
      : setup(background),
        feed(setup.threads.slabs() + (setup.has_front() ? setup.placement.hosts - 1 : 0),
             setup.network.scenario().background.lead),
        plan(setup.network, setup.demand, timeline, feed) {}

  // On the front's host, each other host writes the feed as one more worker.
  unsigned writer_for(HostId peer) const {
    return setup.threads.slabs() + index_of(peer) - (peer > setup.host ? 1 : 0);
  }

  const EngineSetup& setup;
  Feed feed;
  HotPlan plan;
  SpareLists spares;
  Holes holes;
};

}  // namespace skein
