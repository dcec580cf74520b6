#include "model/traffic/long_queues.hh"

namespace skein {

std::string LongQueues::hand_on(uint32_t terminal) {
  Shelf& shelf = shelf_of(terminal);
  const std::lock_guard lock{shelf.mutex};
  const auto found = shelf.by_terminal.find(terminal);
  if (found == shelf.by_terminal.end()) return {};
  std::string bytes = found->second.save();
  if (found->second.has_packets()) shelf.left_behind.push_back(std::move(found->second));
  shelf.by_terminal.erase(found);
  return bytes;
}

void LongQueues::take_on(uint32_t terminal, std::string_view bytes) {
  std::optional<LongQueue> queue = LongQueue::restore(bytes);
  if (!queue) return;
  Shelf& shelf = shelf_of(terminal);
  const std::lock_guard lock{shelf.mutex};
  shelf.add(std::move(*queue));
  shelf.known_until = {};
}

std::vector<LongQueue::Entry> LongQueues::let_go(uint32_t shelf, EpochCursor& cursor, const Epoch& epoch,
                                                 RunTime reached_before) {
  Shelf& its = shelves_[shelf];
  const std::lock_guard lock{its.mutex};
  const bool is_new_epoch = std::exchange(its.known_until, epoch.end) < epoch.end;
  if (!is_new_epoch && its.let_go.empty()) return {};
  bool has_queues = false;
  for (auto next = its.by_terminal.begin(); next != its.by_terminal.end();) {
    LongQueue& queue = next->second;
    queue.advance(cursor, epoch, its.let_go);
    has_queues |= !queue.empty();
    next = queue.empty() && !queue.is_altered() ? its.by_terminal.erase(next) : std::next(next);
  }
  for (LongQueue& queue : its.left_behind) queue.advance(cursor, epoch, its.let_go);
  std::erase_if(its.left_behind, [](const LongQueue& queue) { return queue.empty(); });

  std::vector<LongQueue::Entry> gone = std::exchange(its.let_go, {});
  std::erase_if(gone, [&](const LongQueue::Entry& entry) {
    const bool stays = entry.passenger.reached >= reached_before;
    if (stays) its.let_go.push_back(entry);
    return stays;
  });
  its.has_any = has_queues || !its.left_behind.empty() || !its.let_go.empty();
  return gone;
}

}  // namespace skein
