#include "dataplane/queue/codel.hh"

#include <cmath>

#include "base/bytes.hh"

namespace skein {
namespace {

class Codel final : public Backlog {
 public:
  Codel(Tickets& tickets, const Management& management) : tickets_(tickets), management_(management) {}

  void push(uint32_t number) override { queue_.push(tickets_, number); }
  Choice pop(RunTime now) override { return queue_.pop(tickets_, management_, now); }
  uint32_t victim() const override { return queue_.line().last; }
  void remove(uint32_t number) override { queue_.remove(tickets_, number); }
  void save(std::string& bytes) const override { queue_.save(bytes); }
  bool restore(std::string_view& bytes) override { return queue_.restore(bytes); }

 private:
  Tickets& tickets_;
  const Management management_;
  CodelLine queue_;
};

}  // namespace

Backlog::Choice CodelLine::pop(Tickets& tickets, const Management& management, RunTime now,
                               int64_t other_bytes) {
  const uint32_t number = tickets.remove(line_, line_.first);
  const Ticket& head = tickets[number];
  if (!must_signal(management, now - head.joined, line_.bytes + other_bytes, now)) return {number};
  return {number, head.ecn == Ecn::kNotEct ? Treatment::kDrop : Treatment::kMark};
}

void CodelLine::remove(Tickets& tickets, uint32_t number) {
  tickets.remove(line_, number);
  if (line_.empty()) stand_down();
}

bool CodelLine::must_signal(const Management& management, Nanos sojourn, int64_t bytes_left, RunTime now) {
  if (sojourn < management.target || bytes_left <= int64_t{kMtu}) {
    stand_down();
    return false;
  }
  above_since_ = std::min(above_since_, now);
  if (now - above_since_ < management.interval || (is_signalling_ && now < next_signal_)) return false;
  if (is_signalling_) {
    ++count_;
  } else {
    count_ = would_resume(management, now) ? count_ - count_at_start_ : 1;
    count_at_start_ = count_;
    next_signal_ = now;
    is_signalling_ = true;
  }
  next_signal_ +=
      Nanos{static_cast<int64_t>(static_cast<double>(management.interval.count()) / std::sqrt(count_))};
  return true;
}

void CodelLine::stand_down() {
  above_since_ = kNever;
  is_signalling_ = false;
}

void CodelLine::save(std::string& bytes) const {
  append_values(bytes, above_since_, next_signal_, count_, count_at_start_,
                static_cast<uint8_t>(is_signalling_));
}

bool CodelLine::restore(std::string_view& bytes) {
  uint8_t is_signalling = 0;
  const bool is_whole =
      take_values(bytes, above_since_, next_signal_, count_, count_at_start_, is_signalling);
  is_signalling_ = is_signalling != 0;
  return is_whole;
}

std::unique_ptr<Backlog> make_codel(Tickets& tickets, const Management& management) {
  return std::make_unique<Codel>(tickets, management);
}

}  // namespace skein
