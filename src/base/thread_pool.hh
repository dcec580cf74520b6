#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <exception>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace skein {

// Threads that share out a loop. The thread that calls run() is number 0, and the others run on the cores of
// the thread that made the pool.
class ThreadPool {
 public:
  using Body = std::function<void(size_t task, unsigned thread)>;

  static constexpr size_t kRange = 16'384;

  // Throws if it cannot have `least` threads. It has up to `wanted` if the system gives them.
  explicit ThreadPool(unsigned least, unsigned wanted = 0);
  ~ThreadPool();

  unsigned size() const { return static_cast<unsigned>(threads_.size()) + 1; }
  // Returns when tasks [0, count) are done. If one throws, the rest may be skipped, and this throws it.
  void run(size_t count, const Body& task);
  // The same for light work on many items: each task has those from `first` to `end`, at most kRange.
  void run_ranges(size_t items, const std::function<void(size_t first, size_t end)>& task);

  // Goes on with fewer threads, which run on the caller's present cores.
  void shrink(unsigned size);
  // The same with more, as far as the system gives them.
  void grow(unsigned wanted);
  // The processor time that tasks have taken on other threads than number 0.
  std::chrono::nanoseconds help() const { return help_; }

 private:
  void open(unsigned least, unsigned wanted);
  void close();
  void serve(unsigned thread);
  void take_tasks(unsigned thread);

  std::mutex mutex_;
  std::condition_variable started_, finished_;
  const Body* task_ = nullptr;
  size_t count_ = 0;
  std::atomic<size_t> next_{0};
  uint64_t round_ = 0;
  size_t busy_ = 0;
  std::chrono::nanoseconds help_{0};
  std::exception_ptr failure_;
  bool closing_ = false;
  std::vector<std::jthread> threads_;
};

// How many threads are worth starting for a run's set-up, when all its cores are still idle: one for each of
// these shares of work.
unsigned setup_threads(size_t shares);

}  // namespace skein
