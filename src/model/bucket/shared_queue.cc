#include "model/bucket/shared_queue.hh"

namespace skein {

std::optional<RunTime> SharedQueue::pass(const Limiter& limiter, uint32_t user, RunTime now, uint32_t bytes) {
  drain_until(now);
  const auto found = std::ranges::find(users_, user, &User::number);
  const User before = found == users_.end() ? User{user} : *found;
  if (time_to_serve(before.backlog) > limiter.queue) return std::nullopt;

  const Ticks cost = limiter.time_for(bytes), backlog = before.backlog + cost;
  const Ticks takes = time_to_serve(backlog) + cost;
  if (takes > kLongestQueueWait) return std::nullopt;
  // After a rise in the rate, the user's earlier packets keep their times.
  const RunTime leaves = std::max(from_ticks(now + takes), before.last_leaves);
  if (found != users_.end()) users_.erase(found);
  add(now, {user, backlog, leaves});
  return leaves;
}

void SharedQueue::charge(const Limiter& limiter, uint32_t user, RunTime now, uint32_t bytes) {
  drain_until(now);
  User charged{user};
  if (const auto found = std::ranges::find(users_, user, &User::number); found != users_.end()) {
    charged = *found;
    users_.erase(found);
  }
  charged.backlog += limiter.time_for(bytes);
  add(now, charged);
}

void SharedQueue::change_rate(RunTime now, double stretch) {
  drain_until(now);
  if (stretch == 1) return;
  constexpr std::chrono::duration<double, Ticks::period> kMost = kLongestQueueWait;
  for (User& user : users_)
    user.backlog = std::chrono::duration_cast<Ticks>(std::min(user.backlog * stretch, kMost));
}

void SharedQueue::add(RunTime now, const User& user) {
  as_of_ = now;
  users_.insert(std::ranges::upper_bound(users_, user.backlog, {}, &User::backlog), user);
}

void SharedQueue::drain_until(RunTime now) {
  Ticks spare = now - as_of_, served{0};
  as_of_ = now;
  int64_t busy = std::ssize(users_);
  for (const User& user : users_) {
    const Ticks step = std::min(user.backlog - served, spare / busy);
    served += step;
    spare -= step * busy--;
    if (served < user.backlog) break;
  }
  for (User& user : users_) user.backlog -= std::min(user.backlog, served);
  std::erase_if(users_,
                [&](const User& user) { return user.backlog == Ticks{0} && user.last_leaves <= now; });
}

Ticks SharedQueue::time_to_serve(Ticks of_each) const {
  Ticks sum{0};
  for (const User& user : users_) sum += std::min(user.backlog, of_each);
  return sum;
}

}  // namespace skein
