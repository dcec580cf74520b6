#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <deque>
#include <mutex>
#include <span>
#include <utility>
#include <vector>

#include "base/prefetch.hh"
#include "base/time.hh"

// Packets pass between threads in parcels. A sender fills one in its own cache and gives it away whole, and
// the receiver keeps it to fill in its turn. So a receiver looks in one place however many senders there are,
// and a pair with nothing to say costs nothing.
//
//   Outbox ──post──► Inbox ──drain──► SpareParcels ──► Outbox ...
//
// Nothing here refuses: the packet pools bound what can be on its way.
namespace skein {

template <typename T>
struct alignas(64) Parcel {
  Parcel* next = nullptr;
  size_t size = 0;
  std::array<T, (2048 - 16) / sizeof(T)> items{};
};

// Owns a host's parcels, and evens them out between its threads. Any thread.
template <typename T>
class ParcelPool {
 public:
  static constexpr size_t kBatch = 64;

  explicit ParcelPool(size_t expected) { make(expected); }

  void take_batch(std::vector<Parcel<T>*>& to) {
    const std::lock_guard lock{mutex_};
    if (free_.size() < kBatch) make(kBatch);
    move_batch(free_, to);
  }
  void return_batch(std::vector<Parcel<T>*>& from) {
    const std::lock_guard lock{mutex_};
    move_batch(from, free_);
  }

 private:
  void make(size_t count) {
    for (; count > 0; --count) free_.push_back(&parcels_.emplace_back());
  }
  static void move_batch(std::vector<Parcel<T>*>& from, std::vector<Parcel<T>*>& to) {
    to.insert(to.end(), from.end() - kBatch, from.end());
    from.resize(from.size() - kBatch);
  }

  std::mutex mutex_;
  std::deque<Parcel<T>> parcels_;
  std::vector<Parcel<T>*> free_;
};

// One thread's empty parcels, the last used first.
template <typename T>
class SpareParcels {
 public:
  static constexpr size_t kMost = 2 * ParcelPool<T>::kBatch;

  explicit SpareParcels(ParcelPool<T>& pool) : pool_(pool) { spares_.reserve(kMost); }

  Parcel<T>* take() {
    if (spares_.empty()) pool_.take_batch(spares_);
    Parcel<T>* const parcel = spares_.back();
    spares_.pop_back();
    return parcel;
  }
  void keep(Parcel<T>* parcel) {
    if (spares_.size() == kMost) pool_.return_batch(spares_);
    spares_.push_back(parcel);
  }

 private:
  ParcelPool<T>& pool_;
  std::vector<Parcel<T>*> spares_;
};

// Parcels from any number of threads to one reader at a time, in no particular order.
template <typename T>
class Inbox {
 public:
  void post(Parcel<T>* parcel) noexcept {
    parcel->next = newest_.load(std::memory_order_relaxed);
    while (!newest_.compare_exchange_weak(parcel->next, parcel, std::memory_order_release,
                                          std::memory_order_relaxed)) {
    }
  }

  // Gives `take` the items of each parcel, as a span.
  template <typename Take>
  void drain(SpareParcels<T>& spares, Take&& take) {
    if (newest_.load(std::memory_order_relaxed) == nullptr) return;
    Parcel<T>* const newest = newest_.exchange(nullptr, std::memory_order_acquire);
    // They are in other cores' caches, and will be written here next.
    for (const Parcel<T>* parcel = newest; parcel != nullptr; parcel = parcel->next) {
      const auto* const items = reinterpret_cast<const char*>(parcel->items.data());
      for (size_t at = 0; at < parcel->size * sizeof(T); at += 64) __builtin_prefetch(items + at + 64, 1);
    }
    for (Parcel<T>* parcel = newest; parcel != nullptr;) {
      take(std::span{parcel->items.data(), parcel->size});
      spares.keep(std::exchange(parcel, parcel->next));
    }
  }

  // Shows each item that waits. No thread may be draining it.
  template <typename Look>
  void show_all(Look&& look) const {
    for (const Parcel<T>* parcel = newest_; parcel != nullptr; parcel = parcel->next)
      std::for_each_n(parcel->items.begin(), parcel->size, look);
  }

 private:
  alignas(64) std::atomic<Parcel<T>*> newest_{nullptr};
};

// One thread's open parcel for one inbox. A parcel goes when it is full, or at post().
template <typename T>
class Outbox {
 public:
  Outbox(Inbox<T>& inbox, SpareParcels<T>& spares) : inbox_(inbox), spares_(spares) {}

  // The next item, to be written in place. It is due at `time`.
  [[gnu::always_inline]] T& append(RunTime time) {
    if (next_ == end_) [[unlikely]]
      open_another();
    earliest_ = std::min(earliest_, time);
    __builtin_prefetch(reinterpret_cast<const char*>(next_) + 3 * kCacheLine, 1);
    return *next_++;
  }
  // Of the items that it still holds, or kNever.
  RunTime earliest() const { return earliest_; }
  std::span<const T> unposted() const { return {open_ == nullptr ? nullptr : open_->items.data(), next_}; }

  void post() {
    if (open_ == nullptr) return;
    open_->size = static_cast<size_t>(next_ - open_->items.data());
    inbox_.post(std::exchange(open_, nullptr));
    next_ = end_ = nullptr;
    earliest_ = kNever;
  }

 private:
  [[gnu::noinline]] void open_another() {
    post();
    open_ = spares_.take();
    next_ = open_->items.data();
    end_ = next_ + open_->items.size();
  }

  T *next_ = nullptr, *end_ = nullptr;
  RunTime earliest_ = kNever;
  Parcel<T>* open_ = nullptr;
  Inbox<T>& inbox_;
  SpareParcels<T>& spares_;
};

}  // namespace skein
