#include "base/thread_pool.hh"

#include <algorithm>
#include <ctime>
#include <utility>

#include "base/cgroup.hh"

namespace skein {
namespace {

std::chrono::nanoseconds time_of_this_thread() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds{time.tv_sec} + std::chrono::nanoseconds{time.tv_nsec};
}

}  // namespace

unsigned setup_threads(size_t shares) {
  constexpr size_t kMost = 16;
  return shares <= 1 ? 1 : static_cast<unsigned>(std::min({shares, kMost, size_t{usable_cores()}}));
}

ThreadPool::ThreadPool(unsigned least, unsigned wanted) { open(least, wanted); }

ThreadPool::~ThreadPool() { close(); }

void ThreadPool::open(unsigned least, unsigned wanted) {
  try {
    for (unsigned thread = 1; thread < std::max(least, wanted); ++thread)
      threads_.emplace_back([this, thread] { serve(thread); });
  } catch (const std::exception&) {
    if (size() >= least) return;
    close();
    throw;
  }
}

void ThreadPool::close() {
  {
    const std::lock_guard lock{mutex_};
    closing_ = true;
  }
  started_.notify_all();
  threads_.clear();
  closing_ = false;
  round_ = 0;
}

void ThreadPool::shrink(unsigned size) {
  close();
  open(size, size);
}

void ThreadPool::grow(unsigned wanted) {
  const unsigned least = size();
  close();
  open(least, wanted);
}

void ThreadPool::run_ranges(size_t items, const std::function<void(size_t first, size_t end)>& task) {
  run((items + kRange - 1) / kRange,
      [&](size_t range, unsigned) { task(range * kRange, std::min(items, (range + 1) * kRange)); });
}

void ThreadPool::run(size_t count, const Body& task) {
  std::unique_lock lock{mutex_};
  task_ = &task;
  count_ = count;
  next_ = 0;
  if (count > 1) {
    busy_ = threads_.size();
    ++round_;
    started_.notify_all();
  }
  lock.unlock();
  take_tasks(0);
  lock.lock();
  finished_.wait(lock, [&] { return busy_ == 0; });
  if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
}

void ThreadPool::serve(unsigned thread) {
  std::unique_lock lock{mutex_};
  for (uint64_t served = 0;; ++served) {
    started_.wait(lock, [&] { return closing_ || round_ != served; });
    if (closing_) return;
    lock.unlock();
    const std::chrono::nanoseconds before = time_of_this_thread();
    take_tasks(thread);
    const std::chrono::nanoseconds taken = time_of_this_thread() - before;
    lock.lock();
    help_ += taken;
    if (--busy_ == 0) finished_.notify_one();
  }
}

void ThreadPool::take_tasks(unsigned thread) {
  try {
    for (size_t task = next_++; task < count_; task = next_++) (*task_)(task, thread);
  } catch (const std::exception&) {
    const std::lock_guard lock{mutex_};
    failure_ = std::current_exception();
  }
}

}  // namespace skein
