#include "dataplane/engine/lag_spell.hh"

#include <algorithm>
#include <utility>

namespace skein {

void LagSpell::restart(const HostTimes& times) {
  before_ = times;
  lag_ = own_lag_ = greatest_own_lag_ = Nanos{0};
}

void LagSpell::note(Nanos lag, bool is_workers_turn) {
  const Nanos rise = lag - std::exchange(lag_, lag);
  if (is_workers_turn) own_lag_ = std::max(own_lag_ + rise, Nanos{0});
  greatest_own_lag_ = std::max(greatest_own_lag_, own_lag_);
}

// The kernel does not say for whom a thread was queued. It is taken to be the process's other threads, such
// as those that build link state, for as long as they ran.
bool LagSpell::is_self_made(const HostTimes& times) const {
  Nanos others_ran = times.process_ran - before_.process_ran;
  for (size_t thread = 0; thread < times.forwarding.size(); ++thread)
    others_ran -= times.forwarding[thread].ran - before_.forwarding[thread].ran;
  others_ran = std::max(others_ran, Nanos{0});

  for (size_t thread = 0; thread < times.forwarding.size(); ++thread) {
    const ThreadTimes &now = times.forwarding[thread], &then = before_.forwarding[thread];
    const Nanos stalled = now.absent - then.absent - std::min(now.queued - then.queued, others_ran);
    if (2 * stalled >= greatest_own_lag_) return false;
  }
  return true;
}

}  // namespace skein
