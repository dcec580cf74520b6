#include "tools/sweep/shared_cuts.hh"

#include <fmt/format.h>

#include "base/errors.hh"
#include "model/placement/placement.hh"

namespace skein {

const std::string& SharedCuts::value_for(const Scenario& scenario) {
  if (!hosts_) throw InputError("with background.slack the runs share one cut, so give --hosts for each");
  Scenario unpinned = scenario;
  for (Endpoint& endpoint : unpinned.endpoints) endpoint.host.clear();
  const Network network{std::move(unpinned)};
  std::string& value = by_satellites_[network.satellites()];
  if (value.empty()) {
    const Placement placement = place(network, Demand{network}, std::vector<std::string>(*hosts_));
    value = fmt::format(R"([{{at = "0 s", hosts = "{}"}}])", runs_text(placement.host_of_satellite));
  }
  return value;
}

}  // namespace skein
