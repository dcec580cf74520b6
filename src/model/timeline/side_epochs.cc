#include "model/timeline/side_epochs.hh"

namespace skein {

void SideEpochs::end_version(SkyVersion version, uint64_t first, std::shared_ptr<const Slot> before,
                             std::deque<std::unique_ptr<Epoch>> built) {
  const std::lock_guard lock{mutex_};
  Tail& tail = tails_[version.number];
  tail.version = std::move(version);
  tail.end = first;
  tail.last_slot = std::move(before);
  for (std::unique_ptr<Epoch>& epoch : built) tail.epochs.emplace(first++, std::move(epoch));
}

const Epoch* SideEpochs::find_displaced(uint32_t version, uint64_t epoch) {
  const std::lock_guard lock{mutex_};
  const auto found = tails_.find(version);
  if (found == tails_.end() || epoch < found->second.end) return nullptr;
  Tail& tail = found->second;
  // A version that ended where it began has no slot of its own yet.
  if (tail.last_slot->version.number != version && !tail.epochs.contains(tail.end))
    build(tail, tail.last_slot, tail.end);
  return &find(tail, tail.last_slot, epoch);
}

const Epoch& SideEpochs::find_ahead(const Epoch& earlier, uint64_t epoch) {
  const std::lock_guard lock{mutex_};
  Tail& tail = tails_[earlier.slot->version.number];
  tail.version = earlier.slot->version;
  return find(tail, earlier.slot, epoch);
}

const Epoch& SideEpochs::find(Tail& tail, std::shared_ptr<const Slot> slot, uint64_t epoch) {
  if (const auto later = tail.epochs.upper_bound(epoch); later != tail.epochs.begin()) {
    const auto& [number, nearest] = *std::prev(later);
    if (number == epoch) return *nearest;
    if (nearest->slot->start > slot->start) slot = nearest->slot;
  }
  for (;;) {
    const uint64_t next = std::min(epoch, network_.epoch_at(slot->end));
    const Epoch& built = build(tail, std::move(slot), next);
    if (next == epoch) return built;
    slot = built.slot;
  }
}

const Epoch& SideEpochs::build(Tail& tail, std::shared_ptr<const Slot> before, uint64_t epoch) {
  if (!tail.builder) tail.builder = std::make_unique<EpochBuilder>(network_, BuildOptions{.routes = false});
  if (std::exchange(tail.builder_next, epoch + 1) != epoch)
    tail.builder->resume(tail.version, epoch, std::move(before));
  Epoch& built = *tail.epochs.emplace(epoch, std::make_unique<Epoch>())->second;
  tail.builder->build_next(built);
  return built;
}

void SideEpochs::forget_until(uint64_t epoch) {
  const std::lock_guard lock{mutex_};
  std::erase_if(tails_, [&](const auto& entry) { return entry.second.end <= epoch; });
  for (auto& [version, tail] : tails_) tail.epochs.erase(tail.epochs.begin(), tail.epochs.lower_bound(epoch));
}

}  // namespace skein
