#pragma once

#include "dataplane/queue/backlog.hh"

namespace skein {

// One line of packets under CoDel's control law (RFC 8289).
class CodelLine {
 public:
  const Tickets::Line& line() const { return line_; }

  void push(Tickets& tickets, uint32_t number) { tickets.append(line_, number); }
  // `other_bytes` wait for the same link in other lines. A link's last packet is never dropped.
  Backlog::Choice pop(Tickets& tickets, const Management& management, RunTime now, int64_t other_bytes = 0);
  // For when it has no packet at its turn.
  void stand_down();
  void remove(Tickets& tickets, uint32_t number);
  // Whether an episode of signals that began now would take up the last one's rate.
  bool would_resume(const Management& management, RunTime now) const {
    return count_ - count_at_start_ > 1 && now - next_signal_ < 16 * management.interval;
  }

  void save(std::string& bytes) const;
  bool restore(std::string_view& bytes);

 private:
  bool must_signal(const Management& management, Nanos sojourn, int64_t bytes_left, RunTime now);

  Tickets::Line line_;
  RunTime above_since_ = kNever, next_signal_{};
  uint32_t count_ = 0, count_at_start_ = 0;
  bool is_signalling_ = false;
};

}  // namespace skein
