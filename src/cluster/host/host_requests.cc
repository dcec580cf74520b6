#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/cgroup.hh"
#include "cluster/archive/app_folder.hh"
#include "cluster/host/exec_session.hh"
#include "cluster/host/host.hh"
#include "cluster/host/result_requests.hh"
#include "cluster/protocol/received_plan.hh"
#include "cluster/store/layout.hh"
#include "cluster/store/tls_network.hh"
#include "model/scenario/devices.hh"

namespace skein {
namespace {

constexpr std::chrono::seconds kEndsWithin{60};

// Sets a value that `mutex` guards, and clears it on leaving the scope.
template <typename T>
class Posted {
 public:
  Posted(std::unique_lock<std::shared_mutex> lock, std::condition_variable_any& changed, T& place, T value)
      : mutex_(*lock.mutex()), changed_(changed), place_(place) {
    place_ = std::move(value);
  }
  Posted(const Posted&) = delete;
  ~Posted() {
    const std::lock_guard lock(mutex_);
    place_ = {};
    changed_.notify_all();
  }

 private:
  std::shared_mutex& mutex_;
  std::condition_variable_any& changed_;
  T& place_;
};

EndpointId find_endpoint(const Scenario& scenario, const std::string& name) {
  std::vector<std::string> names;
  for (const Endpoint& endpoint : scenario.endpoints) {
    if (endpoint.link.first) break;
    if (endpoint.own_name() == name) return static_cast<EndpointId>(names.size());
    names.push_back(endpoint.own_name());
  }
  for (const auto& [device, place] : devices_by_name(scenario)) {
    if (device == name) return EndpointId{place.endpoint};
    names.push_back(device);
  }
  throw InputError(
      fmt::format("the scenario has no endpoint \"{}\"; it has: {}", name, fmt::join(names, ", ")));
}

}  // namespace

void Host::answer(ControlChannel& client, const Reserve& request) {
  require_restored();
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, kEndsWithin, [&] { return !is_rehearsing_; });
  // One side of a partition may finish a little after the other, whose client then asks for the next run.
  if (!reserved_for_.empty() && (last_snapshot_ || (run_ != nullptr && run_->is_ending()))) {
    changed_.wait_for(lock, kEndsWithin, [&, last = reserved_for_] { return reserved_for_ != last; });
  }
  if (!reserved_for_.empty()) {
    throw std::runtime_error(fmt::format(
        "the cluster is busy with run {}; wait for it, or end it with `skein stop`", reserved_for_));
  }
  if (is_rehearsing_) throw std::runtime_error("the cluster is busy with a rehearsal");
  if (shutting_down_ || std::ranges::any_of(holds_, &Hold::bars_runs))
    throw std::runtime_error("the cluster is being brought down");
  if (next_cluster_)
    throw CatchingUp(fmt::format("{} is about to restart with a new cluster file", spec_.name));
  if (request.run.empty()) throw InputError("a run needs an id");
  last_snapshot_.reset();
  const Posted reservation(std::move(lock), changed_, reserved_for_, request.run);
  const Archive::Presence presence(archive_, request.run);
  client.send(HostReserved{archive_.next_order(std::chrono::system_clock::now().time_since_epoch()),
                           usable_cores(), usable_memory_bytes(), machine_id()});
  ReceivedPlan received(client, spec_.data);
  take_part(client, std::move(received.plan));
}

void Host::answer(ControlChannel& client, const AskRehearsal& request) {
  if (request.longest < Nanos{0} || request.longest > 2 * kLongestCheckup)
    throw InputError("the rehearsal's length is unfit");
  {
    std::unique_lock lock(mutex_);
    if (is_rehearsing_ || !reserved_for_.empty()) throw std::runtime_error("the cluster is busy");
    const Posted stage(std::move(lock), changed_, is_rehearsing_, true);
    Rehearsal rehearsal(cluster_, credentials_, request);
    const Posted<Rehearsal*> posted(std::unique_lock{mutex_}, changed_, rehearsal_, &rehearsal);
    rehearsal.start();
    client.send(Done{});
    while (std::holds_alternative<AskEffort>(client.receive(request.longest + Hold::kLapsesAfter)))
      client.send(rehearsal.report());
  }
  client.send(Done{});
}

void Host::take_part(ControlChannel& client, RunPlan plan) {
  HostRun run(context_, std::move(plan));
  {
    const Posted<HostRun*> posted(std::unique_lock{mutex_}, changed_, run_, &run);
    if (stop_wanted_) run.stop();
    if (shutting_down_) run.abandon();
    run.prepare();
    spdlog::info("run {} has started", run.id());
    try {
      client.send(Done{}, std::chrono::milliseconds{100});
    } catch (const WireError&) {
      spdlog::info("run {} goes on without its client", run.id());
    }
    run.carry_out();
    RunSnapshot last = run.snapshot();
    Live live = run.live().read({});
    live.is_last = true;
    const Status status = last.status({});
    const std::lock_guard lock(mutex_);
    last_words_.keep(status);
    last_snapshot_ = std::move(last);
    last_live_.emplace(Scene{run.header()}, std::move(live));
  }
  run.put_away();
  spdlog::info("run {} has ended", run.id());
}

void Host::answer(ControlChannel& client, const AskStatus& request) {
  std::shared_lock lock(mutex_);
  RunSnapshot snapshot{Status::State::kStarting, reserved_for_};
  if (last_snapshot_) {
    snapshot = *last_snapshot_;
  } else if (run_ != nullptr) {
    snapshot = run_->snapshot();
  }
  if (reserved_for_.empty()) {
    snapshot.state = Status::State::kIdle;
    snapshot.run.clear();
  }
  std::vector<std::string> awaited;
  for (const Hold& hold : holds_) {
    if (!hold.run.empty()) awaited.push_back(hold.run);
  }
  lock.unlock();
  Status status = snapshot.status(request);
  status.awaited = std::move(awaited);
  lock.lock();
  last_words_.add_to(status, request.run);
  status.is_catching_up = is_catching_up() || (next_cluster_ && reserved_for_.empty());
  status.hosts_in_file = static_cast<uint32_t>(cluster_.hosts.size());
  status.wants_a_gap = replicator_ && reserved_for_.empty() && upkeep_.wants_a_gap(system_scheduler().now());
  lock.unlock();
  if (!request.run.empty() && status.word_on != request.run && status.run != request.run && replicator_) {
    if (std::optional<Progress> word = stored_words_.on(request.run)) {
      status.word_on = request.run;
      status.word = std::move(*word);
    }
  }
  client.send(status);
}

HostRun& Host::started_run() {
  if (run_ == nullptr || !run_->has_started()) throw std::runtime_error("no scenario is running");
  return *run_;
}

void Host::answer(ControlChannel& client, const AskStop& request) {
  std::shared_lock lock(mutex_);
  if (run_ != nullptr && run_->id() == request.run) run_->stop();
  lock.unlock();
  client.send(Done{});
}

void Host::answer(ControlChannel& client, const AskChange& request) {
  std::shared_lock lock(mutex_);
  HostRun& run = started_run();
  if (run.id() != request.run) throw std::runtime_error("the run has ended");
  if (!run.header().replay_of.empty()) throw std::runtime_error("that is a replay, which takes no events");
  const int64_t start_unix_ns = run.header().start_unix_ns;
  std::future<ChangeOutcome> answer = run.request_change({"skein event", request.keys});
  lock.unlock();
  const ChangeOutcome outcome = wait_for_outcome(answer);
  if (outcome.kind == ChangeOutcome::Kind::kInvalid) throw InputError(outcome.problem);
  if (outcome.kind != ChangeOutcome::Kind::kMade) throw std::runtime_error(outcome.problem);
  client.send(ChangeMade{outcome.from, start_unix_ns + to_ns(outcome.from)});
}

void Host::answer(ControlChannel& client, const AskExec& request) {
  std::shared_lock lock(mutex_);
  const auto asked_run = [&]() -> HostRun& {
    if (run_ != nullptr && run_->id() == request.run) return started_run();
    throw std::runtime_error(
        fmt::format("run {} has ended, or has lost the host of {}", request.run, request.endpoint));
  };
  // Hosts agree on the start ahead of time, and no packet crosses until then.
  while (asked_run().shard().now() < RunTime{}) {
    lock.unlock();
    std::this_thread::sleep_for(std::chrono::milliseconds{5});
    lock.lock();
  }
  HostRun& run = asked_run();
  const EndpointId endpoint = find_endpoint(run.layout().network.scenario(), request.endpoint);
  const HostId home = run.layout().placement.host_of_endpoint[index_of(endpoint)];
  if (home != run.self()) return client.send(Elsewhere{run.host_name(home)});
  ExecSession session(run.shard(), endpoint, request);
  lock.unlock();
  session.serve(client);
}

void Host::answer(ControlChannel& client, const AskRepair& request) {
  wait_until_restored();
  if (!replicator_) return client.send(Done{});
  if (request.checks) {
    const WorkWatch watch([&](const WorkDone& done) { client.send(done); });
    replicator_->check_everything([this] { return !is_idle(); },
                                  [&](uint8_t percent) {
                                    if (shutting_down_) throw std::runtime_error("it is shutting down");
                                    WorkWatch::report({.percent = percent});
                                  });
  }
  const bool is_in_run = !reserved_run().empty();
  std::vector<std::string> unsaved;
  if (!is_in_run) unsaved = rescue_app_folders(store_, replicator_.get(), &archive_.log_ends());
  if (request.is_handed_over) replicator_->end_arrival();
  RepairReport report = is_in_run ? RepairReport{.met_run = true} : repair(true, true);
  if (report.met_run && request.checks) report = replicator_->repair(true, /*goes_on_in_run=*/true);
  if (request.is_alone) report.unreachable.clear();
  std::vector<std::string> trouble = trouble_in(std::move(report));
  // They may be what takes the room.
  if (!trouble.empty()) trouble.insert(trouble.end(), unsaved.begin(), unsaved.end());
  client.send(Done{std::move(trouble)});
}

void Host::answer(ControlChannel& client, const AskRestart& request) {
  Cluster next = load_cluster(cluster_.file);
  if (!replicator_ || !std::ranges::equal(next.hosts, request.hosts, &HostSpec::is_at))
    throw std::runtime_error(fmt::format("its own file, {}, has other hosts", cluster_.file.string()));
  next.hosts[index_of(next.find(spec_.name))].data = spec_.data;
  try_to_listen_as(next[next.find(spec_.name)]);
  const auto is_new = [&](const HostSpec& host) {
    return std::ranges::none_of(cluster_.hosts, [&](const HostSpec& known) { return known.is_at(host); });
  };
  if (std::ranges::any_of(next.hosts, is_new)) replicator_->attendance().mark_outdated();
  std::unique_lock lock(mutex_);
  next_cluster_ = std::move(next);
  lock.unlock();
  client.send(Done{});
}

void Host::answer(ControlChannel& client, const AskTakeOver& request) {
  wait_until_restored();
  Cluster both{cluster_.file, cluster_.credentials, request.staying};
  both.hosts.insert(both.hosts.end(), request.leaving.begin(), request.leaving.end());
  std::set<HostId> lapsed;
  for (size_t host = request.staying.size(); host < both.hosts.size(); ++host) {
    if (std::ranges::any_of(request.lapsed,
                            [&](const HostSpec& each) { return each.is_at(both.hosts[host]); }))
      lapsed.insert(static_cast<HostId>(host));
  }
  const Arrival arrival = replicator_ ? replicator_->attendance().arrival() : Arrival{};
  client.send(Done{Replicator(store_, std::move(both), credentials_, arrival)
                       .take_over(request.staying.size(), request.with_removals, std::move(lapsed))});
}

void Host::answer(ControlChannel& client, const HandedOver& request) {
  Roll heirs;
  for (const HostSpec& host : request.heirs) heirs.insert(roll_entry(host));
  store_.note_kin(Kin::kHeirs, heirs);
  client.send(Done{});
}

void Host::answer(ControlChannel& client, const AskPassOn& request) {
  wait_until_restored();
  if (!reserved_run().empty()) throw std::runtime_error("it is in a run");
  // It comes first, since a host that stays may have its name.
  Cluster both{cluster_.file, cluster_.credentials, {spec_}};
  both.hosts.insert(both.hosts.end(), request.staying.begin(), request.staying.end());
  client.send(Done{Replicator(store_, std::move(both), credentials_).pass_on_unsealed()});
}

void Host::answer(ControlChannel& client, const AskShutDown& /*request*/) {
  {
    const std::shared_lock lock(mutex_);
    if (run_ != nullptr && !is_unfit_) throw std::runtime_error(fmt::format("it is in run {}", run_->id()));
    // The `cluster down` of another version cannot ask who is awaited. That of this one bars runs, and has.
    const bool may_stop = is_unfit_ || std::ranges::any_of(holds_, &Hold::bars_runs);
    for (const Hold& hold : holds_) {
      if (!hold.run.empty() && !may_stop)
        throw std::runtime_error(fmt::format("the client of run {} has yet to get its files", hold.run));
    }
  }
  client.send(Done{});
  shutting_down_ = true;
}

void Host::answer(ControlChannel& client, const Hold& request) {
  std::unique_lock lock(mutex_);
  const auto hold = holds_.insert(holds_.end(), request);
  lock.unlock();
  const std::shared_ptr<void> release(nullptr, [&](void* /*nothing*/) {
    const std::lock_guard again(mutex_);
    holds_.erase(hold);
  });
  do {
    client.send(Done{});
  } while (client.try_receive(Hold::kLapsesAfter));
}

void Host::answer_from_archive(ControlChannel& client, const ControlMessage& request) {
  require_restored();
  const WorkWatch watch([&](const WorkDone& done) {
    try {
      client.send(done);
    } catch (const WireError&) {
      // The result is worth finishing though the client has gone.
    }
  });
  answer_about_results(archive_, request, [&](const ControlMessage& answer) { client.send(answer); });
}

void Host::answer(ControlChannel& client, const AskHoldings& request) {
  std::vector<ObjectKey> unsaved = store_.unsaved_files();
  // A disk that has turned read-only keeps even an empty folder.
  std::erase_if(unsaved, [&](const ObjectKey& key) {
    const std::string holder = key.run + '.' + key.name.substr(kAppFilesPrefix.size());
    std::error_code unknown;
    return std::filesystem::is_empty(store_.folder() / kUnsavedFolder / holder / "apps", unknown);
  });
  Holdings held{store_.list(request.run), std::move(unsaved)};
  for (std::string_view run; const ObjectInfo& object : held.objects) {
    if (std::exchange(run, object.key.run) != object.key.run && store_.has_unfinished(object.key.run))
      held.unsealed.push_back(object.key.run);
  }
  client.send(held);
}

}  // namespace skein
