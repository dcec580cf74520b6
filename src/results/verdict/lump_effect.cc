#include "results/verdict/lump_effect.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "results/verdict/evidence.hh"
#include "results/verdict/names.hh"

namespace skein {
namespace {

// Pacing can spare a flow no more drops than it had, and approaches that gradually.
double misplaced_drops(const LumpError& sum) {
  const auto drops = static_cast<double>(sum.drops);
  const double undue = 1e-6 * static_cast<double>(sum.undue_drops),
               more = 1e-6 * static_cast<double>(sum.by_spacing);
  const double estimate =
      more >= 0 ? std::abs(more - undue) : std::min(undue - more * drops / (drops - more), drops);
  // A packet keeps others off the link before a full queue, and so finds room more often, but not among
  // lumps. That can be all of its drops, and nothing measures it, so all count. See
  // journal/bugs/sample-drops-too-many-behind-a-link.md.
  const bool are_whole = sum.subject.from != kNoNode || sum.subject.entry != LumpError::Subject::kNoEntry;
  return std::max(estimate, are_whole ? drops : 0);
}

}  // namespace

double LumpEffect::of_limit() const {
  return std::max(to_seconds(wait) / to_seconds(kMostDelayOff), loss / kMostLossOff);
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
  uint64_t sampled = synthetic_packets;
  for (const auto& [subject, sum] : errors.by_subject) {
    if (subject.entry != LumpError::Subject::kNoEntry) {
      add(fmt::format("traffic.{}", subject.entry), sum, sum.packets);
      sampled -= std::min(sampled, sum.packets);
    } else if (const auto pair = evidence.packets.rough.find({subject.from, subject.to});
               pair != evidence.packets.rough.end()) {
      add(fmt::format("{} > {}", node_name(header, subject.from), node_name(header, subject.to)), sum,
          pair->second.total);
    }
  }
  if (const auto found = errors.by_subject.find({}); found != errors.by_subject.end())
    add("sampled", found->second, sampled);
  std::ranges::stable_sort(effects, std::greater{}, &LumpEffect::of_limit);
  return effects;
}

}  // namespace skein
