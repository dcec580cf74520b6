#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "base/prefetch.hh"
#include "dataplane/packet/real_packet.hh"

namespace skein {

// The packets on their way down to one endpoint, in order of packet->time. Most come in that order and need
// no sorting. Around a handover two links feed it.
class ReleaseQueue {
 public:
  // The packet is kept for `hold` past its time, and so are those behind it.
  void push(RealHandle packet, Nanos hold) {
    Held held{packet->time, hold, packet->entry.bytes, std::move(packet)};
    if (line_.empty() || line_.back().due <= held.due) return line_.push_back(std::move(held));
    passing_.push_back(std::move(held));
    std::push_heap(passing_.begin(), passing_.end(), is_later);
  }

  // When the first may be released, or kNever.
  RunTime next_release() const { return ready_.empty() ? next_held() : ready_.front()->time; }

  // The first `most` or fewer of those that may be released at `now`. The caller removes what it releases.
  // They have waited for milliseconds, so this starts to bring them back into the cache.
  std::deque<RealHandle>& ready(RunTime now, size_t most) {
    while (ready_.size() < most && !line_.empty() && next_held() <= now) {
      Held held = pop_held();
      held.packet->prefetch_fields();
      prefetch_all(std::span{held.packet->payload.data(), held.bytes});
      ready_.push_back(std::move(held.packet));
    }
    return ready_;
  }

 private:
  struct Held {
    RunTime due{};
    Nanos hold{0};
    uint16_t bytes = 0;
    RealHandle packet;
  };

  static bool is_later(const Held& a, const Held& b) { return a.due > b.due; }
  bool is_passed() const { return !passing_.empty() && is_later(line_.front(), passing_.front()); }

  RunTime next_held() const {
    if (line_.empty()) return kNever;
    const Held& first = is_passed() ? passing_.front() : line_.front();
    return first.due + first.hold;
  }

  Held pop_held() {
    Held held;
    if (is_passed()) {
      std::pop_heap(passing_.begin(), passing_.end(), is_later);
      held = std::move(passing_.back());
      passing_.pop_back();
    } else {
      held = std::move(line_.front());
      line_.pop_front();
    }
    return held;
  }

  std::deque<Held> line_;
  // A heap. Each is due before the last of `line_`, so `line_` is never empty while this is not.
  std::vector<Held> passing_;
  std::deque<RealHandle> ready_;
};

}  // namespace skein
