#include "tools/sweep/comparison.hh"

#include <algorithm>
#include <numeric>
#include <unordered_map>

#include "tools/sweep/pair_measures.hh"

namespace skein {
namespace {

std::optional<double> value_with_seed(const ArmSample& sample, uint64_t seed) {
  const auto found = std::ranges::lower_bound(sample.seeds, seed);
  if (found == sample.seeds.end() || *found != seed) return std::nullopt;
  return sample.values[static_cast<size_t>(found - sample.seeds.begin())];
}

// To leave out a run that carried nothing would flatter its arm. But a pair that an arm lacks has no number
// there.
void add_zeros(ComparedMeasure& compared, std::span<const Arm> arms) {
  for (size_t arm = 0; arm < arms.size(); ++arm) {
    if (arms[arm].runs.empty() || has_end_among(*compared.measure, arms[arm].absent_endpoints)) continue;
    ArmSample whole;
    for (const auto& [seed, run] : arms[arm].runs) {
      whole.seeds.push_back(seed);
      whole.values.push_back(value_with_seed(compared.arms[arm], seed).value_or(0));
    }
    compared.arms[arm] = std::move(whole);
  }
}

void add_differences(ComparedMeasure& compared) {
  const auto first = compared.arms.find(0);
  if (first == compared.arms.end()) return;
  for (auto& [arm, sample] : compared.arms) {
    for (size_t at = 0; arm > 0 && at < sample.seeds.size(); ++at) {
      if (const std::optional<double> base = value_with_seed(first->second, sample.seeds[at]))
        sample.differences.push_back(sample.values[at] - *base);
    }
  }
}

std::vector<ComparedMeasure> measures_of(std::span<const Arm> arms) {
  std::vector<ComparedMeasure> measures;
  std::unordered_map<const Measure*, size_t> places;
  for (size_t arm = 0; arm < arms.size(); ++arm) {
    for (const auto& [seed, run] : arms[arm].runs) {
      for (const auto& [measure, value] : run->values) {
        const auto [place, is_new] = places.emplace(measure, measures.size());
        if (is_new) measures.push_back({.measure = measure});
        ArmSample& sample = measures[place->second].arms[arm];
        sample.seeds.push_back(seed);
        sample.values.push_back(value);
      }
    }
  }
  std::ranges::sort(measures, [](const auto& a, const auto& b) { return *a.measure < *b.measure; });
  return measures;
}

// A pair's first measure is its throughput.
std::pair<Measure::Kind, double> rank_of(const ComparedSubject& subject) {
  const ComparedMeasure& first = subject.front();
  if (first.measure->subject == kAllPairs) return {Measure::Kind::kQuality, 0};
  double total = 0;
  if (first.measure->kind == Measure::Kind::kThroughput) {
    for (const auto& [arm, sample] : first.arms)
      total = std::accumulate(sample.values.begin(), sample.values.end(), total);
  }
  return {first.measure->kind, -total};
}

}  // namespace

std::vector<ComparedSubject> compare_arms(std::span<const Arm> arms) {
  std::vector<ComparedSubject> by_name;
  for (ComparedMeasure& compared : measures_of(arms)) {
    if (compared.measure->kind == Measure::Kind::kThroughput) add_zeros(compared, arms);
    add_differences(compared);
    if (by_name.empty() || by_name.back().front().measure->subject != compared.measure->subject)
      by_name.emplace_back();
    by_name.back().push_back(std::move(compared));
  }
  std::multimap<std::pair<Measure::Kind, double>, ComparedSubject*> ranked;
  for (ComparedSubject& subject : by_name) ranked.emplace(rank_of(subject), &subject);
  std::vector<ComparedSubject> subjects;
  subjects.reserve(ranked.size());
  for (const auto& [rank, subject] : ranked) subjects.push_back(std::move(*subject));
  return subjects;
}

}  // namespace skein
