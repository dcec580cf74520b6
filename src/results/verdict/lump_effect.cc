#include "results/verdict/lump_effect.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "results/verdict/evidence.hh"
#include "results/verdict/names.hh"

namespace skein {
namespace {

double misplaced_drops(const LumpError& sum) {
  const bool are_whole = sum.subject.from != kNoNode || sum.subject.entry != LumpError::Subject::kNoEntry;
  return std::max(1e-6 * static_cast<double>(sum.wrong_fates),
                  are_whole ? static_cast<double>(sum.drops) : 0);
}

}  // namespace

double LumpEffect::of_limit() const {
  return std::max(to_seconds(wait) / to_seconds(kMostDelayOff), loss / kMostLossOff);
}

// An error in a wait shrinks at least with the root of a lump's size. One in loss may not shrink at all.
std::string remedy_for(const LumpEffect& effect, double sample) {
  if (effect.name.find(" > ") != std::string::npos)
    return "List each pair that talks in `background.pairs`. If they are listed, lower `background.hot`.";
  const double enough = 1 / (1 + (1 / sample - 1) / (2 * effect.of_limit() * effect.of_limit()));
  if (enough > 0.5 || effect.loss > kMostLossOff) return "Run the whole load.";
  return fmt::format("Try `--sample {:.2g}`, or the whole load.", enough);
}

// An overload drops all that comes beyond its rate, so the error in the packets lost is that in the packets
// offered, however few of them are lost.
LumpEffect effect_of_chance(const Totals& totals, uint64_t mean_delay_ns, double sample) {
  const auto at_least_one = [](uint64_t count) { return static_cast<double>(std::max<uint64_t>(count, 1)); };
  const auto error_of_mean = [&](double variance, uint64_t count) {
    return 3 * std::sqrt((1 + sample) * std::max(variance, 0.0) / at_least_one(count));
  };
  const FateCounts& fates = totals.synthetic;
  const auto unit_ns = static_cast<double>(Totals::kDelayUnit.count());
  const double mean = static_cast<double>(mean_delay_ns) / unit_ns;
  const double mean_square =
      static_cast<double>(totals.synthetic_delay_squares) / at_least_one(fates.delivered);
  return {.packets = fates.offered,
          .wait = Nanos{std::llround(unit_ns * error_of_mean(mean_square - mean * mean, fates.delivered))},
          .loss = error_of_mean(1, fates.offered)};
}

std::vector<LumpEffect> lump_effects(const RunHeader& header, const Evidence& evidence,
                                     uint64_t synthetic_packets) {
  const LumpErrors& errors = evidence.lump_errors;
  std::vector<LumpEffect> effects;
  const auto add = [&](std::string name, const LumpError& sum, uint64_t packets) {
    packets = std::max<uint64_t>(packets, 1);
    effects.push_back({std::move(name), packets, sum.wait / static_cast<int64_t>(packets),
                       misplaced_drops(sum) / static_cast<double>(packets)});
  };
  for (const auto& [subject, sum] : errors.by_subject) {
    if (subject.entry != LumpError::Subject::kNoEntry) {
      add(fmt::format("traffic.{}", subject.entry), sum, sum.packets);
    } else if (const auto pair = evidence.packets.rough.find({subject.from, subject.to});
               pair != evidence.packets.rough.end()) {
      add(fmt::format("{} > {}", node_name(header, subject.from), node_name(header, subject.to)), sum,
          pair->second.total);
    }
  }
  // A figure that the result does not give cannot be wrong.
  const Background::Withheld withheld = header.background.withheld;
  if (const auto found = errors.by_subject.find({});
      found != errors.by_subject.end() && withheld != Background::Withheld::kShares) {
    add(std::string{kSampledPackets}, found->second, synthetic_packets);
    if (withheld == Background::Withheld::kDelay) effects.back().wait = Nanos{0};
  }
  std::ranges::stable_sort(effects, std::greater{}, &LumpEffect::of_limit);
  return effects;
}

}  // namespace skein
