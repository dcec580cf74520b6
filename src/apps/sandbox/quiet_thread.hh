#pragma once

#include <csignal>
#include <thread>

namespace skein {

// Starts a thread that lasts as long as its process, and takes none of its signals.
template <typename Work>
void start_quiet_thread(Work work) {
  sigset_t all, before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  std::thread{std::move(work)}.detach();
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

}  // namespace skein
