#include "model/routing/shortest_paths.hh"

namespace skein {

// The seeds have room for the most there can be, since pages that are never touched cost nothing.
ShortestPaths::ShortestPaths(const Network& network, const Columns& columns, ThreadPool& pool)
    : pool_(pool),
      graph_(network),
      first_seeded_(columns.first_seeded()),
      seeds_(columns.widest_stride() * network.gateways()) {
  for (unsigned thread = 0; thread < pool.size(); ++thread) spaces_.emplace_back(graph_);
}

void ShortestPaths::start(const Slot& slot, std::span<const NodeId> destinations) {
  destinations_ = destinations;
  graph_.lay_out(slot);
  wide_ |= graph_.longest_step_km > UINT16_MAX / 2;
}

void ShortestPaths::fill(const TablePart& part) {
  if (sweep(part)) return;
  // The seeds must be as wide as the distances, so earlier parts' are found again, in this one's memory.
  wide_ = true;
  const size_t end = std::min(first_seeded_, part.first_column), width = part.destinations.size();
  for (size_t first = 0; first < end; first += width)
    sweep({first, destinations_.subspan(first, std::min(width, end - first)), part.ports, part.stride});
  sweep(part);
}

void ShortestPaths::fill_and_keep_distances(const TablePart& part) {
  while (kept_spaces_.size() < part.destinations.size() / kBlockColumns) kept_spaces_.emplace_back(graph_);
  keeps_distances_ = true;
  fill(part);
  keeps_distances_ = false;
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
    const TablePart own{column, destinations_.subspan(column, kBlockColumns),
                        part.ports + (column - part.first_column), part.stride};
    SweepSpace& space = keeps_distances_ ? kept_spaces_[column / kBlockColumns] : spaces_[thread];
    if (fits && !sweep_block(graph_, {own, destinations_, wide_, first_seeded_, seeds_.data()}, space))
      fits = false;
  });
  return fits;
}

}  // namespace skein
