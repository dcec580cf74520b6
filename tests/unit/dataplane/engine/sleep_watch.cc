#include "dataplane/engine/sleep_watch.hh"

#include <ctime>

namespace skein {
namespace {

thread_local SleepWatch* watch_of_thread = nullptr;

}  // namespace

void SleepWatch::watch_this_thread() { watch_of_thread = this; }

// The linker's --wrap sends every std::this_thread::sleep_for of this program here.
int real_nanosleep(const timespec* span, timespec* left) asm("__real_nanosleep");
int watched_nanosleep(const timespec* span, timespec* left) asm("__wrap_nanosleep");

int watched_nanosleep(const timespec* span, timespec* left) {
  if (watch_of_thread == nullptr) return real_nanosleep(span, left);
  const bool is_long = std::chrono::seconds{span->tv_sec} + Nanos{span->tv_nsec} >= SleepWatch::kLong;
  ++(is_long ? watch_of_thread->long_sleeps : watch_of_thread->short_sleeps);
  return 0;
}

}  // namespace skein
