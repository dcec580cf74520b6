#include "cluster/run/core_affinity.hh"

#include <fmt/format.h>
#include <sched.h>

#include <filesystem>

#include "base/errors.hh"

namespace skein {
namespace {

cpu_set_t set_of(const Cores& cores) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const unsigned core : cores) CPU_SET(core, &set);
  return set;
}

// Moves the threads that are on `from`, or all if that is empty. The kernel leaves out cores that it lacks,
// and a thread may end at any moment, so failures say nothing.
void move_threads(const Cores& from, const Cores& to) {
  const cpu_set_t source = set_of(from), target = set_of(to);
  std::error_code ignored;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task", ignored)) {
    const pid_t thread = std::stoi(task.path().filename());
    cpu_set_t present;
    if (::sched_getaffinity(thread, sizeof present, &present) != 0) continue;
    if (from.empty() || CPU_EQUAL(&present, &source)) ::sched_setaffinity(thread, sizeof target, &target);
  }
}

}  // namespace

CoreAffinity::CoreAffinity(const Cores& cores) : original_(allowed_cores()), cores_(cores) {
  if (cores_.empty()) return;
  move_threads({}, cores_);
  if (allowed_cores() == cores_) return;
  move_threads({}, original_);
  throw InputError(fmt::format("--cores names a core that cannot be used here; choose among {}",
                               fmt::join(original_, ",")));
}

CoreAffinity::~CoreAffinity() {
  if (has_moved_ || !cores_.empty()) move_threads({}, original_);
}

void CoreAffinity::move_housekeeping(const Cores& cores) {
  if (cores.empty()) return;
  move_threads(cores_.empty() ? original_ : cores_, cores);
  has_moved_ = true;
}

}  // namespace skein
