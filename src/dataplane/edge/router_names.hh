#pragma once

#include <mutex>
#include <set>

#include "apps/sandbox/sandbox.hh"
#include "dataplane/access/addresses.hh"

namespace skein {

// Adds a router to an endpoint's /etc/hosts when a link of it first hears from it. An application learns a
// router's address only from its ICMP message, so the name is there in time. Any thread may call it.
class RouterNames {
 public:
  void introduce(const Network& network, NodeId router, const Sandbox& sandbox, uint32_t station) {
    const std::lock_guard lock{mutex_};
    const uint32_t first_link = sandbox.first_link_of(station);
    if (known_.emplace(first_link, router).second)
      sandbox.append_to_hosts_file(first_link, hosts_lines(network, router));
  }

 private:
  std::mutex mutex_;
  std::set<std::pair<uint32_t, NodeId>> known_;
};

}  // namespace skein
