#include "tools/sweep/shared_cuts.hh"

#include <fmt/format.h>

#include <sstream>

#include "base/errors.hh"
#include "model/placement/placement.hh"

namespace skein {

SharedCuts::SharedCuts(std::optional<unsigned> hosts, std::string_view earlier) : hosts_(hosts) {
  std::istringstream lines{std::string{earlier}};
  std::pair<std::string, unsigned> key;
  for (Given given;
       std::getline(lines >> key.first >> key.second >> given.satellites >> std::ws, given.value);)
    given_[key] = given;
}

void SharedCuts::recall(const std::string& run) {
  if (const auto found = given_.find({run, hosts_.value_or(0)}); found != given_.end())
    by_satellites_.emplace(found->second.satellites, found->second.value);
}

std::string SharedCuts::notes() const {
  std::string text;
  for (const auto& [key, given] : given_)
    text += fmt::format("{} {} {} {}\n", key.first, key.second, given.satellites, given.value);
  return text;
}

const std::string& SharedCuts::value_for(const Scenario& scenario, const std::string& run) {
  if (!hosts_) throw InputError("with background.slack the runs share one cut, so give --hosts for each");
  Scenario unpinned = scenario;
  for (Endpoint& endpoint : unpinned.endpoints) endpoint.host.clear();
  const Network network{std::move(unpinned)};
  std::string& value = by_satellites_[network.satellites()];
  if (value.empty()) {
    const Placement placement = place(network, Demand{network}, std::vector<std::string>(*hosts_));
    value = fmt::format(R"([{{at = "0 s", hosts = "{}"}}])", runs_text(placement.host_of_satellite));
  }
  given_[{run, *hosts_}] = {network.satellites(), value};
  return value;
}

}  // namespace skein
