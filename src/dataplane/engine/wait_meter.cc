#include "dataplane/engine/wait_meter.hh"

#include "base/system_clocks.hh"

namespace skein {

using std::chrono::steady_clock;

WaitMeter::WaitMeter(const EngineSetup& setup, const Watermarks& watermarks, Timeline& timeline,
                     const Feed* feed)
    : setup_(setup), watermarks_(watermarks), feed_(feed), cursor_(timeline) {}

void WaitMeter::watch(const SchedulerThread& thread) {
  threads_.push_back(&thread);
  worked_before_.emplace_back();
  blocked_before_.emplace_back();
  times_.forwarding.emplace_back();
}

// The interval shares no factor with a window, so the looks fall evenly through one.
bool WaitMeter::is_called(RunTime now) const noexcept {
  constexpr Nanos kLookEvery = std::chrono::microseconds{311};
  return now >= RunTime{} && steady_clock::now() >= last_look_.load(std::memory_order_relaxed) + kLookEvery;
}

RunTime WaitMeter::turn(RunTime now) {
  const steady_clock::time_point look = steady_clock::now(), last = last_look_.exchange(look);
  if (last == steady_clock::time_point{}) {
    take_blocked_time();
    take_task_share();
    take_absences();
    spell_.restart(read_times());
    std::ranges::transform(times_.forwarding, worked_before_.begin(), &ThreadTimes::worked);
    return kNever;
  }
  const Nanos span = look - last;
  const Nanos blocked = std::clamp(take_blocked_time(), Nanos{0}, span), rest = span - blocked;
  const RunTime progress = watermarks_.progress.least();
  cursor_.move_to(progress);
  const Nanos lag = setup_.is_offline() ? Nanos{0} : now - progress;
  present_.span += span;
  if (feed_ != nullptr && !setup_.is_offline() && !setup_.clock->is_skipping()) {
    // A front that is behind holds the background back, and that uses up no lead.
    const RunTime fed = feed_->written_until();
    if (lag <= kLateAfter) own_lag_ = Nanos{0};
    if (2 * (fed - progress) > setup_.network.scenario().background.lead) own_lag_ = std::max(own_lag_, lag);
    present_.lead_left = std::min(present_.lead_left,
                                  fed > progress ? fed - progress : std::min(fed - now + own_lag_, Nanos{0}));
  }
  if (lag > kLateAfter) present_.behind += span;
  auto fault = EffortMeter::Fault::kNotOwn;
  if (setup_.is_offline() || lag > kLateAfter / 2) {
    present_.for_link_state += blocked;
    // If no thread could even look, the host itself has stood still, whatever is missing by now.
    Nanos& cause = rest > 2 * kLateAfter ? present_.for_workers : cause_of_wait(progress);
    cause += rest;
    if (&cause == &present_.for_workers) fault = EffortMeter::Fault::kWorkers;
    if (&cause == &present_.for_link_state || blocked > rest) fault = EffortMeter::Fault::kLinkState;
    spell_.note(lag, &cause == &present_.for_workers && rest > blocked);
  } else {
    judge_spell(read_times());
    spell_.restart(times_);
  }
  effort_.note(span, progress, lag, fault);

  if (const RunTime second = std::chrono::floor<std::chrono::seconds>(progress); second > closed_until_)
    close(second);
  return kNever;
}

// The longest that any thread has waited for link state since the last look. It cannot look meanwhile.
Nanos WaitMeter::take_blocked_time() {
  Nanos longest{0};
  for (size_t thread = 0; thread < threads_.size(); ++thread) {
    const Nanos before = std::exchange(blocked_before_[thread], threads_[thread]->link_state_time());
    longest = std::max(longest, blocked_before_[thread] - before);
  }
  return longest;
}

// Of all the threads' work, since the last call.
double WaitMeter::take_task_share() {
  Nanos tasks{0}, busy{0};
  for (const SchedulerThread* thread : threads_) {
    tasks += thread->task_time();
    busy += thread->busy_time();
  }
  tasks -= std::exchange(tasks_before_, tasks);
  busy -= std::exchange(busy_before_, busy);
  return tasks < busy ? to_seconds(tasks) / to_seconds(busy) : 1;
}

// Of all the threads, since the last call.
ThreadTimes WaitMeter::take_absences() {
  ThreadTimes sums;
  for (const SchedulerThread* thread : threads_) {
    const ThreadTimes times = thread->times();
    sums.absent += times.absent;
    sums.queued += times.queued;
  }
  const ThreadTimes before = std::exchange(absences_before_, sums);
  return {.absent = sums.absent - before.absent, .queued = sums.queued - before.queued};
}

Nanos& WaitMeter::cause_of_wait(RunTime progress) {
  // A worker needs the epochs that its packets will reach, as well as the present one.
  constexpr Nanos kNeededAhead = std::chrono::milliseconds{12};
  const RunTime edge = watermarks_.edge.satellites.least(), peers = watermarks_.peers.get();
  if (cursor_.peek(progress + kNeededAhead) == nullptr) return present_.for_link_state;
  if (feed_ != nullptr && feed_->horizon() < progress + kWindow) return present_.for_edge;
  if (std::min(edge, peers) >= progress + kWindow) return present_.for_workers;
  return edge <= peers ? present_.for_edge : present_.for_peer[index_of(watermarks_.hindmost_peer.load())];
}

const HostTimes& WaitMeter::read_times() {
  std::ranges::transform(threads_, times_.forwarding.begin(), &SchedulerThread::times);
  if (setup_.threads.shares_cores()) times_.process_ran = read_clock(CLOCK_PROCESS_CPUTIME_ID);
  return times_;
}

void WaitMeter::judge_spell(const HostTimes& times) {
  const Nanos waited = present_.for_workers - std::exchange(judged_, present_.for_workers);
  if (waited > Nanos{0} && spell_.is_self_made(times)) present_.self_made += waited;
}

void WaitMeter::close(RunTime time) {
  if (!setup_.is_offline()) judge_spell(read_times());
  judged_ = Nanos{0};
  for (size_t thread = 0; thread < threads_.size(); ++thread) {
    const Nanos before = std::exchange(worked_before_[thread], threads_[thread]->times().worked);
    const double load =
        std::min(to_seconds(worked_before_[thread] - before) / to_seconds(present_.span), 1.0);
    present_.busiest_load = std::max(present_.busiest_load, load);
    present_.mean_load += load / static_cast<double>(threads_.size());
  }
  present_.task_load = take_task_share() * present_.mean_load;
  if (!setup_.is_offline()) {
    const ThreadTimes absences = take_absences();
    present_.absent = absences.absent;
    present_.queued = absences.queued;
    present_.threads = static_cast<uint32_t>(threads_.size());
  }
  present_.time = closed_until_ = time;
  const std::lock_guard lock{mutex_};
  closed_.push_back(std::exchange(present_, {}));
}

void WaitMeter::finish() {
  const RunTime progress = watermarks_.progress.least();
  if (present_.span > Nanos{0} && progress > closed_until_) close(progress);
}

Effort WaitMeter::take_effort(const Totals& totals) {
  Effort effort = effort_.take(totals);
  for (const SchedulerThread* thread : threads_) effort.busy += thread->busy_time() / std::ssize(threads_);
  return effort;
}

std::vector<Waits> WaitMeter::take() {
  const std::lock_guard lock{mutex_};
  return std::exchange(closed_, {});
}

}  // namespace skein
