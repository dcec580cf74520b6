#include "base/cores.hh"

#include <fmt/format.h>
#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <future>
#include <map>
#include <set>

#include "base/errors.hh"

namespace skein {
namespace {

// On Linux a nice value belongs to a thread. RLIMIT_NICE may allow an ordinary user part of the way.
bool take_best_nice() {
  constexpr int kHighestPriority = -20;
  for (int nice = kHighestPriority; nice < 0; ++nice) {
    if (setpriority(PRIO_PROCESS, 0, nice) == 0) return true;
  }
  return false;
}

bool shares_autogroup() {
  bool has_autogroups = false;
  std::ifstream{"/proc/sys/kernel/sched_autogroup_enabled"} >> has_autogroups;
  return has_autogroups && getsid(0) != getpid();
}

}  // namespace

Cores parse_cores(std::string_view text) {
  const auto refusal = [&] {
    return InputError(fmt::format("\"{}\" is not a list of cores; write one like 0-15 or 0,2,8-11", text));
  };
  const char* next = text.data();
  const char* const end = next + text.size();
  const auto number = [&] {
    unsigned value = 0;
    const auto [rest, error] = std::from_chars(next, end, value);
    if (error != std::errc{} || value >= CPU_SETSIZE) throw refusal();
    next = rest;
    return value;
  };
  const auto skip = [&](char mark) {
    const bool found = next != end && *next == mark;
    if (found) ++next;
    return found;
  };

  std::set<unsigned> cores;
  do {
    const unsigned first = number();
    const unsigned last = skip('-') ? number() : first;
    if (last < first) throw refusal();
    for (unsigned core = first; core <= last; ++core) cores.insert(core);
  } while (skip(','));
  if (next != end) throw refusal();
  return {cores.begin(), cores.end()};
}

Cores allowed_cores() {
  cpu_set_t set;
  check_call(sched_getaffinity(0, sizeof set, &set), "read this thread's cores");
  Cores cores;
  for (unsigned core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

std::vector<Cores> physical_cores(const Cores& cores, const std::filesystem::path& folder) {
  std::map<unsigned, Cores> by_first_sibling;
  for (const unsigned core : cores) {
    std::ifstream siblings{folder / fmt::format("cpu{}/topology/thread_siblings_list", core)};
    unsigned first = 0;
    by_first_sibling[siblings >> first ? first : core].push_back(core);
  }
  std::vector<Cores> physical;
  physical.reserve(by_first_sibling.size());
  for (auto& [first, group] : by_first_sibling) physical.push_back(std::move(group));
  return physical;
}

CoreShares dedicate_cores(const std::vector<Cores>& physical, size_t polling, size_t least_shared) {
  struct Choice {
    size_t group, sibling;
  };
  std::vector<Choice> best_first;
  for (size_t group = physical.size(); group-- > 0;) {
    for (size_t sibling = 0; sibling < physical[group].size(); ++sibling)
      best_first.push_back({group, sibling});
  }
  std::ranges::stable_sort(best_first, {}, [](const Choice& choice) {
    return std::pair{choice.group == 0, choice.sibling};
  });

  CoreShares shares;
  Cores beside_polling;
  std::vector<bool> is_polled(physical.size());
  for (const auto [group, sibling] : best_first) {
    if (shares.dedicated.size() < polling) {
      shares.dedicated.insert(shares.dedicated.begin(), physical[group][sibling]);
      is_polled[group] = true;
    } else {
      (is_polled[group] ? beside_polling : shares.shared).push_back(physical[group][sibling]);
    }
  }
  if (shares.shared.size() < least_shared)
    shares.shared.insert(shares.shared.end(), beside_polling.begin(), beside_polling.end());
  std::ranges::sort(shares.shared);
  return shares;
}

void name_and_pin_thread(const char* name, const Cores& cores) {
  pthread_setname_np(pthread_self(), name);
  if (cores.empty()) return;
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const unsigned core : cores) CPU_SET(core, &set);
  check_call(sched_setaffinity(0, sizeof set, &set), fmt::format("move thread {} to its cores", name));
}

// A process in another's session can have no SessionPriority. Linux divides a session's weight among cores by
// its threads' weights, so the thread would gain nothing on other sessions, and leave the rest of its own 1%.
bool hurry_thread() { return !shares_autogroup() && take_best_nice(); }

// On a thread of its own, whose priority ends with it.
int best_nice() {
  return std::async(std::launch::async,
                    [] {
                      take_best_nice();
                      return ::getpriority(PRIO_PROCESS, 0);
                    })
      .get();
}

void shorten_time_slice() {
  // sched_setattr(2) has no wrapper before glibc 2.41. This is the first version of its structure.
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime_ns, deadline_ns, period_ns;
  } attributes{};
  constexpr uint64_t kShortestNs = 100'000;
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return;
  if (attributes.policy != SCHED_OTHER) return;
  attributes.runtime_ns = kShortestNs;
  syscall(SYS_sched_setattr, 0, &attributes, 0);  // A refusal costs only lateness, which is counted.
}

}  // namespace skein
