#pragma once

#include <functional>
#include <memory>

#include "tools/cli/options.hh"
#include "tools/client/client.hh"
#include "tools/client/host_hold.hh"
#include "tools/client/launch.hh"
#include "tools/client/progress.hh"

namespace skein {

// --hosts and --cluster, for commands that make one run.
struct HostChoice {
  // Called once the run has begun. What it returns is kept until the run has ended.
  using Started = std::function<std::shared_ptr<void>(const HostDirectory&)>;

  void add_to(CLI::App& app);
  // Starts a run on these hosts and waits for its end. Then `client` can conclude it. `cluster down` waits
  // for as long as what this returns is kept.
  [[nodiscard]] std::unique_ptr<HostHold> carry_out(Client& client, const std::string& run,
                                                    const ScenarioBundle& bundle, const RunOptions& options,
                                                    ProgressLine* progress,
                                                    const Started& started = {}) const;

  unsigned count = 0;  // 0 means one here, or all of a cluster.
  std::filesystem::path cluster;
  double patience_s = to_seconds(OutageWait::kUsualPatience);
};

}  // namespace skein
