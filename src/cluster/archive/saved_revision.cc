#include "cluster/archive/saved_revision.hh"

#include <algorithm>

#include "cluster/archive/revisions.hh"

namespace skein {
namespace {

using Claims = std::vector<const Revision*>;

// Two hosts may make a later revision of the same number. The better-kept one comes first.
bool is_older(const Revision& a, const Revision& b) {
  return std::tie(a.number, b.copies, a.id) < std::tie(b.number, a.copies, b.id);
}

// Release 0.1.0 did not record which revision it saved. It gave the first that was not `incomplete`, or else
// the latest.
bool is_unmarked(const Revision& revision) { return revision.saved_id.empty(); }

Claims unmarked_claims(std::span<const Revision> revisions) {
  Claims unmarked, complete;
  for (const Revision& each : revisions) {
    if (!is_unmarked(each)) continue;
    unmarked.push_back(&each);
    if (!is_incomplete(each)) complete.push_back(&each);
  }
  if (unmarked.empty()) return {};
  if (complete.empty())
    return {std::ranges::max(unmarked, [](const auto* a, const auto* b) { return is_older(*a, *b); })};
  const uint32_t first = std::ranges::min(complete, {}, &Revision::number)->number;
  std::erase_if(complete, [&](const Revision* each) { return each->number != first; });
  return complete;
}

// A host writes a first revision only if it sees none. So of two that both account for every host, that of an
// earlier release was there before.
int weight_of(const Revision& claim) {
  if (claim.author == Author::kClient) return 3;
  if (claim.author == Author::kOperator) return -1;
  if (!has_every_host(claim)) return 0;
  return claim.author ? 1 : 2;
}

Claims strongest(Claims claims) {
  if (claims.size() < 2) return claims;
  const int most =
      weight_of(*std::ranges::max(claims, {}, [](const Revision* claim) { return weight_of(*claim); }));
  std::erase_if(claims, [&](const Revision* claim) { return weight_of(*claim) < most; });

  const auto beats = [](const Revision& a, const Revision& b) {
    return has_records_of(a, b) && (!has_records_of(b, a) || (a.absent == b.absent && is_older(a, b)));
  };
  Claims unbeaten;
  for (const Revision* const claim : claims) {
    if (std::ranges::none_of(claims, [&](const Revision* rival) { return beats(*rival, *claim); }))
      unbeaten.push_back(claim);
  }
  return unbeaten;
}

bool is_in_line(const Revision& revision, const Revision& saved) {
  return revision.id == saved.id || revision.saved_id == saved.id ||
         (is_unmarked(revision) && is_unmarked(saved) && revision.number != saved.number);
}

}  // namespace

Claims best_claims(std::span<const Revision> revisions, bool all) {
  Claims claims;
  bool may_lack_one = false;
  for (const Revision& witness : revisions) {
    if (is_unmarked(witness)) continue;
    const auto named = std::ranges::find(revisions, witness.saved_id, &Revision::id);
    if (named == revisions.end()) {
      may_lack_one = true;
    } else if (std::ranges::count(claims, &*named) == 0) {
      claims.push_back(&*named);
    }
  }
  if (std::ranges::none_of(claims, [](const Revision* claim) { return is_unmarked(*claim); })) {
    for (const Revision* const claim : unmarked_claims(revisions)) {
      may_lack_one |= !all && (claim->number != 1 || is_incomplete(*claim));
      claims.push_back(claim);
    }
  }
  if (may_lack_one)
    std::erase_if(claims, [](const Revision* each) { return each->author != Author::kClient; });
  return strongest(std::move(claims));
}

const Revision* find_saved(std::span<const Revision> revisions, bool all) {
  const Claims claims = best_claims(revisions, all);
  return claims.size() == 1 ? claims.front() : nullptr;
}

void sort_revisions(std::vector<Revision>& revisions) {
  std::ranges::sort(revisions, is_older);
  const Revision* const found = find_saved(revisions, true);
  if (found == nullptr) return;
  std::stable_partition(revisions.begin(), revisions.end(),
                        [saved = *found](const Revision& each) { return !is_in_line(each, saved); });
}

std::span<const Revision> saved_line(std::span<const Revision> revisions) {
  const Revision* const saved = find_saved(revisions, true);
  if (saved == nullptr) return revisions;
  return {std::ranges::find_if(revisions, [&](const Revision& each) { return is_in_line(each, *saved); }),
          revisions.end()};
}

}  // namespace skein
