#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "dataplane/scheduler/window.hh"

namespace skein {

// Keeps packets in order on a wire that has no queue, and so takes them in any order. Only a fall in its
// delay could let one overtake another, and only until all from before it have arrived. Those that enter
// during such a spell must be given in order, after all earlier ones and before any later.
class WireOrder {
 public:
  // For each epoch in turn, before any of its packets.
  void note_delay(RunTime from, Nanos delay) {
    const Nanos before = std::exchange(delay_, delay);
    if (before <= delay) return;
    clear_at_ = std::max(clear_at_, from + before);
    add_spell(from, clear_at_ - delay);
  }

  // Likewise, if packets that enter from then `until` may owe a trace less delay than those before them.
  void add_spell(RunTime from, RunTime until) {
    const RunTime end = until + kWindow;  // Those that were kept back arrive 1 ns apart.
    if (spells_.empty() || spells_.back().end < from) spells_.push_back({from});
    spells_.back().end = std::max(spells_.back().end, end);
  }

  // The first moment from `time` on that is in a spell, or kNever.
  RunTime next_spell(RunTime time) const {
    const auto spell = std::ranges::upper_bound(spells_, time, {}, &Spell::end);
    return spell == spells_.end() ? kNever : std::max(spell->start, time);
  }

  RunTime book_arrival(RunTime enters, RunTime arrival) {
    if (next_spell(enters) == enters) arrival = std::max(arrival, last_arrival_ + Nanos{1});
    last_arrival_ = std::max(last_arrival_, arrival);
    return arrival;
  }

  void forget_before(RunTime time) {
    std::erase_if(spells_, [=](const Spell& spell) { return spell.end <= time; });
  }

 private:
  struct Spell {
    RunTime start{}, end{};
  };

  std::vector<Spell> spells_;
  Nanos delay_{0};
  RunTime clear_at_{};  // Every packet that entered before the last fall has arrived by then.
  RunTime last_arrival_{};
};

}  // namespace skein
