#pragma once

#include <span>
#include <vector>

#include "model/traffic/sources.hh"

namespace skein {

// Steps many flows at once, one in each lane of a vector. Each round takes one birth from every flow that has
// one left, and then compacts the flows that remain. The results are those of FlowState::step(), whatever the
// vector's width.
class Rounds {
 public:
  // One array for each field. Times are whole nanoseconds, which doubles hold exactly.
  struct Progress {
    std::vector<double> next_ns;
    std::vector<uint64_t> counter, name;
    size_t size = 0;
  };
  struct Lanes {
    Progress active, done;
    std::vector<double> until_ns, short_ns, long_ns, long_share;
  };
  static_assert(sizeof(Gaps) == 3 * sizeof(double), "Each parameter of Gaps needs an array in Lanes");

  // Forgets all flows, and makes room for `most`.
  void start(size_t most);
  // Requires that the flow's next birth is before `until`.
  void add(uint32_t name, const FlowState& state, const Gaps& gaps, RunTime until) {
    const size_t at = lanes_.active.size++;
    lanes_.active.next_ns[at] = static_cast<double>(to_ns(state.next_birth));
    lanes_.active.counter[at] = state.counter;
    lanes_.active.name[at] = name;
    lanes_.until_ns[at] = static_cast<double>(to_ns(until));
    lanes_.short_ns[at] = gaps.short_ns;
    lanes_.long_ns[at] = gaps.long_ns;
    lanes_.long_share[at] = gaps.long_share;
  }

  // Steps each flow to its `until`, puts the births in `space` after the first `kept`, and returns how many
  // it then has. They must be within 4 s from `origin`. Each is a number that sorts by time, and then by its
  // flow's name.
  size_t draw(RunTime origin, std::vector<uint64_t>& space, size_t kept);
  static Nanos time_of(uint64_t birth) { return Nanos{birth >> 32}; }
  static uint32_t name_of(uint64_t birth) { return static_cast<uint32_t>(birth); }
  // The same without the births.
  void pass_over();

  // After either, gives `visit` each flow's name, next birth and counter.
  template <typename Visit>
  void for_each_flow(Visit&& visit) const {
    const Progress& done = lanes_.done;
    for (size_t at = 0; at < done.size; ++at) {
      visit(static_cast<uint32_t>(done.name[at]), run_time(static_cast<int64_t>(done.next_ns[at])),
            done.counter[at]);
    }
  }

 private:
  Lanes lanes_;
};

}  // namespace skein
