#include "apps/sandbox/one_interrupt.hh"

#include <sys/ptrace.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <map>
#include <thread>
#include <utility>
#include <vector>

#include "apps/sandbox/processes.hh"

namespace skein {
namespace {

constexpr std::chrono::microseconds kPauseInHold{500};

struct Hold {
  std::vector<pid_t> above, threads;
  bool was_calm = false;
};

// A hold may end a thread's wait with EINTR, so it spares those that the signal could not have disturbed.
// If all block the signal, any of them may read it from a signalfd.
std::vector<pid_t> hold_threads(pid_t process) {
  const std::vector<pid_t> all = threads_of(process);
  std::vector<pid_t> threads = all;
  std::erase_if(threads, [](pid_t thread) { return blocks_signal(thread, SIGINT); });
  if (threads.empty()) threads = all;
  std::erase_if(threads, [](pid_t thread) {
    return ptrace(PTRACE_SEIZE, thread, nullptr, nullptr) < 0 ||
           ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr) < 0;
  });
  return threads;
}

void end_hold(const Hold& hold) {
  for (const pid_t thread : hold.threads) {
    int status = 0;
    if (waitpid(thread, &status, WNOHANG | __WALL) > 0 && WIFSTOPPED(status)) let_go(thread, status);
  }
}

bool is_at_work(pid_t process) {
  return std::ranges::any_of(threads_of(process), [](pid_t thread) {
    const char state = state_of(thread);
    return state == 'R' || state == 'D';
  });
}

std::map<pid_t, Hold> hold_those_below(const std::set<pid_t>& targets) {
  std::map<pid_t, Hold> holds;
  for (const pid_t target : targets) {
    Hold hold;
    for (pid_t parent = parent_of(target); parent > 1; parent = parent_of(parent)) {
      if (targets.contains(parent)) hold.above.push_back(parent);
    }
    if (hold.above.empty() || ignores_signal(target, SIGINT)) continue;
    hold.threads = hold_threads(target);
    holds.emplace(target, std::move(hold));
  }
  return holds;
}

// It takes two looks, since one can miss work that passes from thread to thread.
void end_holds_below_sleepers(std::map<pid_t, Hold>& holds) {
  std::map<pid_t, bool> is_busy;
  const auto may_pass_on = [&](pid_t process) {
    const auto [known, is_new] = is_busy.try_emplace(process, true);
    if (is_new) known->second = holds.contains(process) || is_at_work(process);
    return known->second;
  };
  for (auto at = holds.begin(); at != holds.end();) {
    Hold& hold = at->second;
    const bool is_calm = std::ranges::none_of(hold.above, may_pass_on);
    if (std::exchange(hold.was_calm, is_calm) && is_calm) {
      end_hold(hold);
      at = holds.erase(at);
    } else {
      ++at;
    }
  }
}

}  // namespace

void interrupt_once(const std::set<pid_t>& targets, Nanos longest, const std::function<void()>& send) {
  std::map<pid_t, Hold> holds = hold_those_below(targets);
  auto deadline = std::chrono::steady_clock::now() + longest / 2;
  const auto has_time = [&] {
    std::this_thread::sleep_for(kPauseInHold);
    return std::chrono::steady_clock::now() < deadline;
  };
  // On its way to the halt, a thread in sigwait would still take the signal.
  for (const auto& [process, hold] : holds) {
    for (const pid_t thread : hold.threads) {
      while (state_of(thread) == 'R' && has_time()) continue;
    }
  }
  send();
  deadline += longest / 2;
  while (!holds.empty() && has_time()) end_holds_below_sleepers(holds);
  for (const auto& [process, hold] : holds) end_hold(hold);
}

void let_go(pid_t thread, int status) {
  const bool is_for_a_signal = status >> 16 == 0;  // One that came just before the hold.
  ptrace(PTRACE_DETACH, thread, nullptr, static_cast<long>(is_for_a_signal ? WSTOPSIG(status) : 0));
}

}  // namespace skein
