#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "base/spare_pages.hh"
#include "cluster/run/local_work.hh"
#include "model/scenario/read_slack.hh"
#include "model/traffic/least_sample.hh"
#include "results/merge/describe.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kConnectWithin = 15s;

// The cores that the emulator leaves, or all of them if it leaves none.
Cores application_cores(const Cores& all, Cores emulator, const ThreadPlan& threads) {
  for (const Cores* more : {&threads.own_cores, &threads.kept_cores})
    emulator.insert(emulator.end(), more->begin(), more->end());
  std::ranges::sort(emulator);
  Cores rest;
  std::set_difference(all.begin(), all.end(), emulator.begin(), emulator.end(), std::back_inserter(rest));
  return rest.empty() ? all : rest;
}

}  // namespace

HostId position_of(const std::string& name, const RunPlan& plan) {
  const auto found = std::find(plan.hosts.begin(), plan.hosts.end(), name);
  if (found == plan.hosts.end() || plan.hosts.size() > kMaxHosts)
    throw InputError("the run's list of hosts is unfit");
  return static_cast<HostId>(found - plan.hosts.begin());
}

MeshSettings mesh_settings(const Cluster& cluster, const RunPlan& plan, HostId self) {
  MeshSettings settings{
      .run = plan.run, .self = self, .offline = plan.offline, .timeout = {plan.host_timeout}};
  for (const std::string& name : plan.hosts) settings.hosts.push_back(cluster[cluster.find(name)]);
  return settings;
}

LocalWork::LocalWork(const HostContext& host, const RunPlan& plan)
    : host_(host),
      plan_(plan),
      self_(position_of(host.credentials.name(), plan_)),
      meter_(plan_.elapsed),
      affinity_(plan_.cores),
      peers_(host.credentials, mesh_settings(host.cluster, plan_, self_), host.archive),
      part_(plan_, self_, host.archive, peers_) {}

// The shard's threads use the mesh, and the mesh's use the engine, so both stop before either goes.
LocalWork::~LocalWork() {
  control_.reset();
  if (sky_) sky_->answers().open();
  grace_.reset();
  if (apps_ending_.valid()) apps_ending_.wait();
  if (entry_closing_.valid()) entry_closing_.wait();
  if (shard_) guarded([this] { shard_->finish(); });
  peers_.disconnect();
  sky_.reset();
  shard_.reset();
  layout_.reset();
  spare_pages().free_older(meter_.asked());  // What this run had no use for.
}

// Connecting comes first, so that the others hear at once if this host fails to build its shard.
RunRules LocalWork::prepare(const std::function<bool()>& is_to_stop) {
  try {
    peers_.mesh().connect(after(kConnectWithin));
  } catch (const WireError& error) {
    throw KnockOn(error.what());
  }
  build();
  stand_by_to_stop_applications();
  if (layout_->placement.front && !plan_.offline) gain_lead(is_to_stop);
  failures_.check();
  save_scenario();
  const Scenario& scenario = layout_->network.scenario();
  std::set<std::string> ending_apps;
  for (const App& app : scenario.apps) {
    if (app.ends_run) ending_apps.insert(app.name);
  }
  return {.hosts = plan_.hosts,
          .self = self_,
          .duration = layout_->end.time_since_epoch(),
          .offline = plan_.offline,
          .stop_on_host_loss = scenario.stop_on_host_loss,
          .is_replay = plan_.replay && !plan_.replay->run.empty() && !starts_controller(plan_, scenario),
          .timeout = {plan_.host_timeout},
          .ending_apps = std::move(ending_apps),
          .start_period = scenario.handover.wall_clock ? scenario.handover.slot : 1ns,
          .start_offset = scenario.handover.wall_clock.value_or(0ns) - scenario.handover.phase};
}

void LocalWork::build() {
  layout_.emplace(plan_, self_, !peers_.mesh().is_one_machine(), [&](HostPower own) {
    if (own.worker_speed > 0)
      spdlog::info("run {}: {} workers, each at {:.0f} M {}/s", plan_.run, own.workers,
                   own.worker_speed / 1e6, plan_.forms.empty() ? "steps" : "hops");
    return peers_.exchange_powers(own);
  });
  if (!plan_.offline || (plan_.replay && plan_.replay->packets > 0))
    check_slack_with_real_packets(layout_->network.scenario().background);
  header_ = describe_network(layout_->network);
  header_.run = plan_.run;
  // A late run may advise a sample, which must be one that the flows allow too.
  if (!plan_.offline && header_.least_sample < 1)
    header_.least_sample = least_sample(layout_->network, layout_->demand).rounded();
  header_.offline = plan_.offline;
  if (plan_.offline) header_.apps.clear();
  if (const Scenario& scenario = layout_->network.scenario();
      starts_controller(plan_, scenario) && !scenario.control.command.empty())
    header_.apps.push_back({std::string{kControllerName}, AppPlace::kOnFirstHost});
  if (plan_.replay) {
    header_.replay_of = plan_.replay->run;
    header_.replay_stop = plan_.replay->stop;
  }
  header_.hosts = plan_.hosts;
  header_.host_timeout = plan_.host_timeout;
  header_.host_of_satellite = layout_->placement.host_of_satellite;
  header_.host_of_endpoint = layout_->placement.host_of_endpoint;

  const Cores app_cores = application_cores(affinity_.original(), plan_.emulator_cores, layout_->threads);
  if (!plan_.offline && app_cores == affinity_.original()) crowding_.emplace();
  shard_.emplace(ShardSetup{
      .plan = plan_,
      .layout = *layout_,
      .host = self_,
      .clock = peers_.mesh().clock(),
      .recorder = part_.writer(),
      .app_cores = app_cores,
      .apps_folder = part_.app_folder(),
      .request_change = [this](ChangeRequest request) { return peers_.request_change(std::move(request)); },
      .tenure = [&mesh = peers_.mesh()] { return mesh.tenure(); }});
  sky_.emplace(plan_, *layout_, self_, peers_.mesh().clock(), shard_->engine(), part_);
  affinity_.move_housekeeping(layout_->threads.other_cores);
  start_control(app_cores);
}

// RunLife refuses to start once a host is lost.
void LocalWork::gain_lead(const std::function<bool()>& is_to_stop) {
  Mesh& mesh = peers_.mesh();
  Engine& engine = shard_->engine();
  engine.run_ahead(mesh.frame_tasks());
  if (plan_.hosts.size() > 1) mesh.start(engine.peer_port());
  while (!engine.is_ahead() && mesh.lost() == 0 && !mesh.was_paused() && !is_to_stop()) {
    failures_.check();
    std::this_thread::sleep_for(1ms);
  }
}

// Every host keeps it, so that either side of a partition can make a result.
void LocalWork::save_scenario() {
  const ObjectKey key{plan_.run, kScenarioObject};
  const ObjectKey start{plan_.run, start_name({plan_.order, static_cast<uint32_t>(plan_.hosts.size())})};
  SaveReport report;
  try {
    host_.archive.store().put(key, plan_.bundle);
    host_.archive.store().put(start, plan_.places);
    if (self_ != HostId{0}) return;
    report = host_.archive.save({key, start});
  } catch (const std::system_error& error) {
    report.problems.emplace_back(error.what());
  }
  if (report.saved) return;
  throw NotSaved(fmt::format("the scenario could not be saved, so the run was not started: {}",
                             fmt::join(report.problems, "; ")));
}

AgreedStart LocalWork::start_after(Nanos lead) const {
  const Nanos unix_time = std::chrono::system_clock::now().time_since_epoch();
  return {peers_.mesh().shared_time() + lead, (unix_time + lead).count()};
}

void LocalWork::begin(const AgreedStart& start) {
  Mesh& mesh = peers_.mesh();
  mesh.set_zero(start.zero);
  meter_.mark_start(start.zero - mesh.shared_time());
  header_.start_unix_ns = start.unix_ns;
  part_.open(header_, host_.cluster, host_.credentials);
  if (header_.background.has_slack() && header_.background.cuts.empty())
    part_.append_durably(AppliedChange{EpochId{0}, table_text_of({RunTime{}, header_.host_of_satellite})});
  if (layout_->end < RunTime{header_.duration}) record(Stop{Stop::Reason::kAsked, layout_->end});
  record_usage();
  const bool has_peers = plan_.hosts.size() > 1;
  shard_->start(start.unix_ns, mesh.frame_tasks());
  if (has_peers) mesh.start(shard_->engine().peer_port());
}

}  // namespace skein
