#include "results/verdict/exact_check.hh"

#include <algorithm>
#include <cmath>

#include "results/verdict/agreement.hh"
#include "results/verdict/names.hh"

namespace skein {
namespace {

// Whether a sum of differences is within three standard errors of 0, if each could as well have either sign.
bool is_chance(double sum, double squares) { return std::abs(sum) <= 3 * std::sqrt(squares); }

double of_limit(std::optional<Nanos> delay_off) {
  return std::abs(to_seconds(delay_off.value_or(Nanos{0}))) / to_seconds(kMostDelayOff);
}

}  // namespace

void PairFigures::add(const Ending& packet, bool has_arrived, RunTime end) {
  if (!has_arrived) {
    ++lost;
    return;
  }
  ++arrived;
  delay += end - packet.entry.sent;
  wait += std::min(packet.wait, end - packet.entry.sent);
}

PairFigures& PairFigures::operator+=(const PairFigures& more) {
  return *this = {lost + more.lost, arrived + more.arrived, delay + more.delay, wait + more.wait};
}

std::optional<Nanos> PairFigures::mean(Nanos sum) const {
  return arrived == 0 ? std::nullopt : std::optional(sum / static_cast<int64_t>(arrived));
}

bool is_checked(const RunHeader& header, const Ending& in_run, const Ending& in_exact, RunTime stop) {
  return is_endpoint(header, in_run.entry.to) && std::min(in_run.due, in_exact.due) < stop;
}

// A probe whose TTL runs out has got as far as it was meant to.
void PairDifference::add(const Ending& in_run, const Ending& in_exact, RunTime stop) {
  const auto arrives = [&](const Ending& packet, const Ending& other) {
    const Ending& known = packet.due < stop ? packet : other;
    return has_arrived(known) || known.detail == Detail::kTtl;
  };
  const bool arrives_in_run = arrives(in_run, in_exact), arrives_in_exact = arrives(in_exact, in_run);
  const RunTime end = std::min(in_run.due, stop), exact_end = std::min(in_exact.due, stop);
  run.add(in_run, arrives_in_run, end);
  exact.add(in_exact, arrives_in_exact, exact_end);
  if (arrives_in_run != arrives_in_exact) {
    ++other_fates;
  } else if (arrives_in_run) {
    const double later = to_seconds(end - exact_end);
    later_s += later;
    later_squares += later * later;
  }
}

PairDifference& PairDifference::operator+=(const PairDifference& more) {
  run += more.run;
  exact += more.exact;
  other_fates += more.other_fates;
  later_s += more.later_s;
  later_squares += more.later_squares;
  return *this;
}

std::optional<Nanos> PairDifference::delay_off() const {
  const std::optional<Nanos> in_run = run.mean(run.delay), in_exact = exact.mean(exact.delay);
  return in_run && in_exact ? std::optional{*in_run - *in_exact} : std::nullopt;
}

Nanos PairDifference::sure_delay_off() const {
  return is_chance(later_s, later_squares) ? Nanos{0} : std::chrono::abs(delay_off().value_or(Nanos{0}));
}

// McNemar's test. Packets that both lose, as to an outage, give chance no room.
double PairDifference::sure_loss_off() const {
  const double more_lost = static_cast<double>(run.lost) - static_cast<double>(exact.lost);
  return is_chance(more_lost, static_cast<double>(other_fates)) ? 0 : std::abs(loss_off());
}

// A long queue wanders, even between two exact runs whose packets are a millisecond apart:
// journal/the-exact-check.md.
double PairCheck::Second::of_limits() const {
  const Nanos most_delay = 4 * kMostDelayOff + figures.exact.mean(figures.exact.wait).value_or(Nanos{0}) / 10;
  return std::max(to_seconds(figures.sure_delay_off()) / to_seconds(most_delay),
                  figures.sure_loss_off() / (4 * kMostLossOff));
}

void PairCheck::add(uint32_t second, const PairDifference& some) {
  if (second != latest_.number) {
    worst_ = worst_second();
    latest_ = {second};
  }
  latest_.figures += some;
  whole_ += some;
}

bool PairCheck::agrees_on_the_whole() const {
  return of_limit(whole_.delay_off()) <= 1 && whole_.sure_loss_off() <= kMostLossOff;
}

void add_sum_that_differs(std::map<NodePair, PairCheck>& by_ends) {
  std::map<NodePair, PairDifference> sums;
  for (const auto& [ends, pair] : by_ends) {
    if (!pair.agrees()) return;
    for (const NodePair& sum : {NodePair{ends.first, kNoNode}, {kNoNode, ends.second}, {kNoNode, kNoNode}})
      sums[sum] += pair.whole();
  }
  const auto found =
      std::ranges::find_if(sums, [](const auto& sum) { return sum.second.sure_loss_off() > kMostLossOff; });
  if (found != sums.end()) by_ends.emplace(found->first, PairCheck{found->second});
}

std::string name_of_checked_end(const RunHeader& header, NodeId end) {
  return std::string{end == kNoNode ? "*" : node_name(header, end)};
}

ExactCheck::ExactCheck(const RunHeader& header, std::map<NodePair, PairCheck> by_ends) {
  add_sum_that_differs(by_ends);
  for (const auto& [ends, check] : by_ends)
    pairs.push_back(
        {name_of_checked_end(header, ends.first), name_of_checked_end(header, ends.second), check});
  std::ranges::stable_sort(pairs, std::greater{}, [](const Pair& pair) {
    const PairDifference& whole = pair.check.whole();
    return std::pair{!pair.check.agrees(),
                     std::max(of_limit(whole.delay_off()), std::abs(whole.loss_off()) / kMostLossOff)};
  });
}

size_t ExactCheck::pairs_off() const {
  return static_cast<size_t>(
      std::ranges::count_if(pairs, [](const Pair& pair) { return !pair.check.agrees(); }));
}

}  // namespace skein
