#pragma once

#include <array>
#include <memory>
#include <vector>

#include "model/traffic/chosen_lanes.hh"
#include "model/traffic/flow_record.hh"

namespace skein {

// Steps many flows at once, one in each lane of a vector. Each round takes one step of every flow that has
// one left, and then compacts the flows that remain. The results are those of Sources, whatever the vector's
// width.
class Rounds {
 public:
  static constexpr size_t kMostFlows = 2048;

  // One array for each field, a fixed way apart, so that one register finds them all.
  struct alignas(64) Lanes {
    template <typename T>
    using Field = std::array<T, kMostFlows + kMostLanes>;

    Field<double> at_ns, until_ns, first_birth_ns;
    // A flow's Gaps, or the three means of its Bursts. Until the first round they are what those follow from:
    // its peak rate, which is negative if it has pieces, and the rates at which its on and off periods end.
    std::array<Field<double>, 3> law;
    Field<double> born_share;  // Only for Bursts.
    Field<uint64_t> counter, name;
    // Of the flows that are done.
    Field<double> next_ns, piece_end_ns;
    Field<uint64_t> last_counter, last_name;
    uint32_t flows = 0, done = 0;
  };
  static_assert(sizeof(Gaps) == 3 * sizeof(double), "Each parameter of a law needs an array in Lanes");

  // What a flow's law follows from.
  struct Pace {
    double peak = 0;  // Packets a second, while it is on.
    const OnOff& periods;
  };

  bool is_empty() const { return lanes_->flows == 0; }

  // For draw() or pass_over(). Requires that the flow's next birth is before `until_ns`.
  void add(uint64_t name, const FlowRecord& flow, Pace pace, double until_ns) {
    if (flow.has_pieces()) pace.peak = -pace.peak;
    add(name, pace, flow.next_ns, flow.counter, until_ns);
  }
  // Steps each flow to its `until_ns`, puts the births in `space` after the first `kept`, and returns how
  // many it then has. They must be within 4 s from `origin_ns`. Each is a number that sorts by time, and then
  // by its tag, which is the lower half of its flow's name plus BirthBins::tranche_of() its time.
  size_t draw(double origin_ns, std::vector<uint64_t>& space, size_t kept);
  static Nanos time_of(uint64_t birth) { return Nanos{birth >> 32}; }
  static uint32_t tag_of(uint64_t birth_or_name) { return static_cast<uint32_t>(birth_or_name); }
  // The same without the births.
  void pass_over();

  // For skip_pieces(), with Bursts::Piece::counter of the piece that the flow is in.
  void add_piece(uint64_t name, const FlowRecord& flow, Pace pace, uint64_t counter, double until_ns) {
    lanes_->born_share[lanes_->flows] = pace.periods.born_share;
    add(name, pace, flow.piece_end_ns(), counter, until_ns);
  }
  // Does Sources::skip_pieces() for each flow.
  void skip_pieces();

  // After any of the three it has no flows, and these tell what became of them.
  const Lanes& results() const { return *lanes_; }

 private:
  void add(uint64_t name, Pace pace, double at_ns, uint64_t counter, double until_ns) {
    Lanes& lanes = *lanes_;
    const size_t at = lanes.flows++;
    lanes.at_ns[at] = at_ns;
    lanes.counter[at] = counter;
    lanes.name[at] = name;
    lanes.until_ns[at] = until_ns;
    lanes.law[0][at] = pace.peak;
    lanes.law[1][at] = pace.periods.on_ends_per_s;
    lanes.law[2][at] = pace.periods.off_ends_per_s;
  }

  std::unique_ptr<Lanes> lanes_ = std::make_unique<Lanes>();
};

}  // namespace skein
