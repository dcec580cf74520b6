#pragma once

#include <map>
#include <span>

#include "model/topology/epoch.hh"
#include "model/topology/link_load.hh"
#include "model/topology/route_rows.hh"

namespace skein {

// All the traffic for one destination.
struct Commodity {
  struct Source {
    uint32_t router = 0;
    double bps = 0;
  };
  // A part of a source's that is too large for its draws to even out.
  struct LargeFlow {
    Source source;
    SplitKey key;
    bool is_many = false;  // All the small flows that take the likeliest tie. The balancer's rows split them.
  };
  struct Exit {
    uint32_t router = 0;
    double cost = 0;
  };

  NodeId destination{};  // A router, or a server at a PoP.
  std::vector<Source> sources;
  std::vector<Exit> exits;  // That router, or the PoP's gateways.
  double bps = 0;
  std::vector<LargeFlow> large_flows;
  bool has_turnover = false;  // Those come and go, so shares serve it better than a path for each.
};

// Some of a commodity's traffic, as it lies on the arcs. An arc may come more than once.
struct ArcFlow {
  uint32_t arc = 0;
  double bps = 0;
};
using Spread = std::vector<ArcFlow>;

// An epoch's links as a graph that carries steady flows. Its arcs are the links, by their numbers, and then
// one for each router, by which flows leave the sky.
class FlowGraph {
 public:
  FlowGraph(const Network& network, const Epoch& epoch);

  // Adds a spread to the buckets' loads, or with a sign of -1 takes it off.
  void lay(const Spread& spread, double sign = 1);
  // Leaves only these, and the background.
  void lay_only(std::span<const Spread> spreads);
  // Makes that whatever the buckets were measured to get beyond their present loads.
  void set_background(std::span<const LinkLoad> measured, Nanos span);
  // What the buckets are given beyond that share of their rates, in bit/s.
  double excess(double share) const;
  double rate_of_fullest() const;
  bool is_crowded(const Spread& spread) const;

  // That share of each source's traffic, along a cheapest path. With `minds_load`, crowded buckets cost
  // more.
  Spread route(const Commodity& commodity, double share, bool minds_load);
  // All of it, as a table of routes over the same links takes it.
  Spread follow(const Commodity& commodity, const Slot& routed);
  struct Steering {
    std::vector<NextHop> rows;
    Spread taken;  // Where those take the traffic, given what its large flows draw.
  };
  // Of the large flows that were routed whole. They are parts of the commodity's spread.
  using OwnPaths = std::map<const Commodity::LargeFlow*, Spread>;
  // Rows for every router that the spread passes. They form no loop, and never lead to a router without one.
  Steering rows_of(const Commodity& commodity, const Spread& spread, const OwnPaths& paths) const;

  // Routers that it has passed, in searches and along routes.
  uint64_t work() const { return work_; }

 private:
  static constexpr uint32_t kNoArc = UINT32_MAX;

  bool is_link(uint32_t arc) const { return arc < links_; }
  uint32_t tail(uint32_t arc) const { return is_link(arc) ? index_of(slot_.links[arc].from) : arc - links_; }
  double toll(uint32_t bucket, double more_bps) const;
  void search(const Commodity& commodity, std::optional<double> more_bps);

  const Network& network_;
  const Slot& slot_;
  const uint32_t links_;
  std::vector<double> cost_;    // Of each link.
  std::vector<uint32_t> back_;  // Its other direction.
  double mean_cost_ = 0, relay_cost_ = 0;
  // Of the links' buckets, and then of the routers' own.
  std::vector<double> rate_, load_, background_;

  // The last search: each router's arc, and the routers from the nearest on.
  std::vector<uint32_t> next_, settled_;
  std::vector<double> distance_;
  uint64_t work_ = 0;
};

}  // namespace skein
