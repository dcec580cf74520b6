#include "model/routing/route_mender.hh"

#include <atomic>
#include <cstring>
#include <numeric>

namespace skein {
namespace {

// To follow a broken route takes about as long as to solve 50 entries.
size_t most_suspects_among(uint32_t routers) { return std::max<size_t>(routers / 50, kBlockColumns); }

// Calls `body` for the numbers below `count`, a block of neighbours at a time.
template <typename Body>
void in_blocks(ThreadPool& pool, size_t count, Body body) {
  pool.run((count + kBlockColumns - 1) / kBlockColumns, [&](size_t block, unsigned thread) {
    for (size_t at = block * kBlockColumns; at < std::min(count, (block + 1) * kBlockColumns); ++at)
      body(at, thread);
  });
}

}  // namespace

RouteMender::RouteMender(const Columns& columns, ShortestPaths& algorithm, ThreadPool& pool)
    : algorithm_(algorithm),
      graph_(algorithm.graph()),
      pool_(pool),
      first_seeded_(columns.first_seeded()),
      most_suspects_(most_suspects_among(graph_.routers)) {}

std::optional<size_t> RouteMender::mend(const SolvedTable& old, const Slot& slot, SolvedTable& table,
                                        size_t most_columns) {
  const SolvedTable::Inputs& now = table.inputs;
  std::vector<uint32_t> differing = now.differing_routers(old.inputs);
  if (first_seeded_ >= most_columns || differing.size() > most_suspects_) return std::nullopt;
  const std::optional<RouteDamage> damage = RouteDamage::assess(graph_, old, now, std::move(differing));
  if (!damage) return std::nullopt;
  match_columns(old.inputs, now);
  if (!find_suspects(*damage, most_columns - first_seeded_)) return std::nullopt;
  choose_what_to_solve(now);
  if (solved_.size() > most_columns) return std::nullopt;

  // Pages that are never touched cost nothing.
  if (solved_ports_.size() < graph_.routers * solved_.size())
    solved_ports_ = HugeArray<uint8_t>{2 * graph_.routers * most_columns};
  algorithm_.start(slot, solved_);
  algorithm_.fill_and_keep_distances({0, solved_, solved_ports_.data(), solved_.size()});
  copy_rows(old, table);
  in_blocks(pool_, columns_.size(), [&](size_t at, unsigned) { choose_ports(columns_[at], table); });
  return solved_.size();
}

void RouteMender::match_columns(const SolvedTable::Inputs& old, const SolvedTable::Inputs& now) {
  std::vector<uint32_t> old_number(graph_.satellites, RouteTable::kUnreachable);
  for (size_t number = first_seeded_; number < old.destinations.size(); ++number) {
    if (old.destinations[number] != kNoNode)
      old_number[index_of(old.destinations[number])] = static_cast<uint32_t>(number);
  }
  const auto satellites = std::span{now.destinations}.subspan(first_seeded_);
  columns_.resize(static_cast<size_t>(std::ranges::find(satellites, kNoNode) - satellites.begin()));
  for (size_t at = 0; at < columns_.size(); ++at) {
    Column& column = columns_[at];
    column.number = static_cast<uint32_t>(first_seeded_ + at);
    column.satellite = index_of(satellites[at]);
    column.old_number = old_number[column.satellite];
  }
}

bool RouteMender::find_suspects(const RouteDamage& damage, size_t most_columns) {
  spaces_.assign(pool_.size(), {});
  std::atomic<size_t> to_solve{0};
  in_blocks(pool_, columns_.size(), [&](size_t at, unsigned thread) {
    if (to_solve.load(std::memory_order_relaxed) > most_columns) return;
    Column& column = columns_[at];
    column.is_solved = column.old_number == RouteTable::kUnreachable ||
                       !damage.list(column.old_number, most_suspects_, spaces_[thread], column.suspects);
    if (column.is_solved) ++to_solve;
  });
  return to_solve <= most_columns;
}

// Columns with more suspects than some limit are solved, and so are the neighbours of the others' suspects.
// This takes the limit that leaves the fewest.
void RouteMender::choose_what_to_solve(const SolvedTable::Inputs& now) {
  const size_t never = most_suspects_ + 1;
  std::vector<size_t> suspect_from(graph_.routers, never), needed_from(graph_.routers, never);  // Limits.
  std::vector<ptrdiff_t> more_at(never + 1);  // How many more are solved as the limit rises to each number.
  for (const Column& column : columns_) {
    if (column.is_solved) continue;
    --more_at[column.suspects.size()];
    for (const uint32_t router : column.suspects)
      suspect_from[router] = std::min(suspect_from[router], column.suspects.size());
  }
  for (uint32_t satellite = 0; satellite < graph_.satellites; ++satellite) {
    for (const SolvedTable::Way& way : now.ways_of(satellite))
      needed_from[satellite] = std::min(needed_from[satellite], suspect_from[way.to]);
    ++more_at[needed_from[satellite]];
  }
  std::partial_sum(more_at.begin(), more_at.end(), more_at.begin());
  const auto limit =
      static_cast<size_t>(std::min_element(more_at.begin(), more_at.end() - 1) - more_at.begin());

  for (Column& column : columns_) {
    column.is_solved = column.is_solved || column.suspects.size() > limit;
    if (column.is_solved) needed_from[column.satellite] = 0;
  }
  solved_.assign(now.destinations.begin(), now.destinations.begin() + static_cast<ptrdiff_t>(first_seeded_));
  for (uint32_t satellite = 0; satellite < graph_.satellites; ++satellite) {
    if (needed_from[satellite] <= limit) solved_.push_back(NodeId{satellite});
  }
  solved_.resize((solved_.size() + kBlockColumns - 1) / kBlockColumns * kBlockColumns, kNoNode);
  place_of_.resize(graph_.routers);
  for (uint32_t place = 0; place < solved_.size(); ++place) {
    if (solved_[place] != kNoNode) place_of_[index_of(solved_[place])] = place;
  }
}

void RouteMender::copy_rows(const SolvedTable& old, SolvedTable& table) const {
  struct Run {
    size_t from = 0, to = 0, length = 0;
  };
  std::vector<Run> runs;
  std::vector<std::pair<uint32_t, uint32_t>> fresh;  // Places in the narrow table, and columns.
  for (const Column& column : columns_) {
    if (column.is_solved) fresh.emplace_back(place_of_[column.satellite], column.number);
    if (column.old_number == RouteTable::kUnreachable) continue;
    const bool goes_on = !runs.empty() && runs.back().from + runs.back().length == column.old_number &&
                         runs.back().to + runs.back().length == column.number;
    if (!goes_on) runs.push_back({column.old_number, column.number});
    ++runs.back().length;
  }
  const size_t used = first_seeded_ + columns_.size(), unused = table.inputs.destinations.size() - used;
  in_blocks(pool_, graph_.routers, [&](size_t router, unsigned) {
    uint8_t* const row = &table.ports[router * table.inputs.stride];
    const uint8_t* const old_row = &old.ports[router * old.inputs.stride];
    const uint8_t* const solved_row = &solved_ports_[router * solved_.size()];
    std::memcpy(row, solved_row, first_seeded_);
    for (const Run& run : runs) std::memcpy(row + run.to, old_row + run.from, run.length);
    for (const auto& [place, number] : fresh) row[number] = solved_row[place];
    std::memset(row + used, RouteTable::entry_for(RouteTable::kNoRoute), unused);
  });
}

// Of equally short ways, the lowest port wins.
void RouteMender::choose_ports(const Column& column, SolvedTable& table) const {
  if (column.is_solved) return;
  for (const uint32_t router : column.suspects) {
    uint8_t best = RouteTable::kNoRoute, port = 0;
    uint32_t least_km = SweepGraph::kFar;
    for (const SolvedTable::Way& way : table.inputs.ways_of(router)) {
      const uint32_t km =
          way.km + graph_.toll_km(way.to) + algorithm_.kept_km(column.satellite, place_of_[way.to]);
      if (km < least_km) best = port;
      least_km = std::min(least_km, km);
      ++port;
    }
    table.ports[router * table.inputs.stride + column.number] =
        RouteTable::entry_for(router == column.satellite ? RouteTable::kHere : best);
  }
}

}  // namespace skein
