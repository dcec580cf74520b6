#include "cluster/store/attendance.hh"

namespace skein {

void Attendance::enter(const std::string& run) {
  const std::lock_guard lock(mutex_);
  run_ = run;
  if (!run.empty()) attended_.insert(run);
}

// Grants the client's right before it ends the run. A host that sees the run ended and then asks this one to
// yield is then sure to revoke that right.
void Attendance::leave(const std::string& run) {
  const std::lock_guard writing(*writing_);
  rights_[run] = Author::kClient;
  enter({});
}

bool Attendance::is_in_run() const {
  const std::lock_guard lock(mutex_);
  return !run_.empty();
}

void Attendance::set_unrescued(std::vector<std::string> runs) {
  const std::lock_guard lock(mutex_);
  unrescued_ = std::move(runs);
}

std::vector<std::string> Attendance::open_runs() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> runs = unrescued_;
  if (!run_.empty()) runs.push_back(run_);
  return runs;
}

bool Attendance::has_attended(std::string_view run) const {
  const std::lock_guard lock(mutex_);
  return attended_.contains(run);
}

void Attendance::claim(const std::string& run) {
  const std::lock_guard writing(*writing_);
  rights_[run] = Author::kHost;
}

void Attendance::yield(const std::string& run, bool to_attendee) {
  const std::lock_guard writing(*writing_);
  rights_.erase(run);
  const std::lock_guard lock(mutex_);
  if (!to_attendee) yielded_to_others_.insert(run);
}

bool Attendance::knows_every_author(const std::string& run) const {
  const std::lock_guard lock(mutex_);
  return attended_.contains(run) && !yielded_to_others_.contains(run);
}

bool Attendance::write_as(Author author, const std::string& run, const std::function<void()>& write) {
  const std::lock_guard writing(*writing_);
  const auto right = rights_.find(run);
  if (right == rights_.end() || right->second != author) return false;
  write();
  return true;
}

}  // namespace skein
