#include "dataplane/edge/entry_audit.hh"

#include <condition_variable>

#include "base/thread_failures.hh"

namespace skein {
namespace {

// So counting takes under a fiftieth of a core, however many stations there are.
constexpr Nanos kLeastBetweenCounts = std::chrono::milliseconds{20};
constexpr Nanos kPauseForEachStation = std::chrono::microseconds{250};

}  // namespace

EntryAudit::EntryAudit(Setup setup) : setup_(std::move(setup)), refused_(setup_.stations.size()) {
  setup_.recorder.vouch_for_entries(RunTime{});
}

void EntryAudit::start(const Cores& cores) {
  thread_ = std::jthread([this, cores](const std::stop_token& stop) {
    guarded([&] {
      name_and_pin_thread("skein-audit", cores);
      const Nanos pause = kLeastBetweenCounts + setup_.stations.size() * kPauseForEachStation;
      std::mutex mutex;
      std::unique_lock lock{mutex};
      std::condition_variable_any stopped;
      while (!stopped.wait_for(lock, stop, pause, [&] { return stop.stop_requested(); })) audit();
    });
  });
}

void EntryAudit::close() {
  if (is_closed_.exchange(true)) return;
  thread_ = {};
  audit();
}

void EntryAudit::audit() {
  const RunTime whole_until = setup_.rings_audited_until();
  const std::vector<uint64_t> refused = setup_.sandbox.frames_refused();
  const RunTime now = std::max(setup_.clock.now(), RunTime{});
  for (uint32_t station = 0; station < refused_.size(); ++station) {
    for (; refused_[station] < refused[station]; ++refused_[station])
      setup_.admission.miss(setup_.stations.endpoint_at(station), now);
  }
  setup_.recorder.vouch_for_entries(whole_until);
}

}  // namespace skein
