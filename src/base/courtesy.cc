#include "base/courtesy.hh"

#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include <cerrno>

#include "base/system_clocks.hh"

namespace skein {
namespace {

constexpr Nanos kOfferEvery = kLateAfter / 4;

void ring_after(timer_t timer) {
  const itimerspec once{.it_value = {.tv_nsec = kOfferEvery.count()}};
  ::timer_settime(timer, 0, &once, nullptr);
}

void offer_core(int /*signal*/, siginfo_t* from, void* /*context*/) {
  const int interrupted = errno;
  if (from->si_code != SI_TIMER) return;
  const Nanos before = read_clock(CLOCK_MONOTONIC);
  ::sched_yield();
  if (read_clock(CLOCK_MONOTONIC) - before < kLateAfter)
    ring_after(*static_cast<timer_t*>(from->si_value.sival_ptr));
  errno = interrupted;
}

int offering_signal() {
  static const int number = [] {
    struct sigaction action {};
    action.sa_sigaction = offer_core;
    action.sa_flags = SA_SIGINFO | SA_RESTART;
    ::sigaction(SIGRTMIN, &action, nullptr);
    return SIGRTMIN;
  }();
  return number;
}

sigset_t only(int signal) {
  sigset_t set;
  ::sigemptyset(&set);
  ::sigaddset(&set, signal);
  return set;
}

}  // namespace

Courtesy::Courtesy() {
  sigevent event{.sigev_value = {.sival_ptr = &timer_.emplace()},
                 .sigev_signo = offering_signal(),
                 .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = ::gettid();
  const sigset_t signal = only(offering_signal());
  ::pthread_sigmask(SIG_UNBLOCK, &signal, &blocked_before_);
  if (::timer_create(CLOCK_MONOTONIC, &event, &*timer_) != 0) timer_.reset();
  if (timer_) ring_after(*timer_);
}

// A signal that is on its way is handled as the first call returns.
Courtesy::~Courtesy() {
  if (timer_) ::timer_delete(*timer_);
  ::pthread_sigmask(SIG_SETMASK, &blocked_before_, nullptr);
}

}  // namespace skein
