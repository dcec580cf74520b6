#include "tools/sweep/roster.hh"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/remark.hh"
#include "tools/client/host_directory.hh"
#include "tools/client/in_parallel.hh"

namespace skein {
namespace {

bool has_host(const std::vector<HostSpec>& hosts, const HostSpec& wanted) {
  return std::ranges::any_of(hosts, [&](const HostSpec& host) { return host.is_at(wanted); });
}

bool have_all_heard_of(const HostDirectory& directory, const std::vector<HostSpec>& newcomers) {
  const auto count_unknown = [&](size_t host) -> size_t {
    try {
      const auto setup = directory.connect(host)->ask<Setup>(AskSetup{}, HostDirectory::kAnswerWithin);
      return std::ranges::count_if(newcomers,
                                   [&](const HostSpec& each) { return !has_host(setup.hosts, each); });
    } catch (const NobodyListens&) {
      return 0;
    }
  };
  return std::ranges::max(in_parallel(directory.size(), count_unknown)) == 0;
}

}  // namespace

Cluster Roster::cluster() const {
  const std::lock_guard lock(mutex_);
  return cluster_;
}

size_t Roster::follow_file() {
  Cluster known = cluster();
  try {
    const Cluster file = load_cluster(known.file);
    std::vector<HostSpec> newcomers = file.hosts;
    std::erase_if(newcomers, [&](const HostSpec& host) { return has_host(known.hosts, host); });
    if (newcomers.empty() || !have_all_heard_of(HostDirectory(file), newcomers)) return known.hosts.size();
    for (const HostSpec& host : newcomers) {
      const auto namesake = std::ranges::find(known.hosts, host.name, &HostSpec::name);
      (namesake != known.hosts.end() ? *namesake : known.hosts.emplace_back()) = host;
      remark("skein: {} joins the sweep\n", host.name);
    }
  } catch (const std::runtime_error& error) {
    spdlog::debug("no host joins just now: {}", error.what());  // The file may be half edited.
  }
  const std::lock_guard lock(mutex_);
  cluster_ = std::move(known);
  return cluster_.hosts.size();
}

}  // namespace skein
