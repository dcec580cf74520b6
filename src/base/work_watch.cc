#include "base/work_watch.hh"

#include <utility>

namespace skein {
namespace {

WorkWatch*& innermost_watch() {
  thread_local WorkWatch* watch = nullptr;
  return watch;
}

}  // namespace

WorkWatch::WorkWatch(std::function<void(const WorkDone&)> hear)
    : hear_(std::move(hear)), outer_(std::exchange(innermost_watch(), this)) {}

WorkWatch::~WorkWatch() { innermost_watch() = outer_; }

void WorkWatch::report(const WorkDone& done) {
  WorkWatch* const watch = innermost_watch();
  if (watch == nullptr) return;
  const auto now = std::chrono::steady_clock::now();
  const bool is_over = done.percent >= 100;
  if (is_over ? !watch->is_in_stage_ : now < watch->next_) return;
  watch->is_in_stage_ = !is_over;
  if (!is_over) watch->next_ = now + std::chrono::milliseconds{500};
  watch->hear_(done);
}

}  // namespace skein
