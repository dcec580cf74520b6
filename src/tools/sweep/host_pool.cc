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
  for (; doubts_.size() < hosts; doubts_.emplace_back()) spares_.push_back(doubts_.size());
  groups_.resize(std::min(doubts_.size() / size_.wanted, most_jobs_));
  return groups_.size();
}

HostPool::Hosts& HostPool::group_of(size_t job) {
  const std::lock_guard list(groups_mutex_);
  return groups_[job];
}

HostPool::Hosts HostPool::muster(size_t job, const RollCall& call_roll, Moment now, const Hosts& named) {
  Hosts& group = group_of(job);
  if (group.size() == size_.wanted && call_roll(group) == group) return group;
  const std::lock_guard lock(mutex_);
  spares_.insert(spares_.end(), group.begin(), group.end());
  std::ranges::sort(spares_);
  group.clear();
  Hosts up = call_roll(spares_);
  if (up.size() < size_.least) return {};
  const auto rank_of = [&](size_t host) {
    if (std::ranges::count(named, host) > 0) return -1;
    return now < doubts_[host].until ? doubts_[host].failures : 0;
  };
  std::ranges::stable_sort(up, {}, rank_of);
  const auto trusted = std::ranges::count_if(up, [&](size_t host) { return rank_of(host) <= 0; });
  up.resize(std::clamp(static_cast<size_t>(trusted), size_.least, size_.wanted));
  std::ranges::sort(up);
  std::erase_if(spares_, [&](size_t host) { return std::ranges::binary_search(up, host); });
  return group = std::move(up);
}

void HostPool::note_start(size_t job, bool has_started, Moment now) {
  constexpr Nanos kDoubtOfFailure = std::chrono::minutes{3};
  Hosts& group = group_of(job);
  const std::lock_guard lock(mutex_);
  for (const size_t host : group) {
    const int failures = has_started ? 0 : doubts_[host].failures + 1;
    doubts_[host] = {failures, now + failures * kDoubtOfFailure};
  }
  if (has_started) return;
  spares_.insert(spares_.end(), group.begin(), group.end());
  group.clear();
}

}  // namespace skein
