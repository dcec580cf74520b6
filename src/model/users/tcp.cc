#include "model/users/tcp.hh"

#include <algorithm>
#include <cmath>
#include <utility>

namespace skein::tcp {
namespace {

using std::chrono::microseconds;

constexpr double kCubicC = 0.4, kCubicBeta = 717.0 / 1024;
constexpr double kRenoGain = 3 * (1 - kCubicBeta) / (1 + kCubicBeta);
constexpr double kLeastForHyStart = 16;

double cubic_rise(double seconds) { return kCubicC * seconds * seconds * seconds; }

// The inverse, to a millisecond. libm's cube root may differ between hosts.
Nanos time_to_rise(double packets) {
  int64_t ms = 0;
  for (int64_t bit = 1 << 17; bit != 0; bit /= 2)
    ms += cubic_rise(static_cast<double>(ms + bit) * 1e-3) <= packets ? bit : 0;
  return std::chrono::milliseconds{ms};
}

uint32_t whole_ms(RunTime time) { return static_cast<uint32_t>(to_ns(time) / 1'000'000); }

// The least that a total must grow by to have that digit.
uint32_t rise_to_digit(uint32_t total, uint32_t place, uint8_t digit) {
  const uint32_t unit = 1U << (kDigitBits * place), steps = static_cast<uint8_t>(digit - total / unit);
  return steps == 0 ? 0 : steps * unit - total % unit;
}

}  // namespace

// The numbers carry on, so the receiver need not know.
void TcpSender::connect(uint32_t packets) {
  TcpSender fresh;
  fresh.next_ = fresh.first_after_reduction_ = next_;
  fresh.settled_ = settled_;
  fresh.lost_ = lost_;
  fresh.late_ = late_;
  fresh.window_ = 1;
  fresh.threshold_ = kLargestWindow;
  fresh.unconfirmed_ = packets;
  fresh.must_say_reduced_ = true;
  *this = fresh;
}

// As RFC 2861 has it, the window halves for each timeout of idleness.
void TcpSender::resume(uint32_t packets, Nanos idle) {
  unconfirmed_ = packets;
  is_recovering_ = may_undo_ = false;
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
    if (is_past(first_after_reduction_))
      missing_ -= std::min<uint32_t>(missing_, settled_ - first_after_reduction_);
    first_after_reduction_ = next_ + 1;
  }
  if (expiries_ < kMostDoublings) ++expiries_;
  is_timing_ = false;
}

// As in RFC 8985, the window grows by quarters of the least round trip, up to the present round trip.
uint32_t TcpSender::reordering_code() const {
  const double window_us = std::min<double>(least_round_trip_us_ / 4.0 * (1 + widenings_), round_trip_us_);
  return std::min(static_cast<uint32_t>(std::ceil(std::sqrt(window_us / kReorderingUnitUs))),
                  kReorderingCodes - 1);
}

// RFC 6937 spreads a reduction over a round trip, by sending in proportion to the packets that arrive. Below
// the new window it sends one for each, and more once repairs arrive. The old window is taken to have been
// full.
bool TcpSender::may_send_in_recovery() const {
  const uint32_t sent = next_ - first_after_reduction_;
  const double arrived = reno_window_ - static_cast<int32_t>(first_after_reduction_ - settled_) - missing_;
  return sent == 0 ||
         (has_room() ? sent < arrived || released_ > 0 : sent < arrived * window_ / reno_window_);
}

uint32_t TcpSender::send(RunTime now) {
  if (!is_timing_) {
    is_timing_ = true;
    timed_ = next_;
    timed_at_ = now;
  }
  const uint32_t word =
      next_++ << kNumberAt | (round_trip_us_ == 0 ? kSyn : 0) | (must_say_reduced_ ? kWindowReduced : 0);
  must_say_reduced_ = false;
  // Linux pushes every second packet of a burst, and answers a push at once. So a pair's acknowledgement
  // comes when both have left the queue, and the next pair takes their room.
  is_amid_pair_ = !is_amid_pair_;
  if (released_ > 0) --released_;
  const double flight = is_recovering_ ? std::min<double>(window_, in_flight()) : window_;
  if (data_in_flight() < unconfirmed_ && flight >= kLeastWindowForPairs)
    return word | reordering_code() << kReorderingAt | (is_amid_pair_ ? 0 : kAnswerNow);
  return word | kAnswerNow | (in_flight() >> kDigitBits != 0 ? kAnswerInFull : 0);
}

TcpSender::News TcpSender::take(uint32_t acknowledgement, RunTime now, Control control) {
  is_amid_pair_ = false;
  const uint32_t came = ((acknowledgement >> kNumberAt) - (settled_ - lost_)) % kNumbers;
  if (came > in_flight()) return {};  // It was overtaken.
  const uint32_t place = (acknowledgement >> kWhichAt) % 4;
  const auto digit = static_cast<uint8_t>(acknowledgement >> kDigitAt);
  uint32_t lost = 0, late = 0;
  if (static_cast<Digit>(place) != Digit::kLate) {
    lost = rise_to_digit(lost_, place, digit);
    late = std::min<uint32_t>(lost, late_before_lost_);
    late_before_lost_ = static_cast<Digit>(place) == Digit::kLow ? 0 : late_before_lost_ - late;
  } else if (came != 0 || static_cast<int8_t>(digit - late_) > 0) {
    late = rise_to_digit(std::exchange(late_, digit), 0, digit);
    late_before_lost_ =
        std::min<uint32_t>(late_before_lost_ + late - std::min<uint32_t>(late, missing_), UINT8_MAX);
  }
  const uint32_t earlier = in_flight() - data_in_flight();
  settled_ += came + lost;
  lost_ += lost;
  // Numbers wrap, so one that is long past must not seem to come again.
  constexpr uint32_t kLongAgo = 1 << 30;
  if (is_past(first_after_reduction_ + kLongAgo)) first_after_reduction_ += kLongAgo / 2;
  if (is_done() || came + lost + late == 0) return {};
  if (round_trip_us_ == 0) return end_handshake({.lost = lost}, now, control);

  const uint32_t arrived = came - std::min(came, earlier) + std::min(late, missing_ + lost);
  News news{true, std::min(arrived, unconfirmed_), lost};
  if (unconfirmed_ != kEndless) unconfirmed_ -= news.confirmed;
  if (is_timing_ && is_past(timed_)) {
    is_timing_ = false;
    if (lost == 0 || settled_ == timed_ + 1) measure(news.round_trip = now - timed_at_, control);
  }
  const bool is_marked = (acknowledgement & kEcho) != 0;
  if (lost != 0 || late != 0 || is_marked || has_reduced_) answer_congestion(lost, late, is_marked, control);
  released_ = std::clamp(came + (lost == 0 && is_past(first_after_reduction_) ? 1 : 0), 1U, 3U);
  if (!is_recovering_ && data_in_flight() < unconfirmed_) grow(arrived, now, control);
  return news;
}

TcpSender::News TcpSender::end_handshake(News news, RunTime now, Control control) {
  if (!is_past(first_after_reduction_)) return {};  // It is the last connection's.
  // This may answer an earlier try than the one that is timed. Each left a timeout before the next.
  for (uint32_t later = std::min<uint32_t>(in_flight(), expiries_); later > 0; --later) {
    --expiries_;
    timed_at_ -= patience();
  }
  first_after_reduction_ = next_;
  is_timing_ = false;
  news.is_progress = true;
  measure(news.round_trip = now - timed_at_, control);
  return news;
}

void TcpSender::measure(Nanos round_trip, Control control) {
  const auto sample = static_cast<uint32_t>(std::clamp<int64_t>(round_trip / microseconds{1}, 1, INT32_MAX));
  if (round_trip_us_ == 0) {
    round_trip_us_ = least_round_trip_us_ = sample;
    window_ = kFirstWindow;
  }
  expiries_ = 0;
  if (must_widen_) {
    constexpr uint8_t kMostWidenings = 15;
    if (widenings_ < kMostWidenings) ++widenings_;
    reductions_ = 0;
    must_widen_ = false;
  }
  round_trip_us_ = (round_trip_us_ + sample) / 2;
  least_round_trip_us_ = std::min(least_round_trip_us_, sample);

  // HyStart ends slow start once a queue shows. Linux first hears eight more acknowledgements.
  constexpr double kHeardMeanwhile = 16;
  const uint32_t rise_us = std::clamp(least_round_trip_us_ / 8, 4'000U, 16'000U);
  if (control == Control::kCubic && window_ >= kLeastForHyStart && sample > least_round_trip_us_ + rise_us)
    threshold_ = std::min(threshold_, static_cast<float>(window_ + kHeardMeanwhile));
}

// The window is reduced once for all that befalls one window of packets, and their repairs.
void TcpSender::answer_congestion(uint32_t lost, uint32_t late, bool is_marked, Control control) {
  const uint32_t after_repairs = first_after_reduction_ + missing_;
  // The last of them shows to be missing only as the next ones come.
  if (is_past(after_repairs + (window_ < kLeastWindowForPairs ? 1 : kDuplicates))) has_reduced_ = false;
  if (is_past(after_repairs - 1)) is_recovering_ = false;
  if ((lost > 0 || is_marked) && !has_reduced_) reduce(control);
  missing_ += lost - std::min(late, missing_ + lost);
  must_say_reduced_ = must_say_reduced_ || lost != 0;
  must_widen_ = must_widen_ || late != 0;
  // Like a D-SACK, the news that nothing was lost may come after the recovery.
  may_undo_ = may_undo_ && !is_marked;
  if (!may_undo_ || missing_ != 0) return;
  window_ = std::max(window_, reno_window_);
  threshold_ = std::max(threshold_, threshold_before_);
  is_recovering_ = has_reduced_ = may_undo_ = false;
  first_after_reduction_ = settled_;
}

void TcpSender::reduce(Control control) {
  const double whole = std::floor(window_);
  reno_window_ = whole;
  threshold_before_ = threshold_;
  if (++reductions_ == 0) widenings_ = 0;  // At the 16th, as in RFC 8985.
  peak_ = static_cast<float>(whole < peak_ ? whole * (1 + kCubicBeta) / 2 : whole);
  window_ = std::max(2.0, std::floor(whole * (control == Control::kCubic ? kCubicBeta : 0.5)));
  threshold_ = static_cast<float>(window_);
  first_after_reduction_ = next_;
  missing_ = singles_ = 0;
  has_curve_ = false;
  has_reduced_ = is_recovering_ = may_undo_ = must_say_reduced_ = true;
}

// HyStart also ends slow start once a round's acknowledgements have come with no pause for half a round trip.
// Linux answers nearly every packet of a slow start, so the pause is that for each packet.
void TcpSender::follow_train(uint32_t packets, RunTime now) {
  constexpr uint32_t kLongestGapMs = 2;
  const uint32_t gap_ms = whole_ms(now) - std::max(plateau_ms_, whole_ms(timed_at_));
  if (!is_timing_ || has_curve_ || gap_ms > packets * kLongestGapMs) return;
  plateau_ms_ = whole_ms(now);
  if (window_ >= kLeastForHyStart && now - timed_at_ > microseconds{least_round_trip_us_ / 2})
    threshold_ = static_cast<float>(std::floor(window_));
}

void TcpSender::grow(uint32_t packets, RunTime now, Control control) {
  // These may be duplicate acknowledgements, on which no window grows.
  if (packets == 1 && window_ >= kLeastWindowForPairs && singles_ + 1U < kDuplicates) {
    ++singles_;
    return;
  }
  packets += singles_;
  singles_ = 0;
  if (control == Control::kCubic && window_ < threshold_) follow_train(packets, now);
  if (window_ < threshold_) {
    window_ = std::min<double>(threshold_, window_ + packets);
    return;
  }
  const double rounds = packets / std::floor(window_);
  if (control == Control::kReno) {
    window_ = std::min<double>(window_ + rounds, kLargestWindow);
    return;
  }
  if (!has_curve_) {
    has_curve_ = true;
    reno_window_ = window_;
    peak_ = std::max(peak_, static_cast<float>(window_));
    plateau_ms_ = whole_ms(now + time_to_rise(peak_ - window_));
  }
  reno_window_ += kRenoGain * rounds;
  const double target = peak_ + cubic_rise(to_seconds(now + microseconds{least_round_trip_us_} -
                                                      RunTime{std::chrono::milliseconds{plateau_ms_}}));
  const double on_curve = window_ + std::clamp(target - window_, 0.0, window_ / 2) * rounds;
  window_ = std::min<double>(std::max(on_curve, reno_window_), kLargestWindow);
}

}  // namespace skein::tcp
