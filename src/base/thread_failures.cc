#include "base/thread_failures.hh"

#include <mutex>
#include <system_error>
#include <utility>

#include "base/errors.hh"

namespace skein {
namespace {

std::mutex failures_mutex;
ThreadFailures* present_failures = nullptr;

}  // namespace

ThreadFailures::ThreadFailures() {
  const std::lock_guard lock{failures_mutex};
  ensure(present_failures == nullptr, "a process has one run at a time");
  present_failures = this;
}

ThreadFailures::~ThreadFailures() {
  const std::lock_guard lock{failures_mutex};
  present_failures = nullptr;
}

void ThreadFailures::check() {
  const std::lock_guard lock{failures_mutex};
  try {
    if (first_) std::rethrow_exception(std::exchange(first_, nullptr));
  } catch (const std::exception& error) {
    throw std::runtime_error(cause_of(error));
  }
}

bool note_failure(const std::exception_ptr& failure) noexcept {
  const std::lock_guard lock{failures_mutex};
  if (present_failures != nullptr && !present_failures->first_) present_failures->first_ = failure;
  return present_failures != nullptr;
}

void guarded(const std::function<void()>& work) noexcept {
  try {
    work();
  } catch (const std::exception&) {
    if (!note_failure(std::current_exception())) std::terminate();
  }
}

// std::thread throws this code with no word of what was tried.
bool is_lack_of_threads(const std::exception& error) {
  return error.what() == std::make_error_code(std::errc::resource_unavailable_try_again).message();
}

std::string cause_of(const std::exception& error) {
  if (dynamic_cast<const std::bad_alloc*>(&error) != nullptr)
    return "out of memory; use a smaller scenario, or raise `ulimit -v`";
  if (is_lack_of_threads(error))
    return "cannot start a thread; raise `ulimit -u`, `ulimit -v` or the container's limit on processes";
  return error.what();
}

}  // namespace skein
