#include "dataplane/engine/wait_meter.hh"

namespace skein {

using std::chrono::steady_clock;

WaitMeter::WaitMeter(const EngineSetup& setup, const Watermarks& watermarks, Timeline& timeline,
                     BusyTimes busy_times)
    : setup_(setup), watermarks_(watermarks), cursor_(timeline), busy_times_(std::move(busy_times)) {}

// The interval shares no factor with a window, so the looks fall evenly through one.
bool WaitMeter::is_called(RunTime now) const noexcept {
  constexpr Nanos kLookEvery = std::chrono::microseconds{311};
  return now >= RunTime{} && steady_clock::now() >= last_look_.load(std::memory_order_relaxed) + kLookEvery;
}

RunTime WaitMeter::turn(RunTime now) {
  const steady_clock::time_point look = steady_clock::now(), last = last_look_.exchange(look);
  if (last == steady_clock::time_point{}) {
    busy_before_ = busy_times_();
    return kNever;
  }
  const Nanos span = look - last;
  const RunTime progress = watermarks_.progress.least();
  cursor_.move_to(progress);
  const Nanos lag = setup_.is_offline() ? Nanos{0} : now - progress;
  present_.span += span;
  if (lag > kLateAfter) present_.behind += span;
  // If no thread could even look, the host itself has stood still, whatever is missing by now.
  if (setup_.is_offline() || lag > kLateAfter / 2)
    (span > 2 * kLateAfter ? present_.for_workers : cause_of_wait(progress)) += span;

  if (const RunTime second = std::chrono::floor<std::chrono::seconds>(progress); second > closed_until_)
    close(second);
  return kNever;
}

Nanos& WaitMeter::cause_of_wait(RunTime progress) {
  // A worker needs the epochs that its packets will reach, as well as the present one.
  constexpr Nanos kNeededAhead = std::chrono::milliseconds{12};
  const RunTime edge = watermarks_.edge.satellites.least(), peers = watermarks_.peers.get();
  if (cursor_.peek(progress + kNeededAhead) == nullptr) return present_.for_link_state;
  if (std::min(edge, peers) >= progress + kWindow) return present_.for_workers;
  return edge <= peers ? present_.for_edge : present_.for_peer[index_of(watermarks_.hindmost_peer.load())];
}

void WaitMeter::close(RunTime time) {
  const std::vector<Nanos> before = std::exchange(busy_before_, busy_times_());
  for (size_t thread = 0; thread < before.size(); ++thread) {
    const double load =
        std::min(to_seconds(busy_before_[thread] - before[thread]) / to_seconds(present_.span), 1.0);
    present_.busiest_load = std::max(present_.busiest_load, load);
    present_.mean_load += load / static_cast<double>(before.size());
  }
  present_.time = closed_until_ = time;
  const std::lock_guard lock{mutex_};
  closed_.push_back(std::exchange(present_, {}));
}

void WaitMeter::finish() {
  const RunTime progress = watermarks_.progress.least();
  if (present_.span > Nanos{0} && progress > closed_until_) close(progress);
}

std::vector<Waits> WaitMeter::take() {
  const std::lock_guard lock{mutex_};
  return std::exchange(closed_, {});
}

}  // namespace skein
