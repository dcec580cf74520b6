#pragma once

#include "tools/client/launch.hh"

namespace skein {

// A rehearsal on some of a cluster's hosts, as its client sees it. It ends as this is destroyed.
class Rehearser {
 public:
  // Returns once it has begun. Its traffic lasts at least `longest`. Throws InputError for a scenario that
  // the hosts refuse, and others if a host fails.
  Rehearser(const HostDirectory& directory, const std::vector<HostSpec>& hosts, const ScenarioBundle& bundle,
            const RunOptions& options, Nanos longest);
  ~Rehearser();

  // From each host.
  std::vector<Rehearsed> reports();

 private:
  const HostDirectory& directory_;
  std::vector<std::unique_ptr<ControlChannel>> channels_;
};

}  // namespace skein
