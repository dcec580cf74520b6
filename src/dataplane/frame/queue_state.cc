#include "dataplane/frame/queue_state.hh"

#include "base/bytes.hh"

namespace skein {
namespace {

// The bits of the first byte. Few queues have cut packets, so the others leave those out.
constexpr uint8_t kIsQueue = 0x80, kHasCut = 1, kOutlastsSlot = 2, kHasBytes = 4, kGoesOn = 8;

bool take_cut(std::string_view& frame, CutPackets& cut) {
  uint32_t batches = 0;
  if (!take_values(frame, cut.from, batches)) return false;
  for (; batches > 0; --batches) {
    CutPackets::Batch& batch = cut.batches.emplace_back();
    uint8_t is_passed = 0;
    if (!take_values(frame, batch.lost_at, is_passed, batch.room.bytes, batch.room.packets)) return false;
    batch.is_passed = is_passed != 0;
  }
  return true;
}

bool take_piece(std::string_view& frame, std::string& piece) {
  uint32_t size = 0;
  if (!take_values(frame, size) || size > frame.size()) return false;
  piece = frame.substr(0, size);
  frame.remove_prefix(size);
  return true;
}

bool names_a_queue(const Network& network, const QueueState& state) {
  if (state.of == QueueState::Of::kTerminal)
    return index_of(state.cargo) < kCargoes && state.number < network.terminals();
  return state.cargo == Cargo::kMoves &&
         (state.of == QueueState::Of::kLink ||
          (state.of <= QueueState::Of::kWatched && state.number < network.satellites()));
}

}  // namespace

void append_queue(const QueueState& state, std::string& frame) {
  const uint8_t first = kIsQueue | (state.cut.empty() ? 0 : kHasCut) |
                        (state.outlasts_slot ? kOutlastsSlot : 0) | (state.bytes.empty() ? 0 : kHasBytes) |
                        (state.goes_on ? kGoesOn : 0);
  append_values(frame, first, state.cargo, state.of, state.epoch, state.number, state.queue.busy_until,
                state.queue.last_arrival);
  if (!state.bytes.empty()) {
    append_values(frame, static_cast<uint32_t>(state.bytes.size()));
    frame += state.bytes;
  }
  if (state.cut.empty()) return;
  append_values(frame, state.cut.from, static_cast<uint32_t>(state.cut.batches.size()));
  for (const auto& [lost_at, is_passed, room] : state.cut.batches)
    append_values(frame, lost_at, static_cast<uint8_t>(is_passed), room.bytes, room.packets);
}

bool take_queues(std::string_view& frame, const Network& network, std::vector<QueueState>& states) {
  while (!frame.empty() && (static_cast<uint8_t>(frame.front()) & kIsQueue) != 0) {
    QueueState& state = states.emplace_back();
    uint8_t first = 0;
    if (!take_values(frame, first, state.cargo, state.of, state.epoch, state.number, state.queue.busy_until,
                     state.queue.last_arrival) ||
        ((first & kHasBytes) != 0 && !take_piece(frame, state.bytes)) ||
        ((first & kHasCut) != 0 && !take_cut(frame, state.cut)) || !names_a_queue(network, state))
      return false;
    state.outlasts_slot = (first & kOutlastsSlot) != 0;
    state.goes_on = (first & kGoesOn) != 0;
  }
  return true;
}

}  // namespace skein
