#include "base/thread_pool.hh"

namespace skein {

ThreadPool::ThreadPool(unsigned size) {
  for (unsigned thread = 1; thread < size; ++thread) threads_.emplace_back([this, thread] { serve(thread); });
}

ThreadPool::~ThreadPool() {
  const std::lock_guard lock{mutex_};
  closing_ = true;
  started_.notify_all();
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
}

void ThreadPool::serve(unsigned thread) {
  std::unique_lock lock{mutex_};
  for (uint64_t served = 0;; ++served) {
    started_.wait(lock, [&] { return closing_ || round_ != served; });
    if (closing_) return;
    lock.unlock();
    take_tasks(thread);
    lock.lock();
    if (--busy_ == 0) finished_.notify_one();
  }
}

void ThreadPool::take_tasks(unsigned thread) {
  for (size_t task = next_++; task < count_; task = next_++) (*task_)(task, thread);
}

}  // namespace skein
