#include "model/traffic/birth_supply.hh"

#include "base/errors.hh"

namespace skein {

BirthSupply::BirthSupply(const Network& network, const Demand& demand, const LocalShare& local_share)
    : demand_(demand),
      sources_(Sources::whole(network.scenario(), demand)),
      blocks_(network.scenario(), demand, sources_),
      generator_(network, demand, local_share),
      chunks_(cut_chunks(network, demand, sources_, blocks_, local_share.hosts)),
      readers_(local_share.workers),
      stop_(RunTime{network.scenario().duration}) {
  for (Reader& reader : readers_) reader.block = blocks_[0];
  make_bins();
  const size_t tranches = BirthBins::tranches_in(blocks_.longest());
  ensure(readers_.size() * tranches <= BirthBins::kMostBins, "every bin of births has a number");
  for (Reader& reader : readers_) {
    reader.rows.resize(chunks_.size() * tranches + 2 * kMostRowsAhead);
    reader.first_row.resize(tranches + 1);
    reader.chunks.resize(chunks_.size());
  }
}

void BirthSupply::make_bins() {
  size_t total = 0;
  for (const BirthChunk& chunk : chunks_) total += drawn_.size() * chunk.room;
  births_ = HugeArray<Birth>{total};
  births_.touch(total);
  Birth* next = births_.data();
  for (std::vector<BirthBins>& drawn : drawn_) {
    drawn.reserve(chunks_.size());
    for (const BirthChunk& chunk : chunks_) {
      drawn.emplace_back(readers_.size(), blocks_.longest(), std::span{next, chunk.room});
      next += chunk.room;
    }
  }
}

GeneratorScratch BirthSupply::make_scratch() const {
  size_t flows = BirthChunk::kUsualFlows, births = 0;
  for (const BirthChunk& chunk : chunks_) {
    flows = std::max<size_t>(flows, chunk.end_flow - chunk.first_flow);
    births = std::max(births, chunk.room);
  }
  return {demand_, flows, births};
}

// Block n reuses the buffers of block n - 2.
bool BirthSupply::has_room_for(uint64_t block_number) const {
  return std::ranges::all_of(readers_, [&](const Reader& reader) {
    return reader.blocks_released.load(std::memory_order_acquire) + 1 >= block_number;
  });
}

bool BirthSupply::work(EpochCursor& cursor, GeneratorScratch& scratch) {
  if (chunks_.empty()) return false;
  uint64_t task = claimed_.load(std::memory_order_acquire);
  const uint64_t block_number = task / chunks_.size();
  const size_t chunk_number = task % chunks_.size();
  // Flows keep state, so a block waits for the one before.
  if (chunk_number == 0 && done_.load(std::memory_order_acquire) != task) return false;
  const bool has_room = chunk_number != 0 || has_room_for(block_number);
  if (!has_room && !generator_.trades_uplinks()) return false;
  const Block block = blocks_[block_number];
  // Uplinks go to other hosts as soon as they can, but no epoch is settled sooner for that.
  if (block.start >= stop_time() || (!has_room && block.start >= cursor.settled_until())) return false;
  const Epoch* const epoch = cursor.try_at(block.start);
  if (epoch == nullptr || (chunk_number == 0 && !generator_.is_ready_for(*epoch, block)) || !has_room)
    return false;
  if (!claimed_.compare_exchange_strong(task, task + 1, std::memory_order_acq_rel)) return true;

  const BirthChunk& chunk = chunks_[chunk_number];
  generator_.generate(cursor, *epoch, block, chunk.first_flow, chunk.end_flow, scratch,
                      drawn_[block_number % 2][chunk_number]);
  done_.fetch_add(1, std::memory_order_release);
  return true;
}

// The loops have no branch, so that their cache misses overlap.
void BirthSupply::find_rows(unsigned worker) {
  Reader& reader = readers_[worker];
  reader.rows_block = reader.block_number();
  const std::vector<BirthBins>& drawn = drawn_[reader.rows_block % 2];
  const auto tranches = static_cast<uint32_t>(reader.first_row.size() - 1);
  size_t chunks = 0;
  for (uint32_t chunk = 0; chunk < drawn.size(); ++chunk) {
    reader.chunks[chunks] = chunk;
    chunks += drawn[chunk].in_bins(drawn[chunk].first_bin(worker), tranches).empty() ? 0 : 1;
  }
  uint32_t rows = 0;
  size_t births = 0;
  for (uint32_t tranche = 0; tranche < tranches; ++tranche) {
    for (const uint32_t chunk : std::span{reader.chunks}.first(chunks)) {
      const Row row = drawn[chunk].in_bins(drawn[chunk].first_bin(worker) + tranche, 1);
      reader.rows[rows] = row;
      rows += row.empty() ? 0 : 1;
      births += row.size();
    }
    reader.first_row[tranche + 1] = rows;
  }
  std::fill_n(&reader.rows[rows], kMostRowsAhead, Row{});
  reader.next_row = reader.rows.data();
  constexpr size_t kBirthsAhead = 60;
  reader.rows_ahead = std::clamp<size_t>(kBirthsAhead * rows / (births + 1), 2, kMostRowsAhead);
  for (const Row& row : std::span{reader.rows}.first(reader.rows_ahead)) fetch(row);
}

// Epochs and slots start with a block, and windows are longest then. So a block is released only some way
// into the next, and no thread is in the middle of a task when all wait for it.
void BirthSupply::step(Reader& reader) const {
  constexpr int kRestingShare = 12;
  reader.next += kTranche;
  if (reader.next >= reader.block.end) {
    const uint64_t taken = reader.block_number() + 1;
    reader.block = blocks_[taken];
    reader.next = reader.block.start;
    reader.blocks_taken.store(taken, std::memory_order_release);
  }
  reader.taken_until.store(reader.next, std::memory_order_relaxed);
  const Nanos rest = (reader.block.end - reader.block.start) / kRestingShare / kTranche * kTranche;
  if (reader.next == reader.block.start + rest)
    reader.blocks_released.store(reader.block_number(), std::memory_order_release);
}

}  // namespace skein
