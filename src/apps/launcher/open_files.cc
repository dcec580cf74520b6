#include "apps/launcher/open_files.hh"

#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>

#include "base/errors.hh"

namespace skein {

// The host has an endpoint's four sockets and an application's gate. The output's relay has an application's
// two pipes and two files. The sandbox's init and its helper have fewer than the host, but for
// init's two of each image's layer.
void require_open_files(const Scenario& scenario, const Placement& placement, HostId host) {
  constexpr rlim_t kForTheRest = 128;
  const auto endpoints = static_cast<rlim_t>(std::ranges::count(placement.host_of_endpoint, host));
  const auto apps = static_cast<rlim_t>(std::ranges::count(
      scenario.apps, host, [&](const App& app) { return placement.host_of_endpoint[app.endpoint]; }));
  rlim_t of_lans = 0;  // The host has two sockets of each device, and three files of their LAN.
  for (size_t endpoint = 0; endpoint < scenario.endpoints.size(); ++endpoint) {
    const size_t devices = scenario.endpoints[endpoint].devices.size();
    if (placement.host_of_endpoint[endpoint] == host && devices > 0) of_lans += 2 * devices + 3;
  }
  const auto in_images = static_cast<rlim_t>(std::ranges::count_if(scenario.apps, [&](const App& app) {
    return app.image && placement.host_of_endpoint[app.endpoint] == host;
  }));
  const rlim_t needed = kForTheRest + std::max(4 * endpoints + of_lans + apps + 2 * in_images, 4 * apps);
  rlimit limit{};
  check_call(getrlimit(RLIMIT_NOFILE, &limit), "read the limit on open files");
  if (needed <= limit.rlim_max) return;
  throw std::runtime_error(fmt::format(
      "{} endpoints and {} applications need more than the {} open files that this host may have; raise "
      "`ulimit -Hn` to {}, in /etc/security/limits.conf or with a unit's LimitNOFILE",
      endpoints, apps, limit.rlim_max, needed));
}

}  // namespace skein
