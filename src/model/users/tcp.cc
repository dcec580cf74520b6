#include "model/users/tcp.hh"

#include <algorithm>
#include <cmath>

namespace skein::tcp {
namespace {

using std::chrono::microseconds;

constexpr double kCubicC = 0.4, kCubicBeta = 717.0 / 1024;
constexpr double kRenoGain = 3 * (1 - kCubicBeta) / (1 + kCubicBeta);

double cubic_rise(double seconds) { return kCubicC * seconds * seconds * seconds; }

// The inverse, to a millisecond. libm's cube root may differ between hosts.
Nanos time_to_rise(double packets) {
  int64_t ms = 0;
  for (int64_t bit = 1 << 17; bit != 0; bit /= 2)
    ms += cubic_rise(static_cast<double>(ms + bit) * 1e-3) <= packets ? bit : 0;
  return std::chrono::milliseconds{ms};
}

}  // namespace

// The numbers carry on, so the receiver need not know.
void TcpSender::connect(uint32_t packets) {
  TcpSender fresh;
  fresh.next_ = fresh.settled_ = next_;
  fresh.count_heard_ = count_heard_;
  fresh.window_ = 1;
  fresh.threshold_ = kLargestWindow;
  fresh.unconfirmed_ = packets;
  fresh.must_say_reduced_ = true;
  *this = fresh;
}

// As RFC 2861 has it, the window halves for each timeout of idleness.
void TcpSender::resume(uint32_t packets, Nanos idle) {
  unconfirmed_ = packets;
  if (idle <= patience()) return;
  threshold_ = std::max(threshold_, static_cast<float>(0.75 * window_));
  const auto halvings = static_cast<int>(std::min<int64_t>(idle / patience(), 30));
  window_ = std::max(std::min(window_, kFirstWindow), std::floor(window_ / (1 << halvings)));
  has_curve_ = false;
}

Nanos TcpSender::patience() const {
  constexpr Nanos kFirst = std::chrono::seconds{1}, kMargin = std::chrono::milliseconds{200},
                  kLongest = std::chrono::seconds{120};
  return std::min((round_trip_us_ == 0 ? kFirst : microseconds{round_trip_us_} + kMargin) * (1 << expiries_),
                  kLongest);
}

void TcpSender::expire(Control control) {
  constexpr uint8_t kMostDoublings = 10;
  if (round_trip_us_ != 0) {
    if (!has_reduced_) reduce(control);
    window_ = 1;
    is_recovering_ = may_undo_ = false;
  }
  first_after_reduction_ = next_ + 1;
  expiries_ += expiries_ < kMostDoublings ? 1 : 0;
  is_timing_ = false;
}

TcpSender::News TcpSender::take(uint32_t acknowledgement, RunTime now, Control control) {
  const uint32_t covered = ((acknowledgement >> kNumberAt) - settled_) % kNumbers;
  const uint32_t counted = ((acknowledgement >> kCountAt) - count_heard_ - 1) % kCounts + 1;
  if (covered > in_flight() || (covered == 0 && counted > kCounts / 2)) return {};  // It was overtaken.
  const uint32_t came = std::min(counted, covered + missing_);
  const auto lost = static_cast<int32_t>(covered - came);  // Below 0 if some that were given up have come.
  settled_ += covered;
  count_heard_ += counted;

  News news{std::min(came, unconfirmed_), static_cast<uint32_t>(std::max(lost, 0))};
  if (unconfirmed_ != kEndless) unconfirmed_ -= news.confirmed;
  if (round_trip_us_ == 0) {
    if (covered == 0) return news;  // It is the last connection's.
    // This may answer an earlier try than the one that is timed. Each left a timeout before the next.
    for (uint32_t later = std::min<uint32_t>(in_flight(), expiries_); later > 0; --later) {
      --expiries_;
      timed_at_ -= patience();
    }
    is_timing_ = false;
    measure(news.round_trip = now - timed_at_, control);
    return news;
  }
  if (is_timing_ && is_past(timed_)) {
    is_timing_ = false;
    if (lost <= 0 || settled_ == timed_ + 1) measure(news.round_trip = now - timed_at_, control);
  }
  const bool is_marked = (acknowledgement & kEcho) != 0;
  if (lost != 0 || is_marked || has_reduced_) answer_congestion(lost, is_marked, control);
  if (!is_recovering_ && in_flight() < unconfirmed_) grow(came, now, control);
  return news;
}

void TcpSender::measure(Nanos round_trip, Control control) {
  const auto sample = static_cast<uint32_t>(std::clamp<int64_t>(round_trip / microseconds{1}, 1, INT32_MAX));
  if (round_trip_us_ == 0) {
    round_trip_us_ = least_round_trip_us_ = sample;
    window_ = kFirstWindow;
  }
  expiries_ = 0;
  round_trip_us_ = (round_trip_us_ + sample) / 2;
  least_round_trip_us_ = std::min(least_round_trip_us_, sample);

  // HyStart ends slow start once a queue shows. Linux first hears eight more acknowledgements.
  constexpr double kLeastWindow = 16, kHeardMeanwhile = 16;
  const uint32_t rise_us = std::clamp(least_round_trip_us_ / 8, 4'000U, 16'000U);
  if (control == Control::kCubic && window_ >= kLeastWindow && sample > least_round_trip_us_ + rise_us)
    threshold_ = std::min(threshold_, static_cast<float>(window_ + kHeardMeanwhile));
}

// The window is reduced once for all that befalls one window of packets.
void TcpSender::answer_congestion(int32_t lost, bool is_marked, Control control) {
  // The last packet of that window shows to be missing only as the next one comes.
  if (is_past(first_after_reduction_ + 1)) has_reduced_ = false;
  if (is_past(first_after_reduction_ - 1)) is_recovering_ = false;
  if ((lost > 0 || is_marked) && !has_reduced_) reduce(control);
  missing_ += lost;
  may_undo_ = may_undo_ && is_recovering_ && !is_marked;
  if (!may_undo_ || missing_ != 0) return;
  window_ = std::max(window_, reno_window_);
  threshold_ = static_cast<float>(window_);
  is_recovering_ = has_reduced_ = false;
}

void TcpSender::reduce(Control control) {
  const double whole = std::floor(window_);
  reno_window_ = whole;
  peak_ = static_cast<float>(whole < peak_ ? whole * (1 + kCubicBeta) / 2 : whole);
  window_ = std::max(2.0, std::floor(whole * (control == Control::kCubic ? kCubicBeta : 0.5)));
  threshold_ = static_cast<float>(window_);
  first_after_reduction_ = next_;
  missing_ = 0;
  has_curve_ = false;
  has_reduced_ = is_recovering_ = may_undo_ = must_say_reduced_ = true;
}

void TcpSender::grow(uint32_t packets, RunTime now, Control control) {
  if (window_ < threshold_) {
    window_ = std::min<double>(threshold_, window_ + packets);
    return;
  }
  const double rounds = packets / window_;
  if (control == Control::kReno) {
    window_ = std::min<double>(window_ + rounds, kLargestWindow);
    return;
  }
  if (!has_curve_) {
    has_curve_ = true;
    reno_window_ = window_;
    peak_ = std::max(peak_, static_cast<float>(window_));
    plateau_at_ = now + time_to_rise(peak_ - window_);
  }
  reno_window_ += kRenoGain * rounds;
  const double target =
      peak_ + cubic_rise(to_seconds(now + microseconds{least_round_trip_us_} - plateau_at_));
  const double on_curve = window_ + std::clamp(target - window_, 0.0, window_ / 2) * rounds;
  window_ = std::min<double>(std::max(on_curve, reno_window_), kLargestWindow);
}

}  // namespace skein::tcp
