#include "dataplane/scheduler/minder.hh"

#include <sched.h>

#include <utility>

#include "base/system_clocks.hh"

namespace skein {
namespace {

int knob(const char* name, int usual) { return getenv(name) ? atoi(getenv(name)) : usual; }
// With a window and a nap, these leave a packet 0.15 ms of kLateAfter.
const Nanos kLookEvery = std::chrono::microseconds{knob("LOOK", 300)}, kPatience = std::chrono::microseconds{knob("PAT", 150)};

// A refusal costs only lateness, which is counted.
void move(pthread_t thread, const Cores& cores) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const unsigned core : cores) CPU_SET(core, &set);
  ::pthread_setaffinity_np(thread, sizeof set, &set);
}

}  // namespace

// Hosts that share a machine then do not all begin on one half.
Minder::Minder() {
  const auto middle = cores_.begin() + std::ssize(cores_) / 2;
  its_half_.assign(cores_.begin(), middle);
  other_half_.assign(middle, cores_.end());
  if (std::cmp_greater_equal(::sched_getcpu(), *middle)) std::swap(its_half_, other_half_);
  ::sem_init(&alarm_, 0, 0);
  thread_ = std::jthread{[this](const std::stop_token& stop) { watch(stop); }};
}

Minder::~Minder() {
  thread_ = {};
  move(minded_, cores_);
  ::sem_destroy(&alarm_);
}

void Minder::sleep_for(Nanos span) noexcept {
  const Instant end = std::chrono::steady_clock::now() + span;
  note(end);
  const auto seconds = std::chrono::floor<std::chrono::seconds>(end.time_since_epoch());
  const timespec until{seconds.count(), Nanos{end.time_since_epoch() - seconds}.count()};
  ::sem_clockwait(&alarm_, CLOCK_MONOTONIC, &until);
}

// The new thread has the minded one's priority and time slice.
void Minder::watch(const std::stop_token& stop) {
  name_and_pin_thread("skein-minder", {});
  const int mode = knob("MODE", 1);
  if (mode == 1) {
    move(minded_, its_half_);
    move(::pthread_self(), other_half_);
  }
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kLookEvery)) {
    if (!has_stalled()) continue;
    if (mode == 2) {
      move(minded_, {static_cast<unsigned>(sched_getcpu())});
      ::sem_post(&alarm_);
      move(minded_, cores_);
      continue;
    }
    std::swap(its_half_, other_half_);
    move(minded_, its_half_);
    if (::sem_trywait(&alarm_), true) ::sem_post(&alarm_);
    move(::pthread_self(), other_half_);
  }
}

// One that is running has only a long turn.
bool Minder::has_stalled() const {
  if (std::chrono::steady_clock::now() - kPatience < expected_.load(std::memory_order_relaxed)) return false;
  clockid_t its_time{};
  ::pthread_getcpuclockid(minded_, &its_time);
  const Nanos before = read_clock(its_time);
  return read_clock(its_time) == before;
}

}  // namespace skein
