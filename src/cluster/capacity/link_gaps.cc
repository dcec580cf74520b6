#include "cluster/capacity/link_gaps.hh"

#include "model/topology/sight_line.hh"
#include "model/traffic/connections.hh"

namespace skein {

// Each dish is looked at evenly through the slot, from a start of its own. Many dishes need few looks each.
LinkGaps::LinkGaps(const Network& network, const Slot& slot, std::span<const SampledFlow> samples)
    : network_(&network),
      slot_(&slot),
      span_(std::min(slot.end, RunTime{network.scenario().duration}) - slot.start) {
  constexpr size_t kLooksInAll = 100'000, kMostLooks = 200;
  for (const SampledFlow& sample : samples) {
    for (const NodeId end : {sample.flow.from, sample.flow.to}) {
      if (is_synthetic_terminal(network, end) &&
          network.terminal_settings(network.terminal_of(end)).obstructions)
        obstructed_[network.terminal_of(end)] = 0;
    }
  }
  for (auto& [terminal, share] : obstructed_) {
    const auto looks = static_cast<int>(std::clamp<size_t>(kLooksInAll / obstructed_.size(), 1, kMostLooks));
    const SightLine sight{network, terminal, slot.satellite_of[terminal]};
    const double first = Random{key_of(terminal, slot.number)}.uniform();
    int blocked = 0;
    for (int look = 0; look < looks; ++look)
      blocked +=
          sight.is_blocked(slot.start + std::chrono::duration_cast<Nanos>(span_ * ((first + look) / looks)))
              ? 1
              : 0;
    share = static_cast<double>(blocked) / looks;
  }
}

double LinkGaps::outage_share(uint32_t terminal) const {
  return std::clamp(to_seconds(slot_->outage_end(terminal) - slot_->start) / to_seconds(span_), 0.0, 1.0);
}

double LinkGaps::lost_to_outage(NodeId sender) const {
  if (!is_synthetic_terminal(*network_, sender)) return 0;
  const uint32_t terminal = network_->terminal_of(sender);
  return outage_share(terminal) * (1 - network_->terminal_settings(terminal).outages.held_share);
}

// Both outages start with the slot. The receiver's meets what was on its way then, and what leaves in time
// once the sender's has ended.
double LinkGaps::share_into_outage(NodeId sender, uint32_t receiver, double way_s) const {
  const double out = outage_share(receiver), lost = lost_to_outage(sender);
  if (!is_synthetic_terminal(*network_, sender) || lost >= 1) return out;
  const double way = std::min(way_s / to_seconds(span_), out);
  const bool leaves_in_time = outage_share(network_->terminal_of(sender)) <= out - way;
  return std::min((leaves_in_time ? out - lost : way) / (1 - lost), 1.0);
}

double LinkGaps::obstructed_share(uint32_t terminal) const {
  const auto found = obstructed_.find(terminal);
  return found == obstructed_.end() ? 0 : found->second;
}

// The queue takes packets until it is full. They wait for the outage's end and for those ahead, and later
// packets wait while the backlog drains.
Passage LinkGaps::pass_held_outage(uint32_t terminal, double busy, double room_s) const {
  const double held = network_->terminal_settings(terminal).outages.held_share;
  const double span_s = to_seconds(span_), outage_s = outage_share(terminal) * span_s;
  const double filling_s = std::min(outage_s, room_s / (busy * held)), backlog_s = busy * held * filling_s;
  const double draining_s = busy < 1 ? std::min(backlog_s / (1 - busy), span_s - outage_s) : 0;
  const double waits = held * filling_s * (outage_s - filling_s / 2 + backlog_s / 2) +
                       draining_s * (backlog_s - (1 - busy) * draining_s / 2);
  const double passing_s = span_s - outage_s + held * filling_s;
  return {passing_s / (passing_s + held * (outage_s - filling_s)), passing_s > 0 ? waits / passing_s : 0};
}

}  // namespace skein
