#pragma once

#include "dataplane/access/endpoint_links.hh"
#include "dataplane/engine/reference_model.hh"
#include "dataplane/engine/test_cluster.hh"

namespace skein {

// One host's real endpoints' links, fed from a list. The workers drive it, as they do a replay's.
class ScriptedEdge final : public EdgePort, public Task {
 public:
  ScriptedEdge(TestCluster& cluster, const Network& network, HostId host, std::span<const Entry> entries)
      : engine_(cluster.engines[index_of(host)]), accounts_(host, cluster.records[index_of(host)]) {
    const std::vector<HostId>& host_of = cluster.placement.host_of_endpoint;
    std::vector<EndpointId> endpoints;
    for (uint32_t endpoint = 0; endpoint < host_of.size(); ++endpoint) {
      if (host_of[endpoint] == host) endpoints.push_back(EndpointId{endpoint});
    }
    std::ranges::copy_if(entries, std::back_inserter(entries_), [&](const Entry& entry) {
      return host_of[network.terminal_of(entry.from)] == host;
    });
    links_.emplace(EndpointLinks::Setup{network, cluster.placement, engine_.timeline(), engine_.real_pool(),
                                        accounts_, cluster.records[index_of(host)], engine_.open_edge_port(),
                                        *this, endpoints});
  }

  void arrive(RealHandle packet) noexcept override { links_->arrive(std::move(packet)); }
  void drop(RealHandle packet, Fate fate, Detail detail) noexcept override {
    accounts_.drop(*packet, fate, detail);
  }

  RealHandle expire(RealHandle packet, RunTime answered) noexcept override {
    RealHandle answer =
        accounts_.admit(engine_.real_pool(), stand_in_answer(packet->entry, packet->node, answered));
    answer->node = packet->node;
    answer->time = answered;
    accounts_.expire(*packet);
    return answer;
  }

  bool is_called(RunTime now) const noexcept override { return last_turn() < now; }
  RunTime turn(RunTime now) override {
    const RunTime entered = entered_ = std::min(now + std::chrono::milliseconds{2}, entered_ + longest_step);
    for (; !entries_.empty() && entries_.front().sent < entered; entries_.pop_front())
      links_->enter(accounts_.admit(engine_.real_pool(), entries_.front()));
    for (RealHandle& arrived : links_->advance(entered)) {
      const RealHandle packet = std::move(arrived);
      accounts_.deliver(*packet, packet->time);
    }
    return kNever;
  }

  FateCounts counts() const { return accounts_.totals().real; }

  // With a short one, the engine always waits for it.
  Nanos longest_step = std::chrono::hours{1};

 private:
  RunTime entered_{};
  Engine& engine_;
  Accounts accounts_;
  std::deque<Entry> entries_;
  std::optional<EndpointLinks> links_;
};

// Runs offline until every packet has ended. The entries must all be sent within the scenario's duration.
inline Totals run_with_entries(TestCluster& cluster, const Network& network, std::span<const Entry> entries,
                               std::optional<Nanos> longest_step = {}) {
  std::deque<ScriptedEdge> edges;
  for (unsigned host = 0; host < cluster.placement.hosts; ++host)
    edges.emplace_back(cluster, network, static_cast<HostId>(host), entries);
  for (ScriptedEdge& edge : edges) edge.longest_step = longest_step.value_or(edge.longest_step);
  for (unsigned host = 0; host < cluster.placement.hosts; ++host)
    cluster.engines[host].start(&edges[host], {&edges[host]});
  // Endings are counted before entries, so that a packet and its answer cannot both be missed.
  const auto have_ended = [&] {
    uint64_t ended = 0, offered = 0;
    for (const ScriptedEdge& edge : edges) {
      const FateCounts counts = edge.counts();
      ended += counts.delivered + counts.queue_full + counts.no_link + counts.host_lost;
    }
    for (const ScriptedEdge& edge : edges) offered += edge.counts().offered;
    return ended == offered;
  };
  try {
    while (!cluster.is_drained() || !have_ended()) {
      if (!cluster.carry()) std::this_thread::sleep_for(std::chrono::microseconds{20});
    }
  } catch (...) {
    cluster.finish();  // Or the workers would outlive the edges, and a crash would hide the failure.
    throw;
  }
  // The news of the last drops has still to reach the hosts that keep their payloads.
  for (int tries = 0; tries < 1000 && cluster.totals().in_flight > 0; ++tries) {
    if (!cluster.carry()) std::this_thread::sleep_for(std::chrono::microseconds{20});
  }
  return cluster.finish();
}

}  // namespace skein
