#include "cluster/run/rehearsal.hh"

#include "base/core_times.hh"
#include "cluster/capacity/phases.hh"
#include "cluster/run/local_work.hh"

namespace skein {
namespace {

RunTime busiest_moment(const Scenario& scenario) {
  if (std::ranges::count(scenario.traffic, RunTime{}, &Traffic::start) == std::ssize(scenario.traffic))
    return {};
  const Network network{scenario};
  return phase_starts(scenario, Demand{network}).front();
}

// The entries of the heaviest phase run throughout. The others keep their flows, and so their memory.
Scenario scenario_to_rehearse(const AskRehearsal& request) {
  Scenario scenario = load_bundle(decode_bundle(request.plan.bundle));
  const RunTime peak = busiest_moment(scenario);
  scenario.duration = std::max(scenario.duration, request.longest);
  scenario.background.lead = Nanos{0};  // It would hide the stalls by which the front's host is chosen.
  for (Traffic& traffic : scenario.traffic) {
    traffic.start = is_running(traffic, peak) ? RunTime{} : RunTime{scenario.duration};
    traffic.stop = kNever;
  }
  for (Endpoint& endpoint : scenario.endpoints) {
    if (std::ranges::count(request.plan.hosts, endpoint.host) == 0) endpoint.host.clear();
  }
  return scenario;
}

}  // namespace

Rehearsal::Rehearsal(const Cluster& cluster, const Credentials& credentials, AskRehearsal request)
    : request_(std::move(request)),
      settings_(mesh_settings(cluster, request_.plan, position_of(credentials.name(), request_.plan))),
      affinity_(request_.plan.cores),
      cores_(allowed_cores()),
      inboxes_(settings_.hosts.size()) {
  MeshEvents& events = *this;
  mesh_.emplace(credentials, settings_, events);
}

// The engine's threads use the mesh, and the mesh's use the engine, so both stop before either goes.
Rehearsal::~Rehearsal() {
  if (engine_) guarded([this] { engine_->finish(); });
  mesh_.reset();
}

void Rehearsal::message(HostId from, std::string_view message) {
  const std::lock_guard lock(mutex_);
  inboxes_[index_of(from)].emplace_back(message);
  heard_.notify_all();
}

void Rehearsal::check_peers() const {
  if (mesh_->lost() != 0 || mesh_->was_paused()) throw KnockOn("a host was lost");
}

// Returns every host's.
template <typename Message>
std::vector<Message> Rehearsal::exchange(const Message& own) {
  message(settings_.self, encode_peer_message(own));
  mesh_->broadcast(encode_peer_message(own));
  std::vector<Message> all;
  std::unique_lock lock(mutex_);
  for (std::deque<std::string>& inbox : inboxes_) {
    while (!heard_.wait_for(lock, std::chrono::milliseconds{100}, [&] { return !inbox.empty(); }))
      check_peers();
    all.push_back(std::get<Message>(decode_peer_message(inbox.front())));
    inbox.pop_front();
  }
  return all;
}

void Rehearsal::start() {
  constexpr Nanos kConnectWithin = std::chrono::seconds{5}, kLead = std::chrono::milliseconds{50};
  mesh_->connect(after(kConnectWithin));
  layout_.emplace(request_.plan, scenario_to_rehearse(request_), settings_.self, !mesh_->is_one_machine(),
                  [this](HostPower own) { return exchange(own); });
  engine_.emplace(EngineSetup{.network = layout_->network,
                              .demand = layout_->demand,
                              .placement = layout_->placement,
                              .host = settings_.self,
                              .threads = layout_->threads,
                              .clock = request_.plan.offline ? nullptr : &mesh_->clock(),
                              .recorder = recorder_,
                              .fence = fence_});
  affinity_.move_housekeeping(layout_->threads.other_cores);
  const std::vector<AgreedStart> starts = exchange(AgreedStart{mesh_->shared_time() + kLead});
  mesh_->set_zero(std::ranges::max(starts, {}, &AgreedStart::zero).zero);
  cpu_before_ = meter_.read({}).cpu;
  worked_before_ = working_time(cores_);
  stolen_before_ = stolen_time(cores_);
  engine_->start(nullptr, mesh_->frame_tasks());
  if (starts.size() > 1) mesh_->start(engine_->peer_port());
}

Rehearsed Rehearsal::report() {
  failures_.check();
  check_peers();
  const Usage usage = meter_.read({});
  const Nanos cpu = usage.cpu - cpu_before_;
  Effort effort = engine_->take_effort();
  effort.stolen = stolen_time(cores_) - stolen_before_;
  return {.effort = effort,
          .machine = machine_id(),
          .cores = cores_,
          .cpu = cpu,
          .others_cpu = std::max(working_time(cores_) - worked_before_ - cpu, Nanos{0}),
          .stolen = effort.stolen,
          .peak_rss_bytes = usage.peak_rss_bytes,
          .workers = layout_->threads.workers,
          .is_light = is_light(layout_->demand)};
}

}  // namespace skein
