#include "cluster/run/shard.hh"

#include "base/process.hh"
#include "base/random.hh"
#include "base/thread_failures.hh"
#include "cluster/run/answer_gate.hh"
#include "model/placement/front_placement.hh"
#include "model/scenario/devices.hh"
#include "model/topology/router_links.hh"
#include "model/traffic/least_sample.hh"

namespace skein {
namespace {

EngineSetup engine_setup(const ShardSetup& setup, Fence& fence) {
  return {.network = setup.layout.network,
          .demand = setup.layout.demand,
          .placement = setup.layout.placement,
          .host = setup.host,
          .threads = setup.layout.threads,
          .clock = setup.plan.offline ? nullptr : &setup.clock,
          .recorder = setup.recorder,
          .fence = fence,
          .held_from = AnswerGate::first_hold(setup.plan, setup.layout.network)};
}

// A caller on this machine sends its whole environment, which has its folder. Another adds to the run's.
std::vector<std::string> environment_for(const AskExec& request, std::vector<std::string> environment) {
  const std::vector<std::string>& changes = request.environment;
  if (std::ranges::any_of(changes, [](const std::string& each) { return each.starts_with("PWD="); }))
    return changes;
  for (const std::string& change : changes) {
    const std::string name = change.substr(0, change.find('=') + 1);
    std::erase_if(environment, [&](const std::string& variable) { return variable.starts_with(name); });
    environment.push_back(change);
  }
  return environment;
}

HostForm form_of(const RunPlan& plan, HostId host) {
  return index_of(host) < plan.forms.size() ? plan.forms[index_of(host)] : HostForm{};
}

std::vector<HostPower> with_forms(std::vector<HostPower> powers, const RunPlan& plan) {
  for (size_t at = 0; at < std::min(powers.size(), plan.forms.size()); ++at) {
    powers[at].is_slow = plan.forms[at].is_slow;
    powers[at].rests = plan.forms[at].rests;
    powers[at].has_front = plan.forms[at].has_front;
  }
  return powers;
}

ThreadRequest thread_request(const Network& network, const RunPlan& plan, HostId host, bool has_network,
                             double share) {
  const std::optional<HostId> front = place_front(
      network.scenario(), plan.hosts, with_forms(std::vector<HostPower>(plan.hosts.size()), plan));
  // Hosts that share their cores would all pin their workers to the same ones.
  return {.cores = plan.hosts_sharing_cores > 1 ? Cores{} : plan.cores,
          .workers = plan.workers,
          .hosts_on_machine = plan.hosts_sharing_cores,
          .offline = plan.offline,
          .has_network = has_network,
          .share = share,
          .network_cores = form_of(plan, host).network_cores,
          .replayed_packets = plan.replay ? plan.replay->packets : 0,
          .follows_front = front && front != host,
          .has_only_front = front == host && form_of(plan, host).rests};
}

// Hosts on the same cores are alike, and under a light load it does not matter whether they are.
HostPower own_power(const ShardLayout& layout, const RunPlan& plan, HostId host, bool has_network) {
  const HostForm form = form_of(plan, host);
  const auto hosts = static_cast<unsigned>(plan.hosts.size());
  const unsigned workers = workers_with_a_core(layout.network, layout.demand, hosts,
                                               thread_request(layout.network, plan, host, has_network, 0));
  const bool matters = plan.hosts_sharing_cores < hosts && !is_light(layout.demand) && !form.rests;
  const double speed = !matters              ? 0
                       : !plan.forms.empty() ? form.speed / workers
                                             : measure_worker_speed(workers);
  return {workers, speed, has_network};
}

bool is_cut_again(const RunPlan& plan, const Network& network) {
  return !plan.replay && !plan.no_moves && (plan.offline || network.scenario().background.has_lead());
}

}  // namespace

ShardLayout::ShardLayout(const RunPlan& plan, Scenario scenario, HostId host, bool has_network,
                         const ExchangePowers& exchange)
    : network(std::move(scenario)),
      demand(network),
      placement(place(network, demand, plan.hosts,
                      with_forms(exchange(own_power(*this, plan, host, has_network)), plan),
                      is_cut_again(plan, network), plan.no_moves)),
      threads(
          plan_threads(network, demand, placement,
                       thread_request(network, plan, host, has_network, placement.shares[index_of(host)]))),
      end(std::min(RunTime{network.scenario().duration}, plan.replay ? plan.replay->stop : kNever)) {
  if (!plan.replay || plan.replay->run.empty()) require_sound_sample(network, demand);
}

Shard::Shard(const ShardSetup& setup)
    : layout_(setup.layout),
      clock_(setup.clock),
      part_(setup.recorder),
      keeps_time_(!setup.plan.offline),
      is_first_host_(setup.host == HostId{0}),
      environment_(setup.plan.environment.empty() ? own_environment() : setup.plan.environment),
      fence_(setup.tenure),
      engine_(engine_setup(setup, fence_)),
      cursor_(engine_.timeline()) {
  if (const auto crowded = find_crowded_out_gateway(layout_.network, *cursor_.at(RunTime{}).slot))
    throw InputError(*crowded);
  if (setup.plan.replay) {
    part_.stop_at(layout_.end);
    // As the run stopped, its background was up to a lead further on.
    engine_.stop_traffic(layout_.end + layout_.network.scenario().background.lead);
  }
  if (layout_.placement.front.value_or(setup.host) != setup.host) {
    followed_epochs_.emplace(1, part_);
    return;
  }
  // Even with no packets to replay, it records the endpoints' handovers and links.
  if (setup.plan.replay || (setup.plan.offline && layout_.network.endpoints() > 0)) {
    replay_edge_.emplace(
        ReplayEdgeSetup{.network = layout_.network,
                        .placement = layout_.placement,
                        .host = setup.host,
                        .timeline = engine_.timeline(),
                        .pool = engine_.real_pool(),
                        .open_engine_port = [this]() -> EnginePort& { return engine_.open_edge_port(); },
                        .recorder = setup.recorder,
                        .entries = setup.plan.replay ? setup.plan.replay->entries : "",
                        .end = layout_.end},
        layout_.threads.edge_shares);
  }
  if (setup.plan.offline) return;
  edge_.emplace(EdgeSetup{.network = layout_.network,
                          .placement = layout_.placement,
                          .host = setup.host,
                          .timeline = engine_.timeline(),
                          .pool = engine_.real_pool(),
                          .open_engine_port = [this]() -> EnginePort& { return engine_.open_edge_port(); },
                          .recorder = setup.recorder,
                          .clock = setup.clock,
                          .fence = fence_,
                          .shares = layout_.threads.edge_shares,
                          .cores = layout_.threads.steers ? layout_.threads.own_cores : Cores{},
                          .app_cores = setup.app_cores,
                          .apps_folder = setup.apps_folder,
                          .working_folder = setup.plan.working_folder,
                          .own_scratch = setup.plan.own_scratch,
                          .environment = environment_,
                          .api_cores = layout_.threads.other_cores,
                          .request_change = setup.request_change,
                          .last_entries_folder = setup.apps_folder.parent_path()});
  // Between machines a core that polls delays the kernel's own threads, which carry the frames.
  const bool has_all_hosts = std::max(setup.plan.hosts_sharing_cores, 1U) >= setup.plan.hosts.size();
  if (const Cores cores = edge_->receiving_cores(); has_all_hosts && IdlePoller::would_help(cores))
    idle_poller_.emplace(cores);
}

Shard::~Shard() {
  guarded([this] { finish(); });
}

void Shard::start(int64_t agreed_unix_ns, std::span<Task* const> network) {
  std::vector<Task*> tasks = edge_ ? edge_->tasks() : std::vector<Task*>{};
  if (layout_.placement.front) {
    engine_.run_ahead({network.begin(), network.end()});
  } else {
    tasks.insert(tasks.end(), network.begin(), network.end());
  }
  EdgePort* edge = edge_ ? &*edge_ : nullptr;
  if (replay_edge_) {
    edge = &*replay_edge_;
    replay_edge_->add_tasks_to(tasks);
  }
  engine_.start(edge, std::move(tasks));
  if (!edge_) return;
  edge_->start(agreed_unix_ns);
  const std::lock_guard lock(guests_mutex_);
  takes_guests_ = true;
}

RunTime Shard::now() const { return keeps_time_ ? clock_.now() : engine_.progress(); }

std::unique_ptr<GuestProcess> Shard::exec(EndpointId endpoint, const AskExec& request, FileDescriptor in,
                                          FileDescriptor out, FileDescriptor err) {
  if (!edge_) throw InputError("an offline run has no endpoints to run commands on");
  const std::lock_guard lock(guests_mutex_);
  if (!takes_guests_) throw std::runtime_error("the run has ended");
  const uint32_t device = devices_by_name(layout_.network.scenario())[request.endpoint].device;
  return edge_->exec(endpoint, request.command, environment_for(request, environment_), std::move(in),
                     std::move(out), std::move(err), request.terminal, device);
}

std::vector<AppOutcome> Shard::stop_applications(Nanos grace) {
  if (!edge_) return {};
  refuse_guests();
  return edge_->stop_apps(grace);
}

void Shard::close_entry() {
  if (edge_) edge_->close_entry();
}

std::vector<std::string> Shard::doubts() const {
  std::vector<std::string> doubts = edge_ ? edge_->doubts() : std::vector<std::string>{};
  if (crowded_ && is_first_host_) doubts.push_back(*crowded_);
  return doubts;
}

void Shard::refuse_guests() {
  const std::lock_guard lock(guests_mutex_);
  takes_guests_ = false;
}

void Shard::stop_traffic(RunTime time) {
  end_ = std::min(end_, std::max(time, RunTime{Nanos{1}}));
  part_.stop_at(time);
  engine_.stop_traffic(time);
  if (replay_edge_) replay_edge_->close_entry();
}

void Shard::lose(HostId peer) {
  paths_.lose(peer);
  engine_.lose(peer);
  end_notices_of(only(peer));
}

void Shard::end_notices_of(HostSet hosts) {
  if (!edge_) return;
  for (const HostId host : hosts_in(hosts & ~without_notices_)) edge_->lose(host);
  without_notices_ |= hosts;
}

// Offline, a packet ends as soon as its last hop is booked, which may be long before that hop's epoch.
bool Shard::is_empty() {
  return engine_.is_drained() && engine_.real_pool().in_use() == 0 &&
         engine_.have_all_passed(part_.last_hop());
}

void Shard::finish() {
  if (std::exchange(finished_, true)) return;
  refuse_guests();
  engine_.finish();
  idle_poller_.reset();
  if (edge_) edge_->finish();
  if (replay_edge_) replay_edge_->finish();
}

Totals Shard::with_edge(Totals engine, RunTime second) const {
  if (replay_edge_) return engine += replay_edge_->totals(second);
  return edge_ ? engine += edge_->totals() : engine;
}

std::vector<EpochDigest> Shard::take_digests(PartWriter& paths) {
  std::vector<EpochDigest> digests;
  for (const RunTime reached = engine_.progress();;) {
    if (std::min(digested_, reached) >= end_ && !std::exchange(has_last_paths_, true))
      paths_.sample_last(cursor_.at(present_), std::max(end_, present_), paths);
    const Epoch* const epoch = digested_ < reached ? cursor_.try_at(digested_) : nullptr;
    if (epoch == nullptr) break;
    if (followed_epochs_ && epoch->start < RunTime{layout_.network.scenario().duration})
      followed_epochs_->apply(0, *epoch, epoch->start, /*waited=*/false, /*is_after_end=*/false);
    if (epoch->start == epoch->slot->start && epoch->start < end_ && !crowded_)
      crowded_ = find_crowded_out_gateway(layout_.network, *epoch->slot);
    digest_.digest = key_of(digest_.digest, epoch->digest);
    // Offline, how far the engine runs past the end is chance.
    if (epoch->start < end_ || (edge_ && epoch->start > end_)) paths_.sample(*epoch, paths);
    cursor_.move_to(present_ = digested_);
    digested_ = epoch->end;
    const auto second = static_cast<uint32_t>(to_ns(digested_) / std::nano::den);
    if (std::exchange(digest_.second, second) != second) digests.push_back(digest_);
  }
  paths_.write([&](RunTime time) { return engine_.have_all_passed(time); }, paths);
  return digests;
}

// The hosts that drained together have all outlived the run.
void Shard::finish_paths(PartWriter& paths) {
  if (!fence_.is_closed()) paths_.write([](RunTime) { return true; }, paths);
}

void Shard::sample_live(LiveFeed& feed) {
  const Epoch* const epoch = cursor_.try_at(present_);
  if (epoch == nullptr) return;
  const Network& network = layout_.network;
  const auto path = [&](NodeId from, NodeId to) { return paths_.open_route(*epoch, from, to); };
  const auto endpoints_where = [&](bool (*holds)(const EndpointLink&)) {
    return [&network, epoch, holds] {
      std::vector<NodeId> found;
      for (uint32_t endpoint = 0; endpoint < network.endpoints(); ++endpoint)
        if (holds(epoch->endpoints[endpoint])) found.push_back(network.terminal_node(endpoint));
      return found;
    };
  };
  feed.sample(now(), {.nodes = [&] { return engine_.node_totals(); },
                      .path = path,
                      .endpoints_down = endpoints_where([](const EndpointLink& link) { return link.down; }),
                      .without_satellite = endpoints_where(
                          [](const EndpointLink& link) { return link.satellite == kNoNode; })});
}

uint64_t Shard::terminals_served_by(HostId host) {
  const Slot& slot = *cursor_.at(present_).slot;
  const std::vector<NodeId>& satellite_of = slot.satellite_of;
  uint64_t count = 0;
  for (size_t terminal = layout_.network.endpoints(); terminal < satellite_of.size(); ++terminal) {
    const NodeId satellite = satellite_of[terminal];
    if (satellite != kNoNode && slot.host_of[index_of(satellite)] == host) ++count;
  }
  return count;
}

}  // namespace skein
