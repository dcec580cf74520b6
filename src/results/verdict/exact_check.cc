#include "results/verdict/exact_check.hh"

#include <algorithm>
#include <cmath>

#include "results/verdict/agreement.hh"
#include "results/verdict/names.hh"

namespace skein {

void PairFigures::add(const Ending& packet) {
  if (!has_arrived(packet)) {
    ++lost;
    return;
  }
  ++arrived;
  delay += packet.due - packet.entry.sent;
  wait += packet.wait;
}

PairFigures& PairFigures::operator+=(const PairFigures& more) {
  return *this = {lost + more.lost, arrived + more.arrived, delay + more.delay, wait + more.wait};
}

std::optional<Nanos> PairFigures::mean(Nanos sum) const {
  return arrived == 0 ? std::nullopt : std::optional(sum / static_cast<int64_t>(arrived));
}

void PairCheck::add(const Ending& in_run, const Ending& in_exact) {
  run.add(in_run);
  exact.add(in_exact);
  if (has_arrived(in_run) != has_arrived(in_exact)) ++other_fates;
}

PairCheck& PairCheck::operator+=(const PairCheck& more) {
  run += more.run;
  exact += more.exact;
  other_fates += more.other_fates;
  return *this;
}

std::optional<Nanos> PairCheck::delay_off() const {
  const std::optional<Nanos> in_run = run.mean(run.delay), in_exact = exact.mean(exact.delay);
  return in_run && in_exact ? std::optional{*in_run - *in_exact} : std::nullopt;
}

// McNemar's test, at three standard errors. Packets that both lose, as to an outage, give chance no room.
bool PairCheck::agrees() const {
  const double more_lost = std::abs(static_cast<double>(run.lost) - static_cast<double>(exact.lost));
  return std::chrono::abs(delay_off().value_or(Nanos{0})) <= kMostDelayOff &&
         (std::abs(loss_off()) <= kMostLossOff ||
          more_lost <= 3 * std::sqrt(static_cast<double>(other_fates)));
}

ExactCheck::ExactCheck(const RunHeader& header, const std::map<NodePair, PairCheck>& by_ends) {
  for (const auto& [ends, figures] : by_ends)
    pairs.push_back(
        {std::string{node_name(header, ends.first)}, std::string{node_name(header, ends.second)}, figures});
  std::ranges::stable_sort(pairs, std::greater{}, [](const Pair& pair) {
    const PairCheck& figures = pair.figures;
    const double delay = to_seconds(figures.delay_off().value_or(Nanos{0})) / to_seconds(kMostDelayOff);
    return std::pair{!figures.agrees(),
                     std::max(std::abs(delay), std::abs(figures.loss_off()) / kMostLossOff)};
  });
}

size_t ExactCheck::pairs_off() const {
  return static_cast<size_t>(
      std::ranges::count_if(pairs, [](const Pair& pair) { return !pair.figures.agrees(); }));
}

}  // namespace skein
