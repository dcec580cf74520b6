#include "cluster/run/run.hh"

#include "apps/image/unpacking_stop.hh"
#include "cluster/clock/shared_clock.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kStep = 10ms;
// The interval between steps while the run is starting or ending.
constexpr Nanos kQuickStep = 5ms;
constexpr Nanos kHeldUpAfter = 5s;
// Hosts probe a disk that they share at different times, so each finds it stalled, and sound again, at its
// own.
constexpr Nanos kNewsOfDisks = 3s;

}  // namespace

HostRun::~HostRun() { work_.part().stop_following_output(); }

void HostRun::prepare() {
  const UnpackingStop unpacking{[this] { return stop_wanted_ || abandoned_; }};
  if (self() == HostId{0})
    start_watch_.emplace(store_, id(), replicator_ != nullptr && plan_.hosts.size() > 1);
  RunRules rules = work_.prepare([this] { return stop_wanted_ || abandoned_; });
  rules.before_start = [this] { start_watch_->allow_start(); };
  enrolment_.emplace(store_, id(), self(), replicator_ != nullptr ? replicator_->disks() : Roll{});
  {
    const std::lock_guard lock(mutex_);
    hosts_ = life_.emplace(std::move(rules), work_, work_.peers()).hosts();
  }
  for (step(0ms); !has_started();) step(kQuickStep);
  enrolment_->begin();
  if (start_watch_) start_watch_->note_start();
}

void HostRun::carry_out() {
  while (!life_->is_over()) step(is_ending() ? kQuickStep : kStep);
}

void HostRun::put_away() {
  work_.part().stop_following_output();
  {
    const std::lock_guard lock(parting_);
    has_parted_ = true;
  }
  work_.peers().disconnect();
  work_.peers().save_mirrors();
}

void HostRun::step(Nanos longest_wait) {
  life_->hear(work_.peers().wait_for_news(longest_wait));
  if (stop_wanted_.exchange(false)) life_->ask_to_stop();
  if (abandoned_) life_->abandon();
  life_->step(own_time());
  stepped_at_ = own_time();
  if (life_->state() < RunState::kStopping) stopping_since_ = stepped_at_.load();
  const HostSet in_reach = first_hosts(plan_.hosts.size()) & ~work_.peers().out_of_reach();
  const std::lock_guard lock(mutex_);
  hosts_ = life_->hosts();
  told_.resize(hosts_.size());
  for (const HostId host : hosts_in(in_reach)) told_[index_of(host)] = counts_of(hosts_[index_of(self())]);
  if (!header_ && life_->state() >= RunState::kRunning) header_ = std::make_shared<RunHeader>(header());
}

// An application that waits for a disk cannot be killed.
bool HostRun::is_held_up() const {
  const Nanos now = own_time();
  return now - stepped_at_.load() > kHeldUpAfter ||
         (state() == RunState::kStopping &&
          now - stopping_since_.load() > layout().network.scenario().grace + kHeldUpAfter);
}

// Nothing is logged, since the log may be on that disk.
bool HostRun::hear_of_disk(bool is_stalled, const std::string& why) {
  const std::lock_guard lock(parting_);
  if (has_left_ || has_parted_) return is_stalled && (has_left_ || is_held_up());
  if (std::exchange(is_disk_stalled_, is_stalled) != is_stalled)
    work_.peers().broadcast(DiskState{is_stalled});
  // Hosts that share the disk can only wait for it together.
  const bool has_peers = has_started() && plan_.hosts.size() > 1;
  if (!is_stalled || (has_peers && !work_.peers().has_peer_with_disk())) in_the_way_since_ = own_time();
  if (!is_stalled || !is_held_up()) return false;
  if (has_peers && own_time() - in_the_way_since_ < kNewsOfDisks) return !work_.peers().has_peer_with_disk();
  if (has_peers) {
    work_.part().append_durably(Stop{Stop::Reason::kFailed, work_.now(), why});
    work_.peers().mirror_feed().catch_up();
  }
  abandoned_ = abandoned_ || plan_.hosts.size() > 1;
  for (const HostId peer : hosts_in(first_hosts(plan_.hosts.size()) & ~only(self())))
    work_.peers().cut(peer, why);
  return has_left_ = true;
}

RunState HostRun::state() const {
  const std::lock_guard lock(mutex_);
  return life_ ? life_->state() : RunState::kPreparing;
}

RunSnapshot HostRun::snapshot() const {
  const bool was_paused = work_.peers().was_paused();  // It may wait, so no lock is held.
  const std::lock_guard lock(mutex_);
  if (!header_) return {.state = Status::State::kStarting, .run = plan_.run};
  // This host gets no more news of the run, so the client should ask another.
  if (life_->state() == RunState::kLeft || was_paused)
    return {.state = Status::State::kLeft, .run = plan_.run};
  RunSnapshot snapshot{.state = Status::State::kRunning,
                       .run = plan_.run,
                       .header = header_,
                       .self = self(),
                       .hosts = hosts_,
                       .told = told_,
                       .out_of_reach = work_.peers().out_of_reach(),
                       .now = work_.now()};
  snapshot.hosts[index_of(self())].failing |= work_.peers().mesh().lost();
  return snapshot;
}

}  // namespace skein
