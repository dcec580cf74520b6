#include "record/lanes.hh"

#include <algorithm>

namespace skein {
namespace {

constexpr std::chrono::microseconds kLookForRoom{500}, kLookAtLane{20};

uint64_t next_serial() {
  static std::atomic<uint64_t> last = 0;
  return ++last;
}

}  // namespace

struct alignas(64) RecordLanes::Lane {
  explicit Lane(const MakeTally& make)
      : sheets{Sheet(make ? make() : nullptr), Sheet(make ? make() : nullptr)} {}

  const std::thread::id owner = std::this_thread::get_id();  // A later thread with this id inherits it.
  Lane* older = nullptr;
  alignas(64) std::atomic<uint64_t> visits = 0;  // Odd while the owner is on a sheet.
  std::atomic<RunTime> last_hop = RunTime::min();
  bool lacks_room = false;
  alignas(64) std::array<Sheet, 2> sheets;
};

RecordLanes::RecordLanes(size_t most_bytes, MakeTally make_tally)
    : serial_(next_serial()), most_bytes_(most_bytes), make_tally_(std::move(make_tally)) {}

RecordLanes::~RecordLanes() {
  for (const Lane* lane = newest_; lane != nullptr;) delete std::exchange(lane, lane->older);
}

template <typename Kind>
void RecordLanes::write(const Kind& record) noexcept {
  static thread_local uint64_t known_serial = 0;
  static thread_local Lane* known_lane = nullptr;
  if (known_serial != serial_) [[unlikely]] {
    try {
      known_lane = &own_lane();
      known_serial = serial_;
    } catch (const std::bad_alloc&) {
      return void(++lost_);
    }
  }
  Lane& lane = *known_lane;
  if (lane.lacks_room && !wait_for_room(lane)) [[unlikely]]
    return void(++lost_);
  if constexpr (std::is_same_v<Kind, Hop>) {
    if (record.arrived > lane.last_hop.load(std::memory_order_relaxed))
      lane.last_hop.store(record.arrived, std::memory_order_release);
  }

  // Either the collector sees this visit, or the visit sees the collector's new round.
  const uint64_t visits = lane.visits.fetch_add(1);
  Sheet& sheet = lane.sheets[round_.load() % 2];
  if (sheet.add(record)) lane.lacks_room = !pack<Kind>(sheet);
  lane.visits.store(visits + 2, std::memory_order_release);
}

template void RecordLanes::write(const Entry&) noexcept;
template void RecordLanes::write(const Ending&) noexcept;
template void RecordLanes::write(const Hop&) noexcept;

RunTime RecordLanes::last_hop() const {
  RunTime last = RunTime::min();
  for (const Lane* lane = newest_; lane != nullptr; lane = lane->older)
    last = std::max(last, lane->last_hop.load());
  return last;
}

void RecordLanes::collect(const std::function<void(std::span<const Sheet* const>)>& take) {
  const uint64_t round = round_++;
  std::vector<Sheet*> sheets;
  for (Lane* lane = newest_; lane != nullptr; lane = lane->older) {
    const uint64_t visits = lane->visits;
    while (visits % 2 == 1 && lane->visits == visits) std::this_thread::sleep_for(kLookAtLane);
    Sheet& sheet = lane->sheets[round % 2];
    pack<Entry>(sheet);
    pack<Ending>(sheet);
    pack<Hop>(sheet);
    lost_ += sheet.lost();
    sheets.push_back(&sheet);
  }
  take(sheets);
  for (Sheet* const sheet : sheets) {
    bytes_ -= sheet->bytes();
    sheet->clear();
  }
}

RecordLanes::Lane& RecordLanes::own_lane() {
  for (Lane* lane = newest_; lane != nullptr; lane = lane->older)
    if (lane->owner == std::this_thread::get_id()) return *lane;
  auto* const lane = new Lane(make_tally_);
  lane->older = newest_;
  while (!newest_.compare_exchange_weak(lane->older, lane)) {
  }
  return *lane;
}

// A collector that is behind or stuck costs the run time. Only one that has ended costs records.
bool RecordLanes::wait_for_room(Lane& lane) const {
  while (bytes_ > most_bytes_) {
    if (has_ended_) return false;
    std::this_thread::sleep_for(kLookForRoom);
  }
  lane.lacks_room = false;
  return true;
}

// False if there is no room for more.
template <typename Kind>
bool RecordLanes::pack(Sheet& sheet) noexcept {
  try {
    return (bytes_ += sheet.pack<Kind>()) <= most_bytes_;
  } catch (const std::bad_alloc&) {
    return false;  // The sheet has counted them.
  }
}

}  // namespace skein
