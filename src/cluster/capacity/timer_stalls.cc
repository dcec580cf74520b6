#include "cluster/capacity/timer_stalls.hh"

#include <sys/prctl.h>

#include <future>
#include <thread>

#include "dataplane/scheduler/window.hh"

namespace skein {
namespace {

TimerStalls watch_clock(const Cores& place, ClockWatch how, Nanos duration) {
  using Clock = std::chrono::steady_clock;
  name_and_pin_thread("skein-doctor", place);
  ::prctl(PR_SET_TIMERSLACK, 1000);
  TimerStalls stalls;
  for (Clock::time_point last = Clock::now(); stalls.watched < duration;) {
    if (how == ClockWatch::kSleeping) std::this_thread::sleep_for(2 * kWindow);
    const Nanos gap = Clock::now() - last;
    stalls.note(gap);
    last += gap;
  }
  return stalls;
}

}  // namespace

void TimerStalls::note(Nanos gap) {
  watched += gap;
  longest = std::max(longest, gap);
  // A release waits for the end of its window in any case, which is half a window in the mean.
  const Nanos overdue = gap + kWindow / 2 - kLateAfter;
  if (overdue <= Nanos{0}) return;
  ++count;
  late += overdue;
}

TimerStalls& TimerStalls::operator+=(const TimerStalls& other) {
  watched += other.watched;
  longest = std::max(longest, other.longest);
  count += other.count;
  late += other.late;
  return *this;
}

double TimerStalls::late_share() const {
  return watched > Nanos{0} ? to_seconds(late) / to_seconds(watched) : 0;
}

std::vector<TimerStalls> measure_stalls(std::span<const Cores> places, ClockWatch how, Nanos duration) {
  std::vector<std::future<TimerStalls>> threads;
  for (const Cores& place : places)
    threads.push_back(std::async(std::launch::async, watch_clock, place, how, duration));
  std::vector<TimerStalls> stalls;
  stalls.reserve(threads.size());
  for (std::future<TimerStalls>& thread : threads) stalls.push_back(thread.get());
  return stalls;
}

}  // namespace skein
