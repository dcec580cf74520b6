#include "cluster/membership/prober.hh"

#include <algorithm>
#include <future>
#include <list>
#include <utility>

#include "base/cores.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kAnswerWithin = 500ms;

}  // namespace

void Prober::probe(PeerCall call) {
  const std::lock_guard lock{mutex_};
  if (std::ranges::count(wanted_, call) == 0) wanted_.push_back(call);
  changed_.notify_one();
}

std::vector<PeerCall> Prober::wait_for_calls(const std::stop_token& stop) {
  std::unique_lock lock{mutex_};
  changed_.wait(lock, stop, [this] { return !wanted_.empty(); });
  return std::exchange(wanted_, {});
}

// A probe that fails leaves its exception in its future, unread: the peer just stays silent.
void Prober::serve(const std::stop_token& stop) {
  name_and_pin_thread("mesh-probes", {});
  std::list<std::future<void>> probes;
  while (!stop.stop_requested()) {
    const std::vector<PeerCall> calls = wait_for_calls(stop);
    probes.remove_if([](const auto& probe) { return probe.wait_for(0s) == std::future_status::ready; });
    try {
      for (const PeerCall call : calls)
        probes.push_back(std::async(std::launch::async, probe_, call, after(kAnswerWithin)));
    } catch (const std::exception&) {
      // Out of threads or memory. The peer probes this host too, and the next round may fare better.
    }
  }
}

}  // namespace skein
