#pragma once

#include <exception>
#include <functional>
#include <string>

namespace skein {

// While one exists, it keeps the first exception that ends a guarded thread. A host has one for its run, so
// that a thread that runs short of something ends the run and not the host. One at a time in a process.
class ThreadFailures {
 public:
  ThreadFailures();
  ThreadFailures(const ThreadFailures&) = delete;
  ~ThreadFailures();

  // Throws std::runtime_error, with its cause, if there has been one since the last call.
  void check();

 private:
  friend bool note_failure(const std::exception_ptr& failure) noexcept;

  std::exception_ptr first_;
};

// False if there is no ThreadFailures to hear of it.
bool note_failure(const std::exception_ptr& failure) noexcept;
// For a thread's whole body, and for work in a destructor. What it throws is noted, or else ends the process.
void guarded(const std::function<void()>& work) noexcept;

bool is_lack_of_threads(const std::exception& error);
// what(), but in plain words for a lack of memory or of threads.
std::string cause_of(const std::exception& error);

}  // namespace skein
