#include "model/traffic/sources.hh"

namespace skein {
namespace {

// The first birth of the next piece that has one, and ends after `time`.
FlowState first_birth_after(const Bursts& bursts, Bursts::Piece piece, RunTime time) {
  do {
    piece = bursts.after(piece);
  } while (piece.end_ns <= std::max(static_cast<double>(to_ns(time)), piece.first_birth_ns));
  return FlowState::at_first_birth(piece);
}

// Rounding takes under 0.005% from a slower flow. A faster one always has pieces, since `on` is 1 ms or more.
// Formats before 12 make up for nothing.
double least_fast_peak(const Scenario& scenario) { return scenario.format >= 12 ? 1e7 : HUGE_VAL; }

// If a share q of the gaps is over half a nanosecond, their mean after rounding is 1 + q^3 / (1 - q^2).
double before_rounding(double peak) {
  double low = peak, high = 16 * peak;
  for (int round = 0; round < 32; ++round) {
    const double middle = (low + high) / 2, q = portable_decay(middle / 2e9);
    (1 + q * q * q / (1 - q * q) > 1e9 / peak ? low : high) = middle;
  }
  return low;
}

}  // namespace

Sources::Sources(const Scenario& scenario, std::span<const Flow> flows, bool is_sampled)
    : flows_(flows), key_(key_of(scenario.seed, Purpose::kBirths)), fast_from_(least_fast_peak(scenario)) {
  for (const Traffic& traffic : scenario.traffic) {
    entries_.push_back({OnOff::of(traffic.on, traffic.off), traffic.start,
                        std::min(traffic.stop, RunTime{scenario.duration})});
    if (is_sampled && weight_of(scenario, traffic) != 1)
      entries_.back().periods.born_share = mean_packet_bytes(traffic) / mean_lump_bytes(scenario, traffic);
  }
  for (const Flow& flow : flows) {
    if (const double peak = peak_packets_per_s(flow); peak > fast_from_ && !drawn_peaks_.contains(peak))
      drawn_peaks_[peak] = before_rounding(peak);
  }
}

FlowState Sources::start(uint32_t flow_number) const {
  const Flow& flow = flows_[flow_number];
  const uint64_t key = key_of(key_, flow_number);
  FlowState state{entries_[flow.entry].start, key};
  const Bursts bursts = bursts_of(flow);
  if (!bursts.are_long()) {
    state.step(law_of(flow).in_steady_state(flow.packets_per_s));
    return state;
  }
  // Either a burst or a pause is under way, and neither remembers since when.
  uint64_t own_draws = key_of(key, 0);
  const bool is_paused = Random{key_of(key, 1)}.uniform() >= bursts.share_of_time();
  const double start_ns = static_cast<double>(to_ns(state.next_birth)) +
                          (is_paused ? Gaps{bursts.pause_ns}.draw_ns(own_draws) : 0);
  const Bursts::Piece first = bursts.piece(key, start_ns, is_paused);
  return first.first_birth_ns < first.end_ns ? FlowState::at_first_birth(first)
                                             : first_birth_after(bursts, first, RunTime{});
}

Bursts::Piece Sources::piece_of(uint32_t flow_number, const FlowState& state) const {
  return {piece_counter(flow_number, state.counter), static_cast<double>(to_ns(state.piece_end))};
}

void Sources::step(uint32_t flow_number, FlowState& state) const {
  state.step(gaps(flows_[flow_number], state));
  if (state.next_birth >= state.piece_end) skip_pieces(flow_number, state, state.piece_end);
}

void Sources::skip_pieces(uint32_t flow_number, FlowState& state, RunTime time) const {
  state = first_birth_after(bursts_of(flows_[flow_number]), piece_of(flow_number, state), time);
}

// A draw follows from its counter alone, so steps can be undone.
void Sources::step_back(uint32_t flow_number, FlowState& state, RunTime time) const {
  const Flow& flow = flows_[flow_number];
  if (state.next_birth < time) return;
  const FlowState first = start(flow_number);
  if (first.next_birth >= time) {
    state = first;
  } else if (state.piece_end == kNever) {
    for (const Gaps law = law_of(flow); state.next_birth >= time;)
      state.next_birth -= Nanos{static_cast<int64_t>(law.undraw_ns(state.counter))};
  } else {
    const Bursts bursts = bursts_of(flow);
    const auto time_ns = static_cast<double>(to_ns(time));
    Bursts::Piece piece = piece_of(flow_number, state);
    for (; piece.end_ns > time_ns && piece.counter != key_of(key_, flow_number);
         piece.counter -= Bursts::kPieceStep)
      piece.end_ns -=
          bursts.length_ns(piece.counter) + bursts.pause_after_ns(piece.counter - Bursts::kPieceStep);
    state = piece.end_ns > time_ns ? first : first_birth_after(bursts, piece, time);
  }
  while (state.next_birth < time) step(flow_number, state);
}

}  // namespace skein
