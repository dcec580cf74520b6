#include "tools/sweep/host_pool.hh"

#include <algorithm>

namespace skein {

HostPool::HostPool(size_t hosts, size_t most_jobs, GroupSize size) : size_(size), most_jobs_(most_jobs) {
  const size_t grouped = grow_to(hosts) * size.wanted;
  for (size_t host = 0; host < grouped; ++host) groups_[host / size.wanted].push_back(host);
  std::erase_if(spares_, [&](size_t host) { return host < grouped; });
}

size_t HostPool::grow_to(size_t hosts) {
  const std::lock_guard lock(mutex_), list(groups_mutex_);
  for (; hosts_ < hosts; ++hosts_) spares_.push_back(hosts_);
  groups_.resize(std::min(hosts_ / size_.wanted, most_jobs_));
  return groups_.size();
}

HostPool::Hosts HostPool::muster(size_t job, const RollCall& call_roll) {
  std::unique_lock list(groups_mutex_);
  Hosts& group = groups_[job];
  list.unlock();
  if (group.size() == size_.wanted && call_roll(group) == group) return group;
  const std::lock_guard lock(mutex_);
  spares_.insert(spares_.end(), group.begin(), group.end());
  std::ranges::sort(spares_);
  group.clear();
  Hosts up = call_roll(spares_);
  if (up.size() < size_.least) return {};
  up.resize(std::min(up.size(), size_.wanted));
  std::erase_if(spares_, [&](size_t host) { return std::ranges::binary_search(up, host); });
  return group = std::move(up);
}

}  // namespace skein
