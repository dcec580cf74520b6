#pragma once

#include <algorithm>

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

  // Each parking that a copy is backdated by is lost from the lead.
  static uint32_t most_parkings_in(const EngineSetup& setup) {
    constexpr int64_t kEnough = 16;
    const Background& background = setup.network.scenario().background;
    if (!background.has_slack() || setup.placement.hosts == 1) return 0;
    return static_cast<uint32_t>(std::min(background.lead / 3 / background.slack, kEnough));
  }

  const EngineSetup& setup;
  const uint32_t most_parkings = most_parkings_in(setup);
  // How long a page stays open for such copies once its worker has passed it.
  const Nanos open_for =
      std::chrono::ceil<std::chrono::milliseconds>(most_parkings * setup.network.scenario().background.slack);
  Feed feed;
  HotPlan plan;
  SpareLists spares;
  Holes holes;
};

}  // namespace skein
