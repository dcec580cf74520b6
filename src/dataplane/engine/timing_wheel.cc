#include "dataplane/engine/timing_wheel.hh"

#include <algorithm>

#include "base/errors.hh"

namespace skein {
namespace {

bool is_due_later(const TimedPacket& a, const TimedPacket& b) { return a.time > b.time; }

}  // namespace

// Each window may have one chunk that is not full.
TimingWheel::TimingWheel(size_t expected, size_t capacity)
    : next_chunk_(capacity / kChunk + kWindows + 2), packets_(next_chunk_.size() * kChunk) {
  const size_t chunks = std::min(expected / kChunk + 256, next_chunk_.size());
  next_chunk_.touch(chunks);
  packets_.touch(chunks * kChunk);
}

Packet* TimingWheel::extend(size_t list) {
  uint32_t chunk = free_chunks_;
  if (chunk != 0) {
    free_chunks_ = std::exchange(next_chunk_[chunk], 0);
  } else {
    chunk = first_unused_chunk_++;
    ensure(chunk < next_chunk_.size(), "the release area can hold every packet of the pools");
  }
  __builtin_prefetch(&packets_[size_t{free_chunks_} * kChunk], 1);
  __builtin_prefetch(&packets_[size_t{chunk} * kChunk + kWrittenAhead / 2], 1);
  (heads_[list] == 0 ? heads_[list] : next_chunk_[chunk_before(tails_[list])]) = chunk;
  return &packets_[size_t{chunk} * kChunk];
}

void TimingWheel::add_outside(Packet packet, RunTime time) {
  ensure(time >= now_, "no packet comes after its window");
  far_.push_back({std::move(packet), time});
  std::push_heap(far_.begin(), far_.end(), is_due_later);
}

void TimingWheel::pull_near() {
  while (!far_.empty() && far_.front().time < now_ + Nanos{kRim}) {
    std::pop_heap(far_.begin(), far_.end(), is_due_later);
    add(std::move(far_.back().packet), far_.back().time);
    far_.pop_back();
  }
}

}  // namespace skein
