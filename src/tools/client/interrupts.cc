#include "tools/client/interrupts.hh"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>

#include "base/time.hh"

namespace skein {
namespace {

std::atomic<int64_t> interrupted_at_ns = 0, terminated_at_ns = 0, ignored_until_ns = 0;
std::atomic<bool> is_noticed = false;
std::atomic<int> forced_exit_status = 0;

void on_interrupt(int number) {
  std::atomic<int64_t>& first_at_ns = number == SIGINT ? interrupted_at_ns : terminated_at_ns;
  const int64_t now = Nanos{std::chrono::steady_clock::now().time_since_epoch()}.count();
  if (now < ignored_until_ns) return;
  int64_t first = 0;
  if (!first_at_ns.compare_exchange_strong(first, now) && now - first > std::nano::den)
    ::_exit(forced_exit_status);
}

}  // namespace

void catch_interrupts(int status) {
  forced_exit_status = status;
  std::signal(SIGINT, on_interrupt);
  std::signal(SIGTERM, on_interrupt);
}

bool was_interrupted() { return interrupted_at_ns != 0 || terminated_at_ns != 0; }

bool is_newly_interrupted() { return was_interrupted() && !is_noticed.exchange(true); }

void forget_interrupts() {
  if (!was_interrupted()) return;
  ignored_until_ns = std::max(interrupted_at_ns.load(), terminated_at_ns.load()) + std::nano::den;
  interrupted_at_ns = terminated_at_ns = 0;
  is_noticed = false;
}

}  // namespace skein
