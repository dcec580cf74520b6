#pragma once

#include <atomic>
#include <functional>
#include <thread>
#include <vector>

#include "apps/sandbox/sandbox.hh"
#include "base/run_clock.hh"
#include "dataplane/edge/admission.hh"
#include "dataplane/edge/station_map.hh"

namespace skein {

// Gives rows to the frames that the veths have refused, and then tells the recorder how far every frame has
// one. Only a veth's counter shows a refusal, and counting takes too long for a thread that forwards.
class EntryAudit {
 public:
  struct Setup {
    const StationMap& stations;
    const Sandbox& sandbox;
    const RunClock& clock;
    const Admission& admission;
    Recorder& recorder;
    // A time before which every frame that got past its veth has a row.
    std::function<RunTime()> rings_audited_until;
  };

  explicit EntryAudit(Setup setup);

  // Audits again and again, on a thread of its own.
  void start(const Cores& cores);
  // The last audit, once the rings take no more.
  void close();

 private:
  void audit();

  const Setup setup_;
  std::vector<uint64_t> refused_;  // For each station, those that have rows.
  std::atomic<bool> is_closed_ = false;
  std::jthread thread_;
};

}  // namespace skein
