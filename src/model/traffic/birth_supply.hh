#pragma once

#include <array>
#include <atomic>
#include <vector>

#include "base/prefetch.hh"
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

  // The start of the tranche that `worker` takes next.
  RunTime next_tranche(unsigned worker) const { return readers_[worker].next; }
  // Any thread may ask.
  bool is_ready(unsigned worker) const {
    return done_.load(std::memory_order_acquire) >= (readers_[worker].block_number() + 1) * chunks_.size();
  }

  // Gives `take` births of the worker's next tranche, with the start of their block. With `early` before the
  // tranche's start it gives only a part, so that calls at even intervals give even parts. At its start it
  // gives the rest, and moves on. Requires is_ready().
  template <typename Take>
  void take_tranche(unsigned worker, Take&& take, Nanos early = Nanos{0}) {
    Reader& reader = readers_[worker];
    if (reader.rows_block != reader.block_number()) [[unlikely]]
      find_rows(worker);
    constexpr size_t kAhead = 4;
    const std::span<Row> rows = reader.rows;
    const RunTime block_start = reader.block.start;
    const Nanos until = reader.next + kTranche - block_start;
    const auto end = static_cast<size_t>(std::ssize(rows) * (kTranche - early) / kTranche);
    for (size_t at = reader.rows_taken; at < end; ++at) {
      // The last rows fetch for the next tranche.
      const Row& ahead = rows[static_cast<uint32_t>(at + kAhead) % static_cast<uint32_t>(rows.size())];
      prefetch_all(std::span{ahead.next, ahead.usual});
      const Birth* birth = rows[at].next;
      for (const Birth* const last = rows[at].end; birth != last && birth->since_block() < until; ++birth)
        take(*birth, block_start);
      rows[at].next = birth;
    }
    reader.rows_taken = early == Nanos{0} ? 0 : end;
    if (early == Nanos{0}) step(reader);
  }

 private:
  struct Chunk {
    uint32_t first_flow = 0, end_flow = 0;
    size_t room = 0;  // For its births in one block.
  };
  // What a worker has yet to take of one chunk's block.
  struct Row {
    const Birth *next = nullptr, *end = nullptr;
    size_t usual = 0;  // How many births to fetch for a tranche.
  };
  struct Reader {
    alignas(64) Block block;
    RunTime next{};
    std::vector<Row> rows;  // Only those that have births.
    uint64_t rows_block = UINT64_MAX;
    size_t rows_taken = 0;  // Of that tranche.
    alignas(64) std::atomic<uint64_t> blocks_taken{0};
    std::atomic<uint64_t> blocks_released{0};  // To be drawn over.

    uint64_t block_number() const { return blocks_taken.load(std::memory_order_relaxed); }
  };

  void cut_chunks(const Network& network, const Demand& demand, unsigned hosts);
  void make_bins();
  bool may_start(uint64_t block_number) const;
  void find_rows(unsigned worker);
  void step(Reader& reader) const;

  Sources sources_;
  Blocks blocks_;
  Generator generator_;
  std::vector<Chunk> chunks_;
  HugeArray<Birth> births_;
  std::array<std::vector<BirthBins>, 2> drawn_;  // For even and odd blocks, then for each chunk.
  std::vector<Reader> readers_;
  std::atomic<RunTime> stop_;
  // Tasks are numbered block by block.
  alignas(64) std::atomic<uint64_t> claimed_{0};
  alignas(64) std::atomic<uint64_t> done_{0};
};

}  // namespace skein
