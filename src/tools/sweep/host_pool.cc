#include "tools/sweep/host_pool.hh"

#include <algorithm>

namespace skein {

HostPool::HostPool(size_t hosts, size_t jobs, GroupSize size) : size_(size), groups_(jobs) {
  for (size_t host = 0; host < hosts; ++host)
    (host < jobs * size.wanted ? groups_[host / size.wanted] : spares_).push_back(host);
}

HostPool::Hosts HostPool::muster(size_t job, const RollCall& call_roll) {
  Hosts& group = groups_[job];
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
