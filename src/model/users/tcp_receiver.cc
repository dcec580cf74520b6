#include "model/users/tcp_receiver.hh"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

namespace skein::tcp {
namespace {

// With no news the digits take turns, in case an acknowledgement was lost.
constexpr std::array kTurns{Digit::kHigh, Digit::kMiddle, Digit::kLow, Digit::kLow,
                            Digit::kLow,  Digit::kLate,   Digit::kLow, Digit::kLate};

bool is_before(uint32_t number, uint32_t other) { return static_cast<int32_t>(other - number) > 0; }

uint32_t reordering_window_us(uint32_t word) {
  const uint32_t code = (word >> kReorderingAt) % kReorderingCodes;
  return code * code * kReorderingUnitUs;
}

}  // namespace

int TcpReceiver::take(uint32_t word, RunTime now) {
  // A number that seems further ahead than this is behind.
  constexpr uint32_t kFurthestAhead = (kLargestWindow + kNumbers) / 2;
  const uint32_t gap = ((word >> kNumberAt) - next_) % kNumbers;
  const bool is_in_order = gap == 0 && older_.count == 0;
  const bool may_wait = is_in_order && !awaits_repair_ && (word & (kAnswerNow | Identity::kMarked)) == 0;
  if ((word & kWindowReduced) != 0) awaits_repair_ = false;
  if (is_in_order) {
    given_up_before_ = ++next_;
  } else if (gap > kFurthestAhead) {
    take_overtaken(next_ + gap - kNumbers);
  } else {
    const auto now_us = static_cast<uint32_t>(to_ns(now) / 1000);
    Holes& holes = older_.count == 0 ? older_ : newer_;
    if (gap != 0) holes = {holes.count + gap, next_ + gap, now_us};
    next_ += gap + 1;
    give_up_overdue(word, now_us);
  }
  echoes_ = (word & Identity::kMarked) != 0 || (echoes_ && (word & kWindowReduced) == 0);
  owes_answer_ = !owes_answer_ && may_wait;
  if ((word & kAnswerInFull) != 0) {
    tell_next(Digit::kHigh);
    return 3;
  }
  if (reordering_window_us(word) == 0 && gap <= kFurthestAhead) tell_next(Digit::kLow);
  return owes_answer_ ? 0 : 1;
}

uint32_t TcpReceiver::acknowledge() {
  const Digit which = kTurns[turn_++ % kTurns.size()];
  const auto place = static_cast<uint32_t>(which);
  const uint32_t digit = which == Digit::kLate ? late_ : static_cast<uint8_t>(lost_ >> (kDigitBits * place));
  const uint32_t came = next_ - lost_ - older_.count - newer_.count;
  return came << kNumberAt | digit << kDigitAt | place << kWhichAt | (echoes_ ? kEcho : 0);
}

void TcpReceiver::take_overtaken(uint32_t number) {
  has_seen_reordering_ = true;
  if (is_before(number, given_up_before_)) {
    ++late_;
    tell_next(Digit::kLate);
  } else if (!is_before(number, older_.end)) {
    --newer_.count;
  } else if (--older_.count == 0) {
    older_ = std::exchange(newer_, {});
  }
}

void TcpReceiver::give_up_overdue(uint32_t word, uint32_t now_us) {
  const uint32_t before = lost_;
  while (older_.count != 0 && (now_us - older_.since_us >= reordering_window_us(word) ||
                               (!has_seen_reordering_ && next_ - older_.end >= kDuplicates))) {
    lost_ += older_.count;
    given_up_before_ = older_.end;
    older_ = std::exchange(newer_, {});
  }
  if (lost_ == before) return;
  awaits_repair_ = true;
  const int highest_changed = (31 - std::countl_zero(lost_ ^ before)) / kDigitBits;
  tell_next(std::min(static_cast<Digit>(highest_changed), Digit::kHigh));
}

void TcpReceiver::tell_next(Digit digit) {
  turn_ = static_cast<uint8_t>(std::ranges::find(kTurns, digit) - kTurns.begin());
}

}  // namespace skein::tcp
