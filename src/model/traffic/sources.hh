#pragma once

#include <map>
#include <span>
#include <vector>

#include "model/traffic/bursts.hh"
#include "model/traffic/demand.hh"

namespace skein {

// How far a flow has been drawn.
struct FlowState {
  RunTime next_birth{};
  uint64_t counter = 0;        // Of its random draws.
  RunTime piece_end = kNever;  // For a flow that is drawn as Bursts. Its next birth is before this.

  static FlowState at_first_birth(const Bursts::Piece& piece) {
    return {run_time(static_cast<int64_t>(piece.first_birth_ns)), piece.counter + Bursts::kAtFirstBirth,
            run_time(static_cast<int64_t>(piece.end_ns))};
  }
  // If this reaches `piece_end`, there is no birth then: call Sources::skip_pieces().
  void step(const Gaps& gaps) { next_birth += Nanos{static_cast<int64_t>(gaps.draw_ns(counter))}; }
};

// When every flow's packets are born: a pure function of the seed and the flow. They are those that
// step() gives from start() until stop().
class Sources {
 public:
  Sources(const Scenario& scenario, const Demand& demand) : Sources(scenario, demand.flows(), true) {}
  // Those of Demand::whole_flows(), if there are any. No flow has more packets than in these.
  static Sources whole(const Scenario& scenario, const Demand& demand) {
    return demand.whole_flows().empty() ? Sources{scenario, demand}
                                        : Sources{scenario, demand.whole_flows(), false};
  }

  std::span<const Flow> flows() const { return flows_; }
  FlowState start(uint32_t flow_number) const;
  void step(uint32_t flow_number, FlowState& state) const;
  // Leaves the flow's piece, and any others that end by `time`, for the first birth after them.
  void skip_pieces(uint32_t flow_number, FlowState& state, RunTime time) const;
  // Takes a flow that has been drawn further back to its first birth at or after `time`.
  void step_back(uint32_t flow_number, FlowState& state, RunTime time) const;

  // The law of a flow's gaps. Its births follow from this alone, however they are drawn, skipped or undone.
  Gaps law_of(const Flow& flow) const { return Gaps::of(flow.packets_per_s, entries_[flow.entry].periods); }
  // Those within its piece, if it has one.
  Gaps gaps(const Flow& flow, const FlowState& state) const {
    return state.piece_end == kNever ? law_of(flow) : Gaps{1e9 / drawn_peak(flow)};
  }
  Bursts bursts_of(const Flow& flow) const { return Bursts::at_peak(drawn_peak(flow), periods(flow)); }
  // Bursts::Piece::counter of the piece that a flow is in when it has this counter.
  uint64_t piece_counter(uint32_t flow_number, uint64_t counter) const {
    const uint64_t key = key_of(key_, flow_number), draws = (counter - key) * kInverseStep;
    return key + (draws >> Bursts::kPieceShift) * Bursts::kPieceStep;
  }
  const OnOff& periods(const Flow& flow) const { return entries_[flow.entry].periods; }
  RunTime stop(const Flow& flow) const { return entries_[flow.entry].stop; }
  // A flow's rate while it is on.
  double peak_packets_per_s(const Flow& flow) const {
    return flow.packets_per_s * entries_[flow.entry].periods.peak_over_mean;
  }
  // The rate whose gaps give that one, once they are rounded to whole nanoseconds and none is 0.
  double drawn_peak(const Flow& flow) const {
    const double peak = peak_packets_per_s(flow);
    return peak <= fast_from_ ? peak : drawn_peaks_.at(peak);
  }

 private:
  struct Entry {
    OnOff periods;
    RunTime start{}, stop{};
  };

  Sources(const Scenario& scenario, std::span<const Flow> flows, bool is_sampled);

  // Newton's method doubles the number of right bits at each round.
  static constexpr uint64_t kInverseStep = [] {
    uint64_t inverse = 1;
    for (int round = 0; round < 6; ++round) inverse *= 2 - kGoldenStep * inverse;
    return inverse;
  }();

  // Without its first birth.
  Bursts::Piece piece_of(uint32_t flow_number, const FlowState& state) const;

  std::span<const Flow> flows_;
  std::vector<Entry> entries_;
  uint64_t key_;
  double fast_from_;
  std::map<double, double> drawn_peaks_;  // For the flows that are faster.
};

}  // namespace skein
