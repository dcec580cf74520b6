#pragma once

#include "dataplane/exchange/engine_setup.hh"
#include "dataplane/front/feed.hh"
#include "dataplane/front/hot_plan.hh"

namespace skein {

// All that the background and the front share, besides the timeline: see README.md.
struct Lead {
  Lead(const EngineSetup& background, Timeline& timeline)
      : feed(background.threads.slabs(), background.network.scenario().background.lead),
        plan(background.network, background.demand, timeline, feed) {}

  Feed feed;
  HotPlan plan;
};

}  // namespace skein
