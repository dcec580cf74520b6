#include "dataplane/edge/edge.hh"

#include <fmt/format.h>

#include "apps/api/endpoint_api.hh"
#include "apps/launcher/open_files.hh"
#include "base/cgroup.hh"
#include "base/idle_poller.hh"
#include "base/thread_failures.hh"
#include "dataplane/access/addresses.hh"
#include "dataplane/edge/admission.hh"
#include "dataplane/edge/edge_share.hh"
#include "dataplane/edge/entry_audit.hh"
#include "dataplane/scheduler/terminal_rates.hh"

namespace skein {
namespace {

// Where applications have cores of their own, each endpoint's network stack gets one of those: only one, so
// that its packets keep their order. The stations of one transmitter share theirs: see Transmitter.
Cores receiving_core(const EdgeSetup& setup, size_t transmitter) {
  const Cores& theirs = setup.app_cores;
  if (setup.cores.empty() || theirs.empty() ||
      std::count(theirs.begin(), theirs.end(), setup.cores.front()) > 0)
    return {};
  return {theirs[transmitter % theirs.size()]};
}

// 4 GiB is over 2 s of 10 Gbit/s.
PacketRing::Keeping keeping_for(const EdgeSetup& setup, StationShare share) {
  constexpr double kMostBytes = uint64_t{4} << 30, kShareOfMemory = 0.25;
  const double bytes = std::min(kMostBytes, kShareOfMemory * usable_memory_bytes());
  return {setup.api_cores, static_cast<uint64_t>(bytes) / share.divisor};
}

// An endpoint's later links are next to each other.
void join_last_to(uint32_t owner, std::vector<StationSpec>& stations) {
  StationSpec& link = stations.back();
  const StationSpec& before = stations[stations.size() - 2];
  link.rank = before.owner == owner ? before.rank + 1 : 1;
  link.owner = owner;
  link.has_siblings = stations[owner].has_siblings = true;
}

SandboxSpec describe_sandbox(const EdgeSetup& setup, const StationMap& stations, uint32_t shares,
                             const std::optional<Scratch>& scratch, const AppImages& images) {
  const Network& network = setup.network;
  SandboxSpec spec{
      .hosts_file = hosts_file(network),
      .receiving_sockets = shares,
      .sending_sockets = stations.size(),
      .cores = setup.app_cores,
      .needed_folders = {setup.working_folder, setup.apps_folder, temporary_folder_in(setup.environment)},
      .scratch = scratch ? scratch->spec() : ScratchSpec{},
      .layers = images.layers()};
  for (const EndpointId endpoint : stations.endpoints_of({})) {
    const size_t transmitter = spec.stations.size() % (size_t{shares} * Receiver::transmitters(true));
    spec.stations.push_back(describe_station(network, endpoint, receiving_core(setup, transmitter)));
    spec.stations.back().has_images_root = images.stands_in_for_root(index_of(endpoint));
    if (const std::optional<uint32_t> first = network.scenario().endpoints[index_of(endpoint)].link.first)
      join_last_to(stations.station_of(network.terminal_node(*first)), spec.stations);
  }
  return spec;
}

// Half a second of the fastest link covers a bulk flow's queue, its path and its acknowledgements. Few links
// are full at once, so a tenth of that does for them all.
uint32_t usual_in_flight(const Scenario& scenario, unsigned hosts) {
  constexpr double kSeconds = 0.5, kShareInUse = 0.1, kFewest = 1 << 13, kMost = 1 << 17;
  const TerminalRates rates = terminal_rates(scenario);
  const double bps = std::max(rates.fastest_bps, kShareInUse * rates.total_bps / hosts);
  return static_cast<uint32_t>(std::clamp(kSeconds * bps / (8 * kMtu), kFewest, kMost));
}

}  // namespace

struct Edge::Parts {
  Parts(EdgeSetup given, EdgePort& edge) : setup(std::move(given)) {
    if (stations.size() == 0) return;
    const uint32_t share_count = std::min(setup.shares, stations.size());
    open_endpoints(share_count);
    for (uint32_t share = 0; share < share_count; ++share) add_share({share, share_count}, edge);
    audit.emplace(EntryAudit::Setup{stations, *sandbox, setup.clock, admission, setup.recorder,
                                    [this] { return rings_audited_until(); }});
  }

  ~Parts() {
    guarded([this] { finish_shares(); });
  }

  void finish_shares() {
    for (EdgeShare& share : shares) share.finish();
    if (audit) audit->close();
  }

  RunTime rings_audited_until() const {
    RunTime least = kNever;
    for (const EdgeShare& share : shares) least = std::min(least, share.audited_until());
    return least;
  }

  void open_endpoints(uint32_t share_count) {
    require_open_files(setup.network.scenario(), setup.placement, setup.host);
    setup.pool.prepare_for(usual_in_flight(setup.network.scenario(), setup.placement.edge_hosts()));
    std::filesystem::create_directories(setup.apps_folder);
    if (setup.own_scratch && !setup.network.scenario().apps.empty())
      scratch.emplace(setup.working_folder, setup.apps_folder, temporary_folder_in(setup.environment),
                      *setup.own_scratch);
    images.emplace(setup.network.scenario(), setup.placement, setup.host, setup.working_folder,
                   setup.apps_folder);
    sandbox = std::make_unique<Sandbox>(describe_sandbox(setup, stations, share_count, scratch, *images));
    applications.emplace(
        AppSetup{setup.network, setup.placement, setup.host, setup.clock, setup.recorder, *images,
                 setup.apps_folder, scratch ? scratch->working_folder() : setup.working_folder,
                 setup.environment, setup.own_scratch.has_value()},
        *sandbox, stations.by_endpoint());
    std::vector<ApiListener> listeners;
    for (uint32_t station = 0; station < stations.size(); ++station) {
      if (FileDescriptor socket = sandbox->take_listener(station))
        listeners.push_back({stations.endpoint_at(station), std::move(socket)});
      for (FileDescriptor& socket : sandbox->take_devices_listeners(station))
        listeners.push_back({stations.endpoint_at(station), std::move(socket)});
    }
    api.emplace(ApiSetup{setup.network, setup.timeline, setup.clock, setup.recorder, setup.api_cores,
                         setup.request_change},
                std::move(listeners));
  }

  void add_share(StationShare share, EdgePort& edge) {
    Recorder* const pcap = setup.network.scenario().record_pcap ? &setup.recorder : nullptr;
    shares.emplace_back(
        Receiver::Setup{setup.network, stations, *sandbox, setup.clock, setup.fence, admission, router_names,
                        pcap, keeping_for(setup, share), setup.host, setup.last_entries_folder},
        EndpointLinks::Setup{setup.network, setup.placement, setup.timeline, setup.pool, accounts,
                             setup.recorder, setup.open_engine_port(), edge, stations.endpoints_of(share)},
        Transmitter::Setup{setup.host, stations, *sandbox, setup.clock, setup.fence, setup.pool, accounts,
                           pcap},
        *sandbox, share);
  }

  const EdgeSetup setup;
  const StationMap stations{setup.network, setup.placement, setup.host};
  Accounts accounts{setup.host, setup.recorder};
  const Admission admission{setup.network, setup.pool, accounts};
  RouterNames router_names;
  std::optional<Scratch> scratch;
  // These four are absent on a host with no endpoints.
  std::optional<AppImages> images;
  std::unique_ptr<Sandbox> sandbox;
  std::optional<Applications> applications;
  std::optional<EndpointApi> api;
  std::deque<EdgeShare> shares;
  std::optional<EntryAudit> audit;
};

Edge::Edge(const EdgeSetup& setup) : parts_(std::make_unique<Parts>(setup, *this)) {}

Edge::~Edge() = default;

std::vector<Task*> Edge::tasks() {
  std::vector<Task*> tasks;
  for (EdgeShare& share : parts_->shares) share.add_tasks_to(tasks);
  return tasks;
}

Cores Edge::receiving_cores() const {
  if (!parts_->sandbox || !parts_->sandbox->is_steered()) return {};
  const Cores& theirs = parts_->setup.app_cores;
  const size_t transmitters =
      std::min<size_t>(parts_->stations.size(), parts_->shares.size() * Receiver::transmitters(true));
  return {theirs.begin(), theirs.begin() + static_cast<ptrdiff_t>(std::min(transmitters, theirs.size()))};
}

void Edge::start(int64_t start_unix_ns) {
  if (parts_->audit) parts_->audit->start(parts_->setup.api_cores);
  if (parts_->api) parts_->api->start(start_unix_ns);
  if (parts_->applications) parts_->applications->start();
}

std::unique_ptr<GuestProcess> Edge::exec(EndpointId endpoint, const std::vector<std::string>& command,
                                         const std::vector<std::string>& environment, FileDescriptor in,
                                         FileDescriptor out, FileDescriptor err, bool terminal,
                                         uint32_t device) {
  const EdgeSetup& setup = parts_->setup;
  if (setup.placement.host_of_endpoint.at(index_of(endpoint)) != setup.host || !parts_->applications) {
    throw std::invalid_argument(fmt::format("endpoint {} is on another host", index_of(endpoint)));
  }
  return parts_->applications->exec(
      endpoint, {.command = command, .environment = environment, .terminal = terminal, .device = device},
      in.get(), out.get(), err.get());
}

std::vector<AppOutcome> Edge::stop_apps(Nanos grace) {
  if (!parts_->applications) return {};
  return parts_->applications->stop(grace);
}

std::vector<std::string> Edge::doubts() const {
  if (!parts_->sandbox) return {};
  const Network& network = parts_->setup.network;
  std::vector<std::string> reasons;
  for (const auto& [doubt, station] : parts_->sandbox->doubts()) {
    const NodeId endpoint = network.endpoint_node(parts_->stations.endpoint_at(station));
    reasons.push_back(reason_for(doubt, network.name(endpoint)));
  }
  return reasons;
}

const Scratch* Edge::lend_scratch() const { return parts_->scratch ? &*parts_->scratch : nullptr; }

std::error_code Edge::keep_scratch() const {
  if (!parts_->scratch) return {};
  return parts_->scratch->keep(parts_->setup.host);
}

void Edge::lose(HostId peer) {
  const std::vector<HostId>& host_of = parts_->setup.placement.host_of_endpoint;
  for (uint32_t endpoint = 0; parts_->api && endpoint < host_of.size(); ++endpoint) {
    if (host_of[endpoint] == peer) parts_->api->lose(EndpointId{endpoint});
  }
}

void Edge::close_entry() {
  for (EdgeShare& share : parts_->shares) share.close_entry();
  if (parts_->audit) parts_->audit->close();
}

void Edge::finish() {
  if (parts_->api) parts_->api->stop();
  parts_->finish_shares();
}

Totals Edge::totals() const { return parts_->accounts.totals(); }

void Edge::arrive(RealHandle packet) noexcept {
  const EdgeSetup& setup = parts_->setup;
  const uint32_t endpoint = setup.network.terminal_of(packet->entry.to);
  ensure(setup.placement.host_of_endpoint[endpoint] == setup.host, "a packet ends on its endpoint's host");
  const uint32_t station = parts_->stations.station_of(packet->entry.to);
  parts_->shares[station % parts_->shares.size()].arrive(std::move(packet));
}

void Edge::drop(RealHandle packet, Fate fate, Detail detail) noexcept {
  parts_->accounts.drop(*packet, fate, detail);
}

RealHandle Edge::expire(RealHandle packet, RunTime answered) noexcept {
  parts_->accounts.expire(*packet);
  return parts_->admission.admit_answer(*packet, answered);
}

void run_sandbox_if_asked(int argc, char** argv) {
  become_helper_if_asked(argc, argv);
  become_idle_poller_if_asked(argc, argv);
  become_ring_keeper_if_asked(argc, argv, &EntryLog::prepare_epilogue);
}

}  // namespace skein
