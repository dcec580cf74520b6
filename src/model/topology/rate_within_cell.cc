#include "model/topology/rate_within_cell.hh"

#include <cmath>

#include "model/topology/cells.hh"
#include "model/topology/link_rates.hh"

namespace skein {
namespace {

constexpr double kFullPacketBits = 8.0 * kFullPacketBytes;

// A traced link that always has a full packet to send, alone in its cell, by the rules of
// dataplane/cell/beam.hh. Times are nanoseconds since `from`.
class LoneMember {
 public:
  LoneMember(const TracedRates& rates, double cell_bps, double burst_bits, RunTime from, RunTime to)
      : rates_(rates), cell_bps_(cell_bps), burst_bits_(burst_bits), from_(from), end_(since_start(to)) {
    // What it has ready at `from` depends on the last few bursts.
    RunTime start = from;
    for (int steps = 0; steps < kStepsToSettle && start > RunTime{}; ++steps)
      start = std::max({rates.at(start - Nanos{1}).start, from - kLongestQueueWait, RunTime{}});
    cell_free_ = since_start(start) - kPacketsToSettle * turn_length();
    link_free_ = last_left_ = left_before_ = cell_free_;
    tokens_ = tokens_at(start);
    while (last_left_ < end_) {
      take_turn();
      skip_steady_turns();
    }
  }

  double rate_bps() const { return sent_bits_ * 1e9 / end_; }

 private:
  static constexpr double kPacketsToSettle = 8;
  static constexpr int kStepsToSettle = 8, kStepsToEarn = 1000;

  struct Step {
    double bits_per_ns = 0, start = 0, end = 0;
  };

  double turn_length() const { return kFullPacketBits * 1e9 / cell_bps_; }
  double horizon() const { return end_ + static_cast<double>(kLongestQueueWait.count()); }
  double since_start(RunTime time) const {
    return static_cast<double>(to_ns(std::min(time, from_ + std::chrono::days{1})) - to_ns(from_));
  }

  Step step_at(double time) {
    if (time >= step_.start && time < step_.end) return step_;
    const StepSeries::Step step = rates_.at(from_ + Nanos{static_cast<int64_t>(std::floor(time))});
    return step_ = {step.value / 1e9, std::min(since_start(step.start), time), since_start(step.end)};
  }

  // The link earns tokens while it is faster than the cell, spends them while it is slower, and loses them in
  // a gap. Each step further back narrows what it can have, from `least` to `most`. It is taken to begin with
  // none, since no link's rate counts its first burst.
  double tokens_at(RunTime time) const {
    double least = 0, most = burst_bits_, earned = 0;
    for (int steps = 0;
         least < most && steps < kStepsToEarn && rates_.is_measured(time - Nanos{1}) && time > RunTime{};
         ++steps) {
      const StepSeries::Step step = rates_.at(time - Nanos{1});
      const double if_none = std::clamp(earned, least, most);
      most = step.value == 0 ? if_none : std::clamp(earned + burst_bits_, least, most);
      least = if_none;
      const RunTime start = std::max(step.start, RunTime{});
      earned += (step.value - cell_bps_) * to_seconds(std::exchange(time, start) - start);
    }
    return std::clamp(earned, least, most);
  }

  double capacity(double time, double until, double most_bps = HUGE_VAL) {
    double bits = 0;
    for (; time < until; time = step_.end) {
      const Step step = step_at(time);
      bits += std::min(step.bits_per_ns, most_bps / 1e9) * (std::min(step.end, until) - time);
    }
    return bits;
  }

  // Returns how much of the packet whose turn it is they pay for.
  double spend_tokens(double turn) {
    if (burst_bits_ == 0 || link_free_ > turn) return 0;
    tokens_ =
        step_at(turn).bits_per_ns == 0 ? 0 : std::min(tokens_ + capacity(link_free_, turn), burst_bits_);
    const double spent = std::min(tokens_, kFullPacketBits);
    tokens_ -= spent;
    return spent;
  }

  double sent_by(double time, double bits) {
    constexpr double kRounding = 1e-3;  // A packet that uses up a step must not wait for the next.
    for (; time < horizon(); time = step_.end) {
      const Step step = step_at(time);
      const double room = step.bits_per_ns * (step.end - time);
      if (bits <= room + kRounding) return std::min(time + bits / step.bits_per_ns, step.end);
      bits -= room;
    }
    return time;
  }

  // An epoch may hold less than one packet. So each counts over all the time since the one before left, in
  // step with the lesser of the two rates. Epochs of any length then add up to the same.
  void count(double since, double left, double bits) {
    if (left < 0) return;
    const double whole = capacity(since, left, cell_bps_);
    if (whole > 0) {
      sent_bits_ += bits * capacity(std::max(since, 0.0), std::min(left, end_), cell_bps_) / whole;
    } else if (left < end_) {
      sent_bits_ += bits;
    }
  }

  void take_turn() {
    const double turn = std::max(cell_free_, left_before_);
    cell_free_ = turn + turn_length();
    const double unpaid = kFullPacketBits - spend_tokens(turn);
    link_free_ = sent_by(std::max(link_free_, turn), unpaid);
    double leaves = std::max({link_free_, cell_free_, last_left_});
    while (leaves < horizon() && step_at(leaves).bits_per_ns == 0 && step_at(leaves - 1).bits_per_ns == 0)
      leaves = step_at(leaves).end;
    count(last_left_, std::min(leaves, horizon()), kFullPacketBits);
    left_before_ = std::exchange(last_left_, leaves);
  }

  // Well inside a step, each packet is like the one before.
  void skip_steady_turns() {
    const Step step = step_at(left_before_);
    if (step.bits_per_ns == 0) return;
    const double period =
        tokens_ > 0 ? turn_length() : std::max(turn_length(), kFullPacketBits / step.bits_per_ns);
    const double spare_bits = step.bits_per_ns * turn_length() - kFullPacketBits;  // In each turn.
    const double until = std::min(step.end, end_);
    double packets = (until - last_left_) / period;
    if (tokens_ > 0 && spare_bits < 0) packets = std::min(packets, tokens_ / -spare_bits);
    packets = std::floor(packets) - kPacketsToSettle;
    const bool keeps_pace = std::fabs(last_left_ - left_before_ - period) < 1;
    steady_turns_ = std::exchange(steady_until_, until) == until && keeps_pace ? steady_turns_ + 1 : 0;
    if (packets <= 0 || steady_turns_ < kPacketsToSettle) return;
    count(last_left_, last_left_ + packets * period, packets * kFullPacketBits);
    for (double* time : {&cell_free_, &link_free_, &last_left_, &left_before_}) *time += packets * period;
    if (period == turn_length()) tokens_ = std::clamp(tokens_ + packets * spare_bits, 0.0, burst_bits_);
  }

  const TracedRates rates_;
  const double cell_bps_, burst_bits_;
  const RunTime from_;
  const double end_;
  Step step_;  // The last that was looked up.
  double cell_free_ = 0, link_free_ = 0;
  double last_left_ = 0, left_before_ = 0;  // Only two packets can have had their turns and not left.
  double sent_bits_ = 0;                    // Between the start and the end.
  double tokens_ = 0;                       // In bits, as of `link_free_`.
  double steady_until_ = 0;                 // The last so many turns were in the step that ends then.
  int steady_turns_ = 0;
};

}  // namespace

double rate_within_cell(const Network& network, uint32_t terminal, Direction direction, RunTime time,
                        double own_bps, const BucketChanges::Settings& settings) {
  const std::optional<uint32_t> cell = network.terminal_settings(terminal).cell;
  if (!cell) return own_bps;
  const double cell_bps = cell_limiter(network, *cell, direction, time).rate_bps();
  const std::optional<TracedRates> traced = traced_rates(network, terminal, direction, settings);
  const RunTime end = time + network.scenario().time.epoch;
  if (!traced || own_bps == 0 || traced->measured_from() >= end) return std::min(own_bps, cell_bps);
  const RunTime from = std::max(time, traced->measured_from());
  const LoneMember member{*traced, cell_bps, 8 * static_cast<double>(settings.bucket.burst_bytes), from, end};
  if (from == time) return member.rate_bps();
  const double share = to_seconds(end - from) / to_seconds(end - time), traced_bps = traced->mean(from, end);
  return std::min(own_bps - share * traced_bps, (1 - share) * cell_bps) + share * member.rate_bps();
}

double rate_within_cell(const Network& network, const Epoch& epoch, uint32_t endpoint, Direction direction) {
  const EndpointLink& link = epoch.endpoints[endpoint];
  const double own_bps = (direction == Direction::kUp ? link.up : link.down_link).rate_bps;
  if (!network.terminal_settings(endpoint).cell) return own_bps;
  const BucketChanges::Settings settings = terminal_changes(
      {network, *epoch.slot->version.calendar}, index_of(epoch.id), endpoint, link.satellite, direction);
  return rate_within_cell(network, endpoint, direction, epoch.start, own_bps, settings);
}

}  // namespace skein
