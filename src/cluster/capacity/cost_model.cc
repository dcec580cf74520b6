#include "cluster/capacity/cost_model.hh"

#include <cmath>
#include <numeric>

#include "dataplane/engine/pools.hh"
#include "dataplane/packet/packet.hh"
#include "dataplane/scheduler/window.hh"
#include "model/placement/plane_survey.hh"
#include "model/timeline/build_ahead.hh"
#include "model/timeline/timeline.hh"
#include "model/traffic/access_links.hh"
#include "model/traffic/birth_bins.hh"
#include "model/traffic/birth_chunks.hh"
#include "record/part_writer.hh"

namespace skein {
namespace {

// journal/cost-model.md says how these were fitted.
constexpr double kPeerBytesPerS = 1e5, kCrossingBytes = 12;
constexpr double kProcessBytes = 55e6, kSlabBytes = 19e6, kEdgeThreadBytes = 53e6, kRouterBytes = 2e3,
                 kTerminalBytes = 38, kFlowBytes = 42, kPacketBytes = 145, kQueuedPacketBytes = 90,
                 kCellPacketBytes = 190, kLongQueuedPacketBytes = 200, kEventBytes = 2400;
// Nearly all of it is the kernel's: see journal/programs-in-orbit.md.
constexpr double kEndpointBytes = 0.8e6;

// Below this, a host's threads mostly sleep, and can share one core.
constexpr double kLightCores = 0.2;

// One host's work in the mean slot, in cores. It is the hops that placement balances, and `hop_s` has the
// rest.
struct Workload {
  Workload(const Survey& found, const Placement& placement, HostId host, double hop_s) {
    const auto slots = static_cast<double>(found.workloads.size());
    for (const std::vector<SatelliteWorkload>& workloads : found.workloads) {
      double most = 0;
      for (size_t satellite = 0; satellite < workloads.size(); ++satellite) {
        if (placement.host_of_satellite[satellite] != host) continue;
        const SatelliteWorkload& own = workloads[satellite];
        const double work = hop_s * (own.hops + kCrossingCost * (own.crossings_in + own.crossings_out));
        most = std::max(most, work);
        cores += work / slots;
        sent += own.crossings_out / slots;
        received += own.crossings_in / slots;
      }
      hottest += most / slots;
    }
    // A rehearsal meets the long queues of the links' own settings, but not those of a later fade.
    constexpr double kLongQueueCost = 70;
    double entries = 0;
    for (const Fade& fade : found.fades)
      entries = std::max(entries, fade.flows.long_entries - found.peak().flows.long_entries);
    cores += hop_s * kLongQueueCost * entries * placement.shares[index_of(host)];
  }

  // A satellite cannot be shared.
  double busy(unsigned workers) const { return std::max(cores / workers, hottest); }

  double cores = 0, hottest = 0;
  double sent = 0, received = 0;  // Crossings a second.
};

bool has_edge(const Network& network, const HostRoom& room) {
  return !room.offline && network.endpoints() > 0;
}

// Queues fill at the rate of the excess load, so in a short run they may never become full.
double packets_queued(const FlowTotals& flows, Nanos duration) {
  return std::min(flows.queued, flows.queue_full * to_seconds(duration));
}

// By Little's law. Packets are made ahead of their time, and pools start at the size that is usual. One that
// only waits needs none of the buffers that move packets.
double packet_bytes(const FlowTotals& flows, const Network& network, Nanos filling, Nanos duration) {
  double bytes = kPacketBytes * flows.propagation_s;
  if (flows.queued > 0) {
    bytes += packets_queued(flows, filling) *
             std::lerp(kQueuedPacketBytes, kLongQueuedPacketBytes, flows.long_queued / flows.queued);
  }
  // The first slot has no outage. What one has held leaves together, and so is all in flight at once.
  const Nanos since_outage = RunTime{duration} - network.epoch_start(network.calendar().slot_end(0));
  if (flows.held > 0 && since_outage > Nanos{0}) {
    bytes += std::min(flows.held, flows.offered * to_seconds(since_outage)) *
             (kPacketBytes + kLongQueuedPacketBytes * flows.long_held / flows.held);
  }
  return std::max(bytes, kPacketBytes * flows.offered * PoolSizes::usual_life_s(network.scenario()));
}

// A worker's wheel takes a whole chunk for each window in which it has a packet, and long queues reach all.
double wheel_bytes(const FlowTotals& flows, Nanos duration, unsigned workers) {
  constexpr double kLapS = 2, kChunkBytes = 256 * sizeof(Packet);
  if (flows.queued == 0) return 0;
  const double packets = packets_queued(flows, duration);
  const double reach_s = std::min(flows.queued_s / flows.queued * packets / flows.queued, kLapS);
  return kChunkBytes *
         std::min(std::min<double>(workers, flows.queues) * reach_s / to_seconds(kWindow), packets);
}

// One host keeps each cell, and --scale leaves cells as they are.
double cell_bytes(const FlowTotals& flows, const Scenario& scenario, size_t hosts, Nanos duration) {
  return kCellPacketBytes * std::min(flows.in_cells, flows.piling_in_cells * to_seconds(duration)) /
         static_cast<double>(std::clamp<size_t>(scenario.cells.size(), 1, hosts));
}

// A matrix's rows as they are read, and the tallies for demands.csv. Few fill more than an octave of delays.
double demand_bytes(const Scenario& scenario, const Demand& demand, Nanos duration) {
  constexpr double kRowBytes = 100, kTallyBytes = 150, kUsualBins = 128, kBinBytes = 12, kRowOfFlowBytes = 16;
  const double rows = scenario.demands,
               bins = std::min(kUsualBins * rows, demand.packets_per_s() * to_seconds(duration));
  if (!scenario.record_demands) return kRowBytes * rows;
  return (kRowBytes + kTallyBytes) * rows + kBinBytes * bins +
         kRowOfFlowBytes * static_cast<double>(demand.flows().size());
}

// Births have room for the fastest flows' bursts, however rare those are. The fitted sizes cover what is
// usual.
struct BurstBytes {
  double on_host = 0, for_each_thread = 0;
};

BurstBytes burst_bytes(const Network& network, const Demand& demand, unsigned hosts) {
  constexpr double kUsualRoom = 32'000, kScratchBytes = 4 * sizeof(uint64_t);
  const Sources sources = Sources::whole(network.scenario(), demand);
  const Blocks blocks{network.scenario(), demand, sources};
  double all = 0, most = 0;
  for (const BirthChunk& chunk : cut_chunks(network, demand, sources, blocks, hosts)) {
    const double births = std::max(static_cast<double>(chunk.room) - kUsualRoom, 0.0);
    all += births;
    most = std::max(most, births);
  }
  // Two blocks are drawn at a time, and a worker takes in a tranche at once.
  const double taken = most * to_seconds(BirthBins::kTranche) / to_seconds(blocks.longest());
  return {2 * sizeof(Birth) * all + kQueuedPacketBytes * taken, kScratchBytes * most};
}

// The most that any phase of the traffic, or any fade, needs by `duration`. `bytes_of` also gets the time for
// which its queues fill.
double at_worst(const Survey& found, Nanos duration, auto&& bytes_of) {
  double most = 0;
  for (const Phase& phase : found.phases) most = std::max(most, bytes_of(phase.flows, duration));
  for (const Fade& fade : found.fades) {
    if (fade.start < RunTime{duration})
      most = std::max(most, bytes_of(fade.flows, std::min(fade.end, RunTime{duration}) - fade.start));
  }
  return most;
}

double trace_and_track_bytes(const Scenario& scenario) {
  double bytes = 0;
  for (const Endpoint& endpoint : scenario.endpoints) {
    bytes += static_cast<double>(endpoint.track.size() * sizeof(Waypoint));
    for (const LinkTrace* trace : {&endpoint.up_trace, &endpoint.down_trace})
      bytes += trace->rate_bps.own_bytes() + trace->delay_ns.own_bytes() + trace->loss.own_bytes();
  }
  return bytes;
}

// Each connection's ends, description, forecast and alarms, and a second set of uplinks.
double user_bytes(const Network& network, const Demand& demand) {
  constexpr double kConnectionBytes = 282, kUplinkBytes = 70;
  const auto connections = static_cast<double>(demand.connections().all().size());
  return connections == 0 ? 0 : kConnectionBytes * connections + kUplinkBytes * network.terminals();
}

// Every host holds something of every terminal and flow. The edge keeps epochs for packets that come
// late.
double fixed_bytes(const Network& network, const Demand& demand, const Placement& placement, HostId host,
                   const Survey& found, const ThreadPlan& plan, bool edge, Nanos duration) {
  const auto kept = static_cast<uint64_t>(edge ? kLongestLag / network.scenario().time.epoch : 0);
  BuildAhead epochs = epochs_ahead(network, TimelineOptions{}.ahead);
  epochs.links += kept;
  SlotSize slot = found.largest_slot;
  slot.rows_elsewhere =
      placement.front
          ? 0
          : network.satellites() - static_cast<size_t>(std::ranges::count(placement.host_of_satellite, host));
  const auto endpoints = static_cast<double>(std::ranges::count(placement.host_of_endpoint, host));
  return kProcessBytes + kSlabBytes * plan.slabs() +
         (edge ? kEdgeThreadBytes * plan.edge_shares + kEndpointBytes * endpoints : 0) +
         at_worst(found, duration,
                  [&](const FlowTotals& flows, Nanos filling) {
                    return wheel_bytes(flows, filling, plan.workers);
                  }) +
         trace_and_track_bytes(network.scenario()) + static_cast<double>(network.scenario().reading_bytes) +
         kEventBytes * static_cast<double>(network.scenario().events.size()) +
         kRouterBytes * network.routers() + kTerminalBytes * network.terminals() +
         AccessLinks::bytes_for(network, placement.hosts) +
         kFlowBytes * static_cast<double>(demand.flows().size() + demand.whole_flows().size()) +
         user_bytes(network, demand) + demand_bytes(network.scenario(), demand, duration) +
         static_cast<double>(timeline_bytes(network, epochs, slot, RunTime{duration}));
}

}  // namespace

// The host may be on another machine, so its cores' numbers are made up.
ThreadRequest HostRoom::thread_request(double share) const {
  Cores pinned(is_pinned ? cores : 0);
  std::iota(pinned.begin(), pinned.end(), 0);
  return {.cores = pinned,
          .workers = workers,
          .hosts_on_machine = hosts_on_machine,
          .free_cores = cores,
          .offline = offline,
          .has_network = has_network,
          .share = share,
          .network_cores = network_cores};
}

void set_speed(std::span<HostRoom> rooms, double hop_ns) {
  for (HostRoom& room : rooms) {
    room.hop_ns = hop_ns;
    room.is_measured = true;
  }
}

std::vector<HostNeeds> estimate_needs(const Network& network, const Demand& demand,
                                      const Placement& placement, const Survey& found,
                                      std::span<const HostRoom> rooms) {
  const Scenario& scenario = network.scenario();
  const BurstBytes bursts = burst_bytes(network, demand, placement.hosts);
  std::vector<HostNeeds> all;
  for (const HostRoom& room : rooms) {
    const auto host = static_cast<HostId>(all.size());
    HostNeeds& needs = all.emplace_back();
    ThreadRequest request = room.thread_request(placement.shares[index_of(host)]);
    request.follows_front = placement.front.value_or(host) != host;
    request.has_only_front = placement.front == host && room.rests;
    needs.plan = plan_threads(network, demand, placement, request);
    const Workload load{found, placement, host, room.hop_ns / 1e9};
    const double most = needs.most_busy = most_busy(placement.hosts, scenario.background);
    needs.workers =
        load.busy(kMaxWorkers) > most ? 0 : std::max(static_cast<unsigned>(std::ceil(load.cores / most)), 1U);
    const bool is_light = load.cores + found.link_state_cores < kLightCores;
    needs.cores = is_light ? 1 : needs.workers + needs.plan.support_cores;
    needs.work_cores = load.cores;
    needs.frame_cores = room.hop_ns / 1e9 * kCrossingCost * (load.sent + load.received);
    needs.busy = load.busy(std::min(needs.plan.workers, needs.plan.most_workers));
    needs.work_headroom = most / load.busy(needs.plan.most_workers);
    needs.crossings_per_s = std::max(load.sent, load.received);
    needs.network_bytes_per_s = {kPeerBytesPerS * (placement.hosts - 1),
                                 needs.crossings_per_s * kCrossingBytes};

    const auto memory_after = [&](Nanos duration, bool edge) {
      const double in_cells = at_worst(found, duration, [&](const FlowTotals& flows, Nanos filling) {
        return cell_bytes(flows, scenario, placement.hosts, filling);
      });
      return Need{fixed_bytes(network, demand, placement, host, found, needs.plan, edge, duration) +
                      in_cells + bursts.on_host + bursts.for_each_thread * needs.plan.threads(),
                  at_worst(found, duration, [&](const FlowTotals& flows, Nanos filling) {
                    return packet_bytes(flows, network, filling, duration);
                  }) / placement.hosts};
    };
    Need& memory = needs.memory_bytes = memory_after(scenario.duration, has_edge(network, room));
    if (!room.weighed) continue;
    // A rehearsal has no edge or recorder, and ends before later slots are built and long queues fill.
    const double total = room.weighed->bytes + static_cast<double>(PartOptions{}.queue_bytes) +
                         memory.total() - memory_after(room.weighed->after, false).total();
    memory = {memory.fixed * total / memory.total(), memory.scaled * total / memory.total()};
  }
  return all;
}

}  // namespace skein
