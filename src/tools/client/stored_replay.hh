#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "results/replay/recording.hh"
#include "tools/client/client.hh"
#include "tools/client/host_hold.hh"
#include "tools/client/launch.hh"

namespace skein {

// Starts a run with that id, and waits for its end.
using CarryOut =
    std::function<std::unique_ptr<HostHold>(const std::string&, const ScenarioBundle&, const RunOptions&)>;

// Writes as much of a stored run's result as a Recording needs.
void write_packets(Client& client, const StoredRun& run, const std::filesystem::path& folder);

// A whole replay, which is in the store for as long as this lasts. Anyone who has the run can make it again.
class StoredReplay {
 public:
  // It writes `entries`. Throws NotSaved if the replay is cut short.
  StoredReplay(Client& client, const Recording& recording, const std::filesystem::path& entries,
               RunOptions options, const CarryOut& carry_out);
  StoredReplay(const StoredReplay&) = delete;
  ~StoredReplay() { discard(); }

  const StoredRun& stored() const { return stored_; }

 private:
  void discard() noexcept;

  Client& client_;
  std::unique_ptr<HostHold> hold_;
  StoredRun stored_;
};

// Whether the run is saved, and has yet to be checked against the exact model.
bool awaits_check(const StoredRun& run);
// Does so. If that fails it says why on stderr, and returns the run as it was.
StoredRun check_against_exact_model(Client& client, const StoredRun& run, const RunOptions& options,
                                    const CarryOut& carry_out);

}  // namespace skein
