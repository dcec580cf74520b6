#pragma once

#include "base/time.hh"
#include "model/users/tcp_words.hh"

namespace skein::tcp {

// Finds losses as RACK does (RFC 8985). A missing packet is given up once the reordering window has passed,
// or, if no packet has ever been overtaken, once it is three numbers behind. There is no timer, since a
// sender says when no more may follow.
class TcpReceiver {
 public:
  // Returns how many acknowledgements to send now.
  int take(uint32_t word, RunTime now);
  // The next one's word.
  uint32_t acknowledge();

 private:
  // Missing packets, which are given up together.
  struct Holes {
    uint32_t count = 0;
    uint32_t end = 0, since_us = 0;  // The packet that showed the last of them, and when it came.
  };

  void take_overtaken(uint32_t number);
  void give_up_overdue(uint32_t word, uint32_t now_us);
  void tell_next(Digit digit);

  uint32_t next_ = 0;
  uint32_t lost_ = 0, given_up_before_ = 0;
  Holes older_, newer_;  // There are newer ones only while there are older ones.
  uint8_t late_ = 0;
  uint8_t turn_ = 0;  // Of the digits.
  bool owes_answer_ : 1 = false, echoes_ : 1 = false, has_seen_reordering_ : 1 = false;
  bool awaits_repair_ : 1 = false;  // Of a loss. Each packet is answered until then, as RFC 5681 asks.
};

}  // namespace skein::tcp
