#include "model/routing/shortest_paths.hh"

#include "model/routing/course.hh"

namespace skein {

// The seeds have room for the most there can be, since pages that are never touched cost nothing.
ShortestPaths::ShortestPaths(const Network& network, const Columns& columns, ThreadPool& pool)
    : pool_(pool),
      graph_(network),
      first_seeded_(columns.first_seeded()),
      seeds_(columns.widest_stride() * network.gateways()) {
  for (unsigned thread = 0; thread < pool.size(); ++thread) spaces_.emplace_back(graph_);
}

void ShortestPaths::start(const Slot& slot, std::span<const NodeId> destinations, BlockReader reader) {
  reader_ = std::move(reader);
  destinations_ = destinations;
  const WeightedLinks links = slot.weighted_links();
  graph_.lay_out(links);
  if (std::ranges::equal(links.cost, links.cost_back)) {
    reversed_.reset();
  } else {
    (reversed_ ? *reversed_ : reversed_.emplace(graph_)).lay_out(links.reversed());
  }
  if (std::exchange(scale_, links.measure.scale) != links.measure.scale || bits_ == DistanceBits::k64)
    bits_ = DistanceBits::k16;
  if (graph_.longest_step_km > UINT16_MAX / 2) bits_ = DistanceBits::k32;
  if (graph_.longest_step_km * kMaxHops >= SweepGraph::kFar) bits_ = DistanceBits::k64;
}

void ShortestPaths::fill(const TablePart& part) {
  if (sweep(part)) return;
  // The seeds must be as wide as the distances, so earlier parts' are found again, in this one's memory.
  bits_ = DistanceBits::k32;
  const size_t end = std::min(first_seeded_, part.first_column), width = part.destinations.size();
  for (size_t first = 0; first < end; first += width)
    sweep({first, destinations_.subspan(first, std::min(width, end - first)), part.ports, part.stride,
           part.has_row});
  sweep(part);
}

void ShortestPaths::fill_and_keep_distances(const TablePart& part) {
  while (kept_spaces_.size() < part.destinations.size() / kBlockColumns) kept_spaces_.emplace_back(graph_);
  keeps_distances_ = true;
  fill(part);
  keeps_distances_ = false;
}

// Of equally short ways, the lowest port wins.
uint8_t ShortestPaths::port_by(const SweepSpace& space, uint32_t router, size_t lane) const {
  uint8_t best = RouteTable::kNoRoute;
  uint64_t least_km = GroundRoutes::kNoWay;
  for (uint32_t first = graph_.first_way[router], way = first; way < graph_.first_way[router + 1]; ++way) {
    const uint64_t km = SweepGraph::widened(graph_.ways[way].km) + space.km(graph_.ways[way].to, lane, bits_);
    if (km < least_km) best = static_cast<uint8_t>(way - first);
    least_km = std::min(least_km, km);
  }
  return best;
}

bool ShortestPaths::sweep(const TablePart& part) {
  const size_t first = part.first_column, end = first + part.destinations.size();
  const size_t seeded = std::clamp(first_seeded_, first, end);
  return sweep_blocks(part, first, seeded) && sweep_blocks(part, seeded, end);
}

bool ShortestPaths::sweep_blocks(const TablePart& part, size_t first, size_t end) {
  std::atomic<bool> fits{true};
  pool_.run((end - first) / kBlockColumns, [&](size_t block, unsigned thread) {
    const size_t column = first + block * kBlockColumns;
    const TablePart own{column,
                        destinations_.subspan(column, kBlockColumns),
                        part.ports + (column - part.first_column),
                        part.stride,
                        part.has_row,
                        part.forks};
    SweepSpace& space = keeps_distances_ ? kept_spaces_[column / kBlockColumns] : spaces_[thread];
    SweepJob job{own, destinations_, bits_, first_seeded_, seeds_.data()};
    if (reversed_ && column < first_seeded_) {
      SweepJob seeding = job;
      seeding.block = {column, own.destinations, own.ports, own.stride, no_rows_};
      job.seeds = nullptr;
      if (fits && destinations_.size() > first_seeded_ && !sweep_block(*reversed_, seeding, space))
        fits = false;
    }
    if (fits && !sweep_block(graph_, job, space)) fits = false;
    if (fits && reader_) reader_(column, space, thread);
  });
  return fits;
}

}  // namespace skein
