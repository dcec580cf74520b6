#include <algorithm>

#include "base/bytes.hh"
#include "dataplane/queue/backlog.hh"

namespace skein {
namespace {

// The RFC's RTT_max is `interval`, and its p' is `base_`.
class DualPi2 final : public Backlog {
 public:
  DualPi2(Tickets& tickets, const Management& management)
      : tickets_(tickets),
        target_(management.target),
        period_(std::min(management.target, management.interval / 3)),
        alpha_(0.1 * to_seconds(period_) /
               (to_seconds(management.interval) * to_seconds(management.interval))),
        beta_(0.3 / to_seconds(management.interval)) {}

  void push(uint32_t number) override {
    update_until(tickets_[number].joined);
    tickets_.append(line_for(number), number);
  }

  Choice pop(RunTime now) override {
    update_until(now);
    const bool is_contested = !l4s_.empty() && !classic_.empty();
    const bool is_l4s = is_contested ? classic_credit_ <= 0 : classic_.empty();
    const uint32_t number = (is_l4s ? l4s_ : classic_).first;
    const Ticket& ticket = tickets_[tickets_.remove(line_for(number), number)];
    const Treatment treatment = is_l4s ? treat_l4s(now - ticket.joined) : treat_classic(ticket);
    if (!is_contested) classic_credit_ = 0;
    if (is_contested && treatment != Treatment::kDrop)
      classic_credit_ += (is_l4s ? 1 : -kL4sWeight) * ticket.bytes;
    return {number, treatment};
  }

  uint32_t victim() const override {
    const bool is_l4s = classic_.empty() || (!l4s_.empty() && tickets_.is_newer(l4s_.last, classic_.last));
    return (is_l4s ? l4s_ : classic_).last;
  }

  void remove(uint32_t number) override { tickets_.remove(line_for(number), number); }

  bool is_at_rest(RunTime now) override {
    update_until(now);
    return is_idle();
  }

  void save(std::string& bytes) const override {
    append_values(bytes, next_update_, last_wait_, base_, l4s_owed_, classic_owed_, classic_credit_);
  }
  bool restore(std::string_view& bytes) override {
    return take_values(bytes, next_update_, last_wait_, base_, l4s_owed_, classic_owed_, classic_credit_);
  }

 private:
  static constexpr double kCoupling = 2;
  static constexpr Nanos kRampStart = std::chrono::microseconds{800},
                         kRampLength = std::chrono::microseconds{400};
  static constexpr int64_t kL4sWeight = 15;  // Bytes for each classic one, while both kinds wait.

  Tickets::Line& line_for(uint32_t number) {
    const Ecn ecn = tickets_[number].ecn;
    return ecn == Ecn::kEct1 || ecn == Ecn::kCe ? l4s_ : classic_;
  }

  bool is_idle() const { return l4s_.empty() && classic_.empty() && base_ == 0 && last_wait_ == Nanos{0}; }
  bool is_overloaded() const { return kCoupling * base_ >= 1; }

  // Updates fall on whole periods of run time. They are made up for before a packet comes or goes.
  void update_until(RunTime now) {
    for (; next_update_ <= now; next_update_ += period_) {
      if (is_idle()) next_update_ += (now - next_update_) / period_ * period_;
      Nanos wait{0};
      for (const Tickets::Line* line : {&l4s_, &classic_}) {
        if (!line->empty()) wait = std::max(wait, next_update_ - tickets_[line->first].joined);
      }
      base_ = std::clamp(base_ + alpha_ * to_seconds(wait - target_) + beta_ * to_seconds(wait - last_wait_),
                         0.0, 1.0);
      last_wait_ = wait;
    }
  }

  // Signals come evenly at their likelihood, and are not drawn.
  static bool recurs(double& owed, double likelihood) {
    if ((owed += likelihood) <= 1) return false;
    owed -= 1;
    return true;
  }

  Treatment treat_l4s(Nanos sojourn) {
    if (is_overloaded()) return recurs(l4s_owed_, base_ * base_) ? Treatment::kDrop : Treatment::kMark;
    const double own =
        l4s_.packets > 1 ? std::min(to_seconds(sojourn - kRampStart) / to_seconds(kRampLength), 1.0) : 0;
    return recurs(l4s_owed_, std::max(own, kCoupling * base_)) ? Treatment::kMark : Treatment::kNone;
  }

  Treatment treat_classic(const Ticket& ticket) {
    if (!recurs(classic_owed_, base_ * base_)) return Treatment::kNone;
    return ticket.ecn == Ecn::kNotEct || is_overloaded() ? Treatment::kDrop : Treatment::kMark;
  }

  Tickets& tickets_;
  const Nanos target_, period_;
  const double alpha_, beta_;  // In Hz.
  Tickets::Line l4s_, classic_;
  RunTime next_update_{};
  Nanos last_wait_{0};
  double base_ = 0, l4s_owed_ = 0, classic_owed_ = 0;
  int64_t classic_credit_ = 0;
};

}  // namespace

std::unique_ptr<Backlog> make_dualpi2(Tickets& tickets, const Management& management) {
  return std::make_unique<DualPi2>(tickets, management);
}

}  // namespace skein
