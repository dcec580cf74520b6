#include "results/verdict/lump_effect.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "results/verdict/names.hh"

namespace skein {

double LumpEffect::of_limit() const {
  return std::max(to_seconds(wait) / to_seconds(kMostDelayOff), loss / kMostLossOff);
}

std::vector<LumpEffect> lump_effects(const RunHeader& header, const LumpErrors& errors,
                                     uint64_t synthetic_packets) {
  std::vector<LumpEffect> effects;
  const auto add = [&](std::string name, const LumpError& sum, uint64_t packets) {
    if (packets == 0) return;
    effects.push_back(
        {std::move(name), packets, sum.wait / static_cast<int64_t>(packets),
         1e-6 * std::abs(static_cast<double>(sum.millionths_lost)) / static_cast<double>(packets)});
  };
  uint64_t sampled = synthetic_packets;
  for (const auto& [subject, sum] : errors.by_subject) {
    if (subject.entry != LumpError::Subject::kNoEntry) {
      add(fmt::format("traffic.{}", subject.entry), sum, sum.packets);
      sampled -= std::min(sampled, sum.packets);
    } else if (is_endpoint(header, subject.from) && is_endpoint(header, subject.to)) {
      add(fmt::format("{} > {}", node_name(header, subject.from), node_name(header, subject.to)), sum,
          sum.packets);
    }
  }
  if (const auto found = errors.by_subject.find({}); found != errors.by_subject.end())
    add("sampled", found->second, sampled);
  std::ranges::stable_sort(effects, std::greater{}, &LumpEffect::of_limit);
  return effects;
}

}  // namespace skein
