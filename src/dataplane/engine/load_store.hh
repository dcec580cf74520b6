#pragma once

#include <map>
#include <mutex>

#include "model/topology/link_load.hh"

namespace skein {

// Where a host's workers leave their loads as each period ends. Any thread may call it.
class LoadStore {
 public:
  explicit LoadStore(unsigned workers) : workers_(workers) {}

  void add(LinkLoads share) {
    const std::lock_guard lock{mutex_};
    shares_[share.end].push_back(std::move(share));
  }

  // Every worker's share of the oldest period, or none if some worker has yet to finish it.
  std::vector<LinkLoads> take() {
    const std::lock_guard lock{mutex_};
    if (shares_.empty() || shares_.begin()->second.size() < workers_) return {};
    return std::move(shares_.extract(shares_.begin()).mapped());
  }

 private:
  const unsigned workers_;
  std::mutex mutex_;
  std::map<RunTime, std::vector<LinkLoads>> shares_;
};

}  // namespace skein
