#include "results/merge/parted_totals.hh"

#include <algorithm>

#include "results/merge/change_log.hh"

namespace skein {
namespace {

// When one log first takes a host down and the other does not.
RunTime first_difference(std::span<const TakenDown> one, std::span<const TakenDown> other) {
  RunTime first = kNever;
  for (const auto& [log, rival] : {std::pair{one, other}, std::pair{other, one}}) {
    for (const TakenDown& taken : log) {
      const auto is_same = [&](const TakenDown& each) {
        return each.host == taken.host && each.time == taken.time;
      };
      if (std::ranges::none_of(rival, is_same)) first = std::min(first, taken.time);
    }
  }
  return first;
}

RunTime first_difference(const Part& part, std::span<const Part> parts, HostSet side) {
  RunTime first = kNever;
  for (const Part& other : parts) {
    if (contains(side, other.facts.host))
      first = std::min(first, first_difference(part.facts.taken_down, other.facts.taken_down));
  }
  return first;
}

// In a gap that follows its loss, the side counts that host's births. This is their last checkpoint before
// one.
RunTime before_gap_without(HostId host, std::span<const Part> parts, HostSet side) {
  RunTime before = kNever;
  for (const Part& other : parts) {
    const std::vector<PeerLoss>& losses = other.facts.losses;
    const auto loss = std::ranges::find(losses, host, &PeerLoss::peer);
    if (other.format < 8 || !contains(side, other.facts.host) || loss == losses.end()) continue;
    const auto since = std::span{other.synthetic}.subspan(other.synthetic_at_loss[loss - losses.begin()]);
    const auto last = std::ranges::adjacent_find(since, std::not_equal_to{}, &SyntheticTotals::skipped);
    if (last != since.end()) before = std::min(before, last->time);
  }
  return before;
}

}  // namespace

const SyntheticTotals* parting_of(const Part& part, std::span<const Part> parts, const Summary& summary) {
  const HostSet side = side_of_result(parts, summary);
  const auto counts = [side](HostId host) { return contains(side, host); };
  const std::vector<PeerLoss>& losses = part.facts.losses;
  const auto loss = std::ranges::find_if(losses, counts, &PeerLoss::peer);
  // Results of earlier formats keep the totals that they were saved with.
  if (counts(part.facts.host) || loss == losses.end() || summary.part_format < 3) return nullptr;

  // Format 3 does not say when a host's satellites went down.
  size_t last = part.synthetic_at_loss[loss - losses.begin()];
  if (summary.part_format > 3) {
    RunTime parting = first_difference(part, parts, side);
    if (parting == kNever) return nullptr;
    parting = std::min(parting, before_gap_without(part.facts.host, parts, side));
    for (last = 0; last + 1 < part.synthetic.size() && part.synthetic[last + 1].time <= parting;) ++last;
  }
  return &part.synthetic[last];
}

RunTime handed_on_at(HostId host, std::span<const Part> parts, const Summary& summary) {
  const HostSet side = summary.part_format < 7 ? 0 : side_of_result(parts, summary);
  for (const Part& part : parts) {
    const auto taken = std::ranges::find(part.facts.taken_down, host, &TakenDown::host);
    if (contains(side, part.facts.host) && taken != part.facts.taken_down.end()) return taken->time;
  }
  return kNever;
}

std::array<RunTime, kMaxHosts> times_of_parting(std::span<const Part> parts, const Summary& summary) {
  std::array<RunTime, kMaxHosts> times{};
  times.fill(kNever);
  const HostSet side = side_of_result(parts, summary);
  for (const Part& part : parts) {
    if (summary.part_format >= 8 && !contains(side, part.facts.host)) {
      times[index_of(part.facts.host)] = parting_of(part, parts, summary) != nullptr
                                             ? first_difference(part, parts, side)
                                             : handed_on_at(part.facts.host, parts, summary);
    }
  }
  return times;
}

uint64_t skipped_with_the_rest(const Part& part, std::span<const Part> parts, const Summary& summary) {
  const HostSet side = side_of_result(parts, summary);
  for (size_t loss = 0; loss < part.facts.losses.size(); ++loss) {
    if (contains(side, part.facts.losses[loss].peer))
      return part.synthetic[part.synthetic_at_loss[loss]].skipped;
  }
  return part.synthetic.back().skipped;
}

void count_only_until(const SyntheticTotals& parting, HostFacts& facts) {
  Totals& totals = facts.latest.totals;
  totals.synthetic = parting.fates;
  totals.synthetic_hops = parting.hops;
  totals.synthetic_delay_ns = parting.delay_ns;
  totals.synthetic_delay_ns_high = parting.delay_ns_high;
  totals.synthetic_digest = parting.digest;
  totals.synthetic_skipped = 0;
  if (facts.format < 7) return;
  totals.synthetic_skipped = parting.skipped;
  totals.synthetic_looped = parting.looped;
  totals.synthetic_dead_next_hop = parting.dead_next_hop;
  // Every host has these for the whole sky, so the result's side supplies them.
  facts.handovers = facts.cross_host_handovers = facts.most_unplaced = facts.answers = facts.answers_late = 0;
  facts.late_answers = {};
  facts.moves.clear();
  facts.takeovers.clear();
}

}  // namespace skein
