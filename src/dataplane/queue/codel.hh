#pragma once

#include "dataplane/queue/backlog.hh"

namespace skein {

// One line of packets under CoDel's control law (RFC 8289). Its last packet is never dropped.
class CodelLine {
 public:
  const Tickets::Line& line() const { return line_; }

  void push(Tickets& tickets, uint32_t number) { tickets.append(line_, number); }
  Backlog::Choice pop(Tickets& tickets, const Management& management, RunTime now);
  void remove(Tickets& tickets, uint32_t number);
  // Whether an episode of signals that began now would take up the last one's rate.
  bool would_resume(const Management& management, RunTime now) const {
    return count_ - count_at_start_ > 1 && now - next_signal_ < 16 * management.interval;
  }

  void save(std::string& bytes) const;
  bool restore(std::string_view& bytes);

 private:
  bool must_signal(const Management& management, Nanos sojourn, RunTime now);
  void stand_down();

  Tickets::Line line_;
  RunTime above_since_ = kNever, next_signal_{};
  uint32_t count_ = 0, count_at_start_ = 0;
  bool is_signalling_ = false;
};

}  // namespace skein
