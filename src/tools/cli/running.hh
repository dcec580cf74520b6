#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <optional>
#include <string>

#include "tools/client/watcher.hh"

namespace skein {

// Finds the run that a command acts on, from --cluster and --run.
class RunningRun {
 public:
  explicit RunningRun(CLI::App& app);

  // Nothing if no scenario is running.
  std::optional<Status> poll();
  // Waits while the run is starting, and up to `patience` for a host whose machine takes the call. Throws if
  // no scenario is running, or none can be seen.
  Status require_started(Nanos patience = Nanos{0});
  // After a poll that found nothing: why that may be wrong, or "".
  std::string doubt();

  const std::filesystem::path& cluster_file() const { return cluster_; }
  const std::string& wanted_run() const { return run_; }
  bool is_on_cluster() const { return !cluster_.empty(); }
  // Needs a cluster, or a poll that found a run.
  Watcher& watcher() { return watcher_.value(); }

 private:
  std::filesystem::path cluster_;
  std::string run_;
  std::optional<Watcher> watcher_;
};

}  // namespace skein
