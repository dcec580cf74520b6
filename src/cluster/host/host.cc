#include "cluster/host/host.hh"

#include <fmt/format.h>
#include <malloc.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "base/files.hh"
#include "base/spare_pages.hh"
#include "base/thread_failures.hh"
#include "cluster/host/result_requests.hh"
#include "cluster/run/outside_mirror.hh"
#include "cluster/transport/lookout.hh"
#include "cluster/transport/relay.hh"

namespace skein {
namespace {

// Hosts that start together find each other within this time.
constexpr std::chrono::seconds kWaitForPeers{3};
// The next run of a sweep comes well within this time.
constexpr std::chrono::seconds kKeepMemory{30};

std::string describe_stall() {
  return fmt::format("its disk has not answered for {} s", DiskWatch::kPatience.count());
}

// A host's key lies on that host, where every application can read it. Hosts measure each other, and
// `cluster up --here` may have no other key.
bool is_open_to_hosts(const ControlMessage& request) {
  const auto* const repair = std::get_if<AskRepair>(&request);
  return std::holds_alternative<AskEcho>(request) ||
         (repair != nullptr && repair->is_alone && !repair->is_handed_over);
}

}  // namespace

Host::Host(HostOptions options)
    : cluster_(std::move(options.cluster)),
      spec_(cluster_[cluster_.find(options.name)]),
      is_by_cluster_up_(options.is_by_cluster_up),
      users_file_(users_file(cluster_)),
      process_(read_file("/proc/sys/kernel/random/uuid")),
      credentials_(cluster_.credentials, spec_.name),
      claim_(claim_data_folder(spec_.data)),
      store_(options.shared_store.empty() ? spec_.data / "store" : options.shared_store),
      replicator_(options.shared_store.empty()
                      ? std::make_unique<Replicator>(store_, cluster_, credentials_, options.arrival)
                      : nullptr),
      archive_(store_, {.replicator = replicator_.get()}),
      context_{cluster_, credentials_, archive_},
      disk_watch_(
          store_.folder(), [this] { return callers_ > 0; },
          [this](bool is_stalled) { hear_of_disk(is_stalled); }),
      listener_(
          credentials_, spec_, [this](Caller& caller) { serve(caller); },
          options.socket ? std::move(*options.socket) : FileDescriptor{}) {
  store_.set_sound_files(std::move(options.sound_files));
  spare_pages().start_keeping();
}

Host::~Host() {
  const std::lock_guard lock(mutex_);
  shutting_down_ = true;
  if (run_ != nullptr) run_->abandon();
  changed_.notify_all();
}

std::vector<std::string> Host::restore() {
  if (replicator_)
    replicator_->outsiders().note_file(
        archive_.next_order(std::chrono::system_clock::now().time_since_epoch()));
  for (const std::string& unsaved : rescue_output()) spdlog::warn("{}", unsaved);
  std::vector<std::string> trouble = trouble_in(repair(true, true));
  const Deadline deadline = after(kWaitForPeers);
  while (!trouble.empty() && std::chrono::steady_clock::now() < deadline && !shutting_down_) {
    std::this_thread::sleep_for(std::chrono::milliseconds{50});
    trouble = trouble_in(repair(false, true));
  }
  upkeep_.note_round(system_scheduler().now(), StoreCheck::kDone);
  const std::lock_guard lock(mutex_);
  restored_ = true;
  changed_.notify_all();
  return trouble;
}

bool Host::maintain() {
  if (is_idle()) replicator_->read_unread();
  if (upkeep_.is_due(system_scheduler().now(), !reserved_run().empty(), replicator_->check())) do_round();
  return is_idle() && replicator_->check() == StoreCheck::kReading;
}

void Host::do_round() {
  try {
    if (spare_pages().free_older(SparePages::Clock::now() - kKeepMemory)) ::malloc_trim(0);
    rescue_output();
    if (repair(false, false).met_run) return;
  } catch (const std::exception& error) {
    spdlog::warn("the store's upkeep failed, and will be tried again: {}", cause_of(error));
  }
  upkeep_.note_round(system_scheduler().now(), replicator_->check());
}

std::optional<HostOptions> Host::successor() {
  const std::lock_guard lock(mutex_);
  if (!next_cluster_ || !reserved_for_.empty() || is_rehearsing_ || restart_put_off_ > 0) return std::nullopt;
  // The client of a run that has yet to start may be waiting for this very restart.
  for (const Hold& hold : holds_) {
    if (hold.run.empty() || replicator_->attendance().has_attended(hold.run)) return std::nullopt;
  }
  is_restarting_ = true;
  const HostSpec& next = (*next_cluster_)[next_cluster_->find(spec_.name)];
  const bool stays = next.is_at(spec_) && next.listen == spec_.listen;
  return HostOptions{.cluster = *next_cluster_,
                     .name = spec_.name,
                     .is_by_cluster_up = is_by_cluster_up_,
                     .arrival = replicator_->attendance().arrival(),
                     .sound_files = store_.sound_files(),
                     .socket = stays ? std::make_shared<FileDescriptor>(listener_.keep_socket()) : nullptr};
}

std::shared_ptr<void> Host::put_off_restart() {
  const std::lock_guard lock(mutex_);
  if (is_restarting_) return nullptr;
  ++restart_put_off_;
  return {this, [this](void* /*self*/) {
            const std::lock_guard again(mutex_);
            --restart_put_off_;
          }};
}

// An offer reads all of the files, even if no host has room, so offers take only a small share of the time.
std::vector<std::string> Host::rescue_output() {
  constexpr int kRestPerOffer = 20;
  const auto began = std::chrono::steady_clock::now();
  if (began < next_offer_) return rescue_app_folders(store_, nullptr, &archive_.log_ends());
  std::vector<std::string> troubles = rescue_app_folders(store_, replicator_.get(), &archive_.log_ends());
  if (!troubles.empty()) next_offer_ = after(kRestPerOffer * (std::chrono::steady_clock::now() - began));
  return troubles;
}

RepairReport Host::repair(bool is_asked, bool at_once) {
  if (!replicator_) return {};
  RepairReport report = archive_.maintain(is_asked, at_once);
  if (report.damaged + report.restored + report.spread > 0) {
    spdlog::info("store: {} damaged, {} restored, {} copied to peers", report.damaged, report.restored,
                 report.spread);
  }
  return report;
}

std::vector<std::string> Host::trouble_in(RepairReport report) {
  if (report.complete) return {};
  if (!report.unreachable.empty()) {
    report.problems.push_back(fmt::format("cannot reach {}, so some copies may be missing here",
                                          fmt::join(report.unreachable, ", ")));
  }
  return report.problems;
}

void Host::finish_run() {
  std::unique_lock lock(mutex_);
  stop_wanted_ = true;
  if (run_ != nullptr) run_->stop();
  changed_.wait(lock, [&] { return reserved_for_.empty(); });
}

// Hosts that share one store can only wait for it together. A cluster's host goes on with its run for as long
// as it can, and its mirrors keep its records.
void Host::hear_of_disk(bool is_stalled) {
  const bool is_news = is_stalled && !store_.is_stalled();
  store_.set_stalled(is_stalled);
  if (replicator_) {
    const std::shared_lock lock(mutex_);
    is_unfit_ = run_ == nullptr ? is_stalled : run_->hear_of_disk(is_stalled, describe_stall());
  }
  // The log may be on that disk too.
  if (is_news)
    std::thread([name = spec_.name] { spdlog::error("host {}: {}", name, describe_stall()); }).detach();
}

void Host::answer(ControlChannel& client, const AskSetup& /*request*/) {
  std::shared_lock lock(mutex_);
  std::vector<HostSpec> hosts = (next_cluster_ ? *next_cluster_ : cluster_).hosts;
  lock.unlock();
  client.send(Setup{std::move(hosts), users_file_, spec_.data, is_by_cluster_up_, process_});
}

void Host::serve(Caller& caller) {
  ++callers_;
  const std::shared_ptr<void> gone(nullptr, [this](void* /*nothing*/) { --callers_; });
  switch (caller.greeting().service) {
    case Service::kControl: {
      std::shared_ptr<void> stay = put_off_restart();
      if (!stay) return;  // The caller dials again.
      const std::vector<Heed> heeds = post_lookouts(credentials_, cluster_, caller.greeting().silent);
      ControlChannel client(caller.accept());
      return serve_client(client, std::move(stay));
    }
    case Service::kStore:
    case Service::kMirror:
      if (store_.is_stalled()) return caller.refuse(describe_stall());
      if (!replicator_) return caller.refuse("this host keeps no copies");
      return caller.greeting().service == Service::kStore ? replicator_->serve(caller)
                                                          : keep_mirror(caller, archive_, shutting_down_);
    case Service::kMesh: {
      if (!caller.greeting().onward.empty()) return relay_call(caller, cluster_);
      const std::shared_lock lock(mutex_);
      if (run_ != nullptr && run_->id() == caller.greeting().run) return run_->adopt(caller);
      if (rehearsal_ != nullptr && rehearsal_->id() == caller.greeting().run)
        return rehearsal_->adopt(caller);
      return caller.refuse("this host is not in that run");
    }
  }
}

void Host::serve_client(ControlChannel& client, std::shared_ptr<void> stay) {
  const auto dispatch = [&](const auto& request) {
    if constexpr (requires { answer(client, request); }) {
      answer(client, request);
    } else {
      throw WireError("a message is not a request");
    }
  };
  try {
    // A restart waits for the answer to a call's first request, unless that is slow to come or is a lasting
    // one.
    for (std::optional<ControlMessage> first = client.try_receive(kHostSilence);; first.reset()) {
      if (!first) stay.reset();
      const ControlMessage request = first ? std::move(*first) : client.receive(kNoHurry);
      if (std::holds_alternative<Hold>(request) || std::holds_alternative<AskExec>(request)) stay.reset();
      try {
        if (client.peer() != kClientName && !is_open_to_hosts(request))
          throw std::runtime_error(
              fmt::format("this is the key of host {}; commands need client.pem", client.peer()));
        if (is_unfit_ && !std::holds_alternative<AskShutDown>(request))
          throw Unfit(fmt::format("host {}: {}", spec_.name, describe_stall()));
        is_about_results(request) ? answer_from_archive(client, request) : std::visit(dispatch, request);
      } catch (const std::exception& error) {
        client.send(failure_of(error));
      }
    }
  } catch (const WireError& error) {
    spdlog::debug("a client has gone: {}", error.what());
  }
}

std::string Host::reserved_run() const {
  const std::shared_lock lock(mutex_);
  return reserved_for_;
}

bool Host::is_idle() const {
  const std::shared_lock lock(mutex_);
  return reserved_for_.empty() && !is_rehearsing_;
}

void Host::require_restored() {
  if (const std::shared_lock lock(mutex_); is_catching_up())
    throw CatchingUp(fmt::format("{} is repairing its store", spec_.name));
  wait_until_restored();
}

void Host::wait_until_restored() {
  std::shared_lock lock(mutex_);
  changed_.wait(lock, [&] { return restored_ || shutting_down_; });
  if (!restored_) throw std::runtime_error("it is shutting down");
}

}  // namespace skein
