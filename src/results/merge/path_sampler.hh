#pragma once

#include <functional>
#include <map>

#include "model/topology/epoch.hh"
#include "record/part_writer.hh"

namespace skein {

// One host's samples of the routes in use. A sample names only a route that a packet could take at its time.
class PathSampler {
 public:
  PathSampler(const Network& network, std::span<const HostId> host_of_endpoint)
      : network_(network), host_of_endpoint_(host_of_endpoint) {}

  // This host has cut that peer. The model may not know yet, and never takes its endpoints down.
  void lose(HostId peer);

  // The route between two endpoints, both included. It is empty unless a packet could get through in this
  // epoch.
  std::vector<NodeId> open_route(const Epoch& epoch, NodeId from, NodeId to) const;

  // Samples each pair of endpoints that has sent since the last sample. Call it for every epoch that the
  // engine has entered. It takes the first of each second, or fewer in a run of over ten minutes. A pair that
  // is then in an outage is sampled as that ends.
  void sample(const Epoch& epoch, PartWriter& writer);
  // The same as the run ends, with its last epoch. Call it once the engine has reached `end`.
  void sample_last(const Epoch& epoch, RunTime end, PartWriter& writer);

  // Writes the samples whose time every peer is known to have lived through.
  void write(const std::function<bool(RunTime)>& have_all_passed, PartWriter& writer);

 private:
  using Pair = std::pair<NodeId, NodeId>;

  struct Route {
    std::vector<NodeId> nodes;
    HostSet hosts = 0;  // Of its nodes.
    RunTime opens{};
  };
  struct Unwritten {
    PathSample sample;
    HostSet hosts = 0;
  };

  Route find_route(const Epoch& epoch, Pair pair, RunTime from) const;
  void add(const Epoch& epoch, Route route);

  const Network& network_;
  std::span<const HostId> host_of_endpoint_;
  HostSet lost_ = 0;
  std::map<Pair, RunTime> due_;  // No earlier than this.
  std::vector<Unwritten> unwritten_;
};

}  // namespace skein
