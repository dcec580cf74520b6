#include "model/topology/route_rules.hh"

#include <xxhash.h>

#include <algorithm>
#include <set>

namespace skein {
namespace {

// `keep` appends what is to hold of the new rows of one key.
template <typename Row, typename Keep>
std::shared_ptr<const std::vector<Row>> with_rows(std::span<const Row> old, std::vector<Row>& added,
                                                  uint64_t& digest, Keep keep) {
  if (!std::ranges::is_sorted(added, {}, &Row::key)) std::ranges::stable_sort(added, {}, &Row::key);
  digest = XXH3_64bits_withSeed(added.data(), added.size() * sizeof(Row), digest);
  std::vector<Row> merged;
  merged.reserve(old.size() + added.size());
  auto kept = old.begin();
  for (std::span<const Row> rest = added; !rest.empty();) {
    const std::span<const Row> rows = take_first_key(rest);
    for (; kept != old.end() && kept->key() <= rows[0].key(); ++kept) {
      if (kept->key() != rows[0].key()) merged.push_back(*kept);
    }
    keep(rows, merged);
  }
  merged.insert(merged.end(), kept, old.end());
  return std::make_shared<const std::vector<Row>>(std::move(merged));
}

}  // namespace

void RouteRules::add(RouteRows rows, uint32_t routers) {
  const auto keep_weight = [](std::span<const LinkWeight> given, std::vector<LinkWeight>& kept) {
    if (given.back().weight != LinkWeight::kUsual) kept.push_back(given.back());
  };
  const auto keep_next_hops = [&](std::span<const NextHop> given, std::vector<NextHop>& kept) {
    const auto alone =
        std::ranges::find_if(given, [&](const NextHop& row) { return row.stands_alone(routers); });
    for (const NextHop& row : alone == given.end() ? given : std::span{alone, 1}) {
      if (row.share > 0 && row.next != NextHop::kShortest) kept.push_back(row);
    }
  };
  if (!rows.weights.empty()) weights_ = with_rows(weights(), rows.weights, digest_, keep_weight);
  if (!rows.next_hops.empty()) next_hops_ = with_rows(next_hops(), rows.next_hops, digest_, keep_next_hops);
}

void RouteRules::forget_next_hops(const std::function<bool(const NextHop&)>& spoils) {
  std::set<NodeId> spoiled;
  for (const NextHop& row : next_hops()) {
    if (spoils(row)) spoiled.insert(row.destination);
  }
  if (spoiled.empty()) return;
  std::vector<NextHop> kept = *next_hops_;
  std::erase_if(kept, [&](const NextHop& row) { return spoiled.contains(row.destination); });
  digest_ = XXH3_64bits_withSeed(kept.data(), kept.size() * sizeof(NextHop), digest_);
  next_hops_ = std::make_shared<const std::vector<NextHop>>(std::move(kept));
}

}  // namespace skein
