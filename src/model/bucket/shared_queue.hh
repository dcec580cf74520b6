#pragma once

#include <optional>
#include <span>
#include <vector>

#include "model/bucket/limiter.hh"

namespace skein {

// A link whose rate is split evenly between the users that have a backlog. With one user it is a FIFO.
//
// It holds no packets. The backlogs drain as a fluid, and they decide what is dropped, so each user's
// throughput is its max-min share. A packet is told on arrival when it will leave, if until its turn the
// other users go on sending at their recent rates.
// Each call takes time in proportion to the users that have sent lately.
class SharedQueue {
 public:
  struct User {
    uint32_t number = 0;
    Ticks backlog{0};  // The time that the whole link would need for it.
    RunTime last_leaves{};
    uint64_t recent_bytes = 0;  // Halved every 100 ms.
  };

  // When the packet leaves, or nothing if it would wait longer than the limiter's queue for its turn.
  // Here and below, `now` never goes back.
  std::optional<RunTime> pass(const Limiter& limiter, uint32_t user, RunTime now, uint32_t bytes);
  // Adds to the user's backlog what it has sent some other way, whether or not there is room.
  void charge(const Limiter& limiter, uint32_t user, RunTime now, uint32_t bytes);
  // From `now` on, a byte takes `stretch` times as long.
  void change_rate(RunTime now, double stretch);

  // As of the last call. Users that have nothing left are forgotten.
  std::span<const User> users() const { return users_; }
  // Takes in one of another queue's users(), as of `now`.
  void add(RunTime now, const User& user);

 private:
  void drain_until(RunTime now);
  Ticks time_to_serve(Ticks of_each) const;
  Ticks wait_behind(const User& own, const Limiter& limiter) const;

  RunTime as_of_{};
  std::vector<User> users_;  // By backlog, the least first.
};

}  // namespace skein
