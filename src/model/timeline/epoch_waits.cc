#include "model/timeline/epoch_waits.hh"

namespace skein {
namespace {

thread_local EpochWaits* this_threads_waits = nullptr;

Nanos since_boot() { return std::chrono::steady_clock::now().time_since_epoch(); }

}  // namespace

EpochWaits::Wait::Wait() {
  if (this_threads_waits != nullptr)
    this_threads_waits->mark_ = this_threads_waits->mark_.load() - since_boot();
}

EpochWaits::Wait::~Wait() {
  if (this_threads_waits != nullptr) this_threads_waits->mark_ = this_threads_waits->total();
}

EpochWaits::~EpochWaits() {
  if (this_threads_waits == this) this_threads_waits = nullptr;
}

void EpochWaits::watch_this_thread() { this_threads_waits = this; }

Nanos EpochWaits::total() const {
  const Nanos mark = mark_;
  return mark < Nanos{0} ? mark + since_boot() : mark;
}

}  // namespace skein
