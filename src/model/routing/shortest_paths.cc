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
    if (fits &&
        !sweep_block(graph_, {own, destinations_, wide_, first_seeded_, seeds_.data()}, spaces_[thread]))
      fits = false;
  });
  return fits;
}

}  // namespace skein
