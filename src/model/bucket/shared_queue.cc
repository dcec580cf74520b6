#include "model/bucket/shared_queue.hh"

namespace skein {
namespace {

constexpr Nanos kRecentHalfLife = std::chrono::milliseconds{100};
constexpr int64_t kWholeLink = 1 << 16;

// The part of kWholeLink that a user has lately taken. One that falls silent is soon forgotten: it is taken
// to send no more than four full packets in as long as it has been silent.
int64_t recent_share(const SharedQueue::User& user, const Limiter& limiter, RunTime now) {
  const auto share = [&](double bytes, Nanos span) { return bytes / limiter.bytes_in(span); };
  double recent = share(static_cast<double>(user.recent_bytes),
                        kRecentHalfLife + now.time_since_epoch() % kRecentHalfLife);
  if (now > user.last_leaves) recent = std::min(recent, share(6000, now - user.last_leaves));
  return static_cast<int64_t>(std::min(recent, 1.0) * kWholeLink);
}

}  // namespace

std::optional<RunTime> SharedQueue::pass(const Limiter& limiter, uint32_t user, RunTime now, uint32_t bytes) {
  drain_until(now);
  const auto found = std::ranges::find(users_, user, &User::number);
  const User before = found == users_.end() ? User{user} : *found;
  const Ticks wait = wait_behind(before, limiter);
  if (wait > limiter.queue) return std::nullopt;

  const Ticks cost = limiter.time_for(bytes), backlog = before.backlog + cost;
  const Ticks takes = wait + time_to_serve(backlog) - time_to_serve(before.backlog) + cost;
  if (takes > kLongestQueueWait) return std::nullopt;
  // After a rise in the rate, the user's earlier packets keep their times.
  const RunTime leaves = std::max(from_ticks(now + takes), before.last_leaves);
  if (found != users_.end()) users_.erase(found);
  add(now, {user, backlog, leaves, before.recent_bytes + bytes});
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
  charged.last_leaves = std::max(charged.last_leaves, now);
  charged.recent_bytes += bytes;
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
  const int64_t halvings = std::clamp<int64_t>(
      now.time_since_epoch() / kRecentHalfLife - as_of_.time_since_epoch() / kRecentHalfLife, 0, 63);
  as_of_ = now;
  const std::span backlogged{std::ranges::upper_bound(users_, Ticks{0}, {}, &User::backlog), users_.end()};
  int64_t busy = std::ssize(backlogged);
  for (const User& user : backlogged) {
    const Ticks step = std::min(user.backlog - served, spare / busy);
    served += step;
    spare -= step * busy--;
    if (served < user.backlog) break;
  }
  for (User& user : users_) {
    user.backlog -= std::min(user.backlog, served);
    user.recent_bytes >>= halvings;
  }
  std::erase_if(users_, [&](const User& user) {
    return user.backlog == Ticks{0} && user.last_leaves <= now && user.recent_bytes == 0;
  });
}

Ticks SharedQueue::time_to_serve(Ticks of_each) const {
  Ticks sum{0};
  for (const User& user : users_) sum += std::min(user.backlog, of_each);
  return sum;
}

// Until `own` has no backlog, each other user is sent as much, or all that it has and will get by then. That
// is concave in the wait, so Newton's method falls to it from above.
Ticks SharedQueue::wait_behind(const User& own, const Limiter& limiter) const {
  __extension__ using Wide = __int128;
  const Wide backlog = own.backlog.count();
  Wide wait = backlog * std::ssize(users_);
  while (wait > backlog) {
    Wide work = 0, spare = kWholeLink;
    for (const User& user : users_) {
      const int64_t share = recent_share(user, limiter, as_of_);
      const bool keeps_up = share * wait >= (backlog - user.backlog.count()) * kWholeLink;
      work += keeps_up ? backlog : user.backlog.count();
      spare -= keeps_up ? 0 : share;
    }
    const Wide better = (work * kWholeLink + spare - 1) / spare;
    if (better >= wait) break;
    wait = better;
  }
  return Ticks{static_cast<int64_t>(std::min<Wide>(wait, Ticks::max().count() / 2))};
}

}  // namespace skein
