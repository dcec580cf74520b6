#include "results/merge/parted_totals.hh"

#include <algorithm>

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

}  // namespace

bool count_only_until_parting(const Part& part, std::span<const Part> parts, const Summary& summary,
                              Totals& totals) {
  const auto is_up = [&](HostId host) {
    return index_of(host) < summary.hosts.size() && !summary.hosts[index_of(host)].down;
  };
  const std::vector<PeerLoss>& losses = part.facts.losses;
  const auto loss = std::ranges::find_if(losses, is_up, &PeerLoss::peer);
  if (is_up(part.facts.host) || loss == losses.end()) return false;

  // Format 3 does not say when a host's satellites went down.
  size_t last = part.synthetic_at_loss[loss - losses.begin()];
  if (summary.part_format > 3) {
    RunTime parting = kNever;
    for (const Part& other : parts) {
      if (is_up(other.facts.host))
        parting = std::min(parting, first_difference(part.facts.taken_down, other.facts.taken_down));
    }
    if (parting == kNever) return false;
    for (last = 0; last + 1 < part.synthetic.size() && part.synthetic[last + 1].time <= parting;) ++last;
  }
  const SyntheticTotals& then = part.synthetic[last];
  totals.synthetic = then.fates;
  totals.synthetic_hops = then.hops;
  totals.synthetic_delay_ns = then.delay_ns;
  totals.synthetic_delay_ns_high = then.delay_ns_high;
  totals.synthetic_digest = then.digest;
  totals.synthetic_skipped = 0;
  return true;
}

}  // namespace skein
