#pragma once

#include <array>
#include <atomic>
#include <vector>

#include "base/prefetch.hh"
#include "model/traffic/birth_chunks.hh"
#include "model/traffic/generator.hh"

namespace skein {

// Has synthetic packets ready before workers need them. Drawing is cut into short tasks, a chunk of flows for
// one block each, which any worker does while it waits. So the work falls on whichever workers have time.
//
//   block n:      workers take their births, a tranche at a time
//   block n + 1:  idle workers draw it, chunk by chunk
class BirthSupply {
 public:
  static constexpr Nanos kTranche = BirthBins::kTranche;

  BirthSupply(const Network& network, const Demand& demand, const LocalShare& local_share);

  // A scratch space that will not have to grow.
  GeneratorScratch make_scratch() const;
  // Does one task. False if there is none to do now.
  bool work(EpochCursor& cursor, GeneratorScratch& scratch);

  // No tranche that starts at or after this is offered.
  RunTime stop_time() const { return stop_.load(std::memory_order_relaxed); }
  void stop_at(RunTime time) { stop_ = std::min(time, stop_time()); }

  BirthGaps& gaps() { return generator_.gaps(); }
  const BirthGaps& gaps() const { return generator_.gaps(); }

  LongQueues& long_queues() { return generator_.long_queues(); }

  // As next_tranche(), for any thread.
  RunTime taken_until(unsigned worker) const {
    return readers_[worker].taken_until.load(std::memory_order_relaxed);
  }
  // The start of the tranche that `worker` takes next.
  RunTime next_tranche(unsigned worker) const { return readers_[worker].next; }
  // Any thread may ask.
  bool is_ready(unsigned worker) const {
    return done_.load(std::memory_order_acquire) >= (readers_[worker].block_number() + 1) * chunks_.size();
  }

  // Gives `take` births of the worker's next tranche, a row at a time, with the start of their block. With
  // `early` before the tranche's start it gives only a part, so that calls at even intervals give even parts.
  // At its start it gives the rest, and moves on. Requires is_ready().
  template <typename Take>
  void take_tranche(unsigned worker, Take&& take, Nanos early = Nanos{0}) {
    Reader& reader = readers_[worker];
    if (reader.rows_block != reader.block_number()) [[unlikely]]
      find_rows(worker);
    const size_t tranche = BirthBins::tranche_of(reader.next - reader.block.start);
    const ptrdiff_t first = reader.first_row[tranche], count = reader.first_row[tranche + 1] - first;
    const Row* const end = reader.rows.data() + first + count * (kTranche - early) / kTranche;
    for (; reader.next_row < end; ++reader.next_row) {
      __builtin_prefetch(reader.next_row + kMostRowsAhead + kCacheLine / sizeof(Row));
      fetch(reader.next_row[reader.rows_ahead]);
      take(*reader.next_row, reader.block.start);
    }
    if (early == Nanos{0}) step(reader);
  }

 private:
  // A worker's births from one chunk in one tranche.
  using Row = std::span<const Birth>;
  static constexpr size_t kMostRowsAhead = 8;
  struct Reader {
    alignas(64) Block block;
    RunTime next{};
    // Those of a block that have births, tranche by tranche, and then room to fetch ahead in.
    std::vector<Row> rows;
    std::vector<uint32_t> first_row;  // For each tranche, and one more.
    std::vector<uint32_t> chunks;     // Those that have rows.
    uint64_t rows_block = UINT64_MAX;
    const Row* next_row = nullptr;
    size_t rows_ahead = 0;  // That are being fetched.
    alignas(64) std::atomic<uint64_t> blocks_taken{0};
    std::atomic<uint64_t> blocks_released{0};  // To be drawn over.
    alignas(64) std::atomic<RunTime> taken_until{};

    uint64_t block_number() const { return blocks_taken.load(std::memory_order_relaxed); }
  };

  // A row does not start with a line, so it may end in one more.
  [[gnu::always_inline]] static void fetch(Row row) {
    prefetch_all(row);
    if (!row.empty()) __builtin_prefetch(reinterpret_cast<const char*>(row.data() + row.size()) - 1);
  }

  void make_bins();
  bool has_room_for(uint64_t block_number) const;
  void find_rows(unsigned worker);
  void step(Reader& reader) const;

  const Demand& demand_;
  Sources sources_;
  Blocks blocks_;
  Generator generator_;
  std::vector<BirthChunk> chunks_;
  HugeArray<Birth> births_;
  std::array<std::vector<BirthBins>, 2> drawn_;  // For even and odd blocks, then for each chunk.
  std::vector<Reader> readers_;
  std::atomic<RunTime> stop_;
  // Tasks are numbered block by block.
  alignas(64) std::atomic<uint64_t> claimed_{0};
  alignas(64) std::atomic<uint64_t> done_{0};
};

}  // namespace skein
