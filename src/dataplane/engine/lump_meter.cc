#include "dataplane/engine/lump_meter.hh"

#include <utility>

namespace skein {

void LumpMeter::adopt(const Epoch& epoch) {
  slot_ = epoch.slot.get();
  if (epoch.start < next_record_) return;
  next_record_ = epoch.start + std::chrono::seconds{1};
  record();
}

void LumpMeter::record() {
  if (of_lumps_.wait != Nanos{0} || of_lumps_.wrong_fates != 0)
    setup_.recorder.write(std::exchange(of_lumps_, {}));
  for (auto& [subject, sums] : of_whole_) {
    sums.subject = subject;
    setup_.recorder.write(sums);
  }
  of_whole_.clear();
}

LumpError& LumpMeter::sums_of_whole(const Packet& packet) {
  if (!packet.is_real()) {
    const uint32_t entry = setup_.demand.entry_of(pools_.buffers[packet.buffer()].flow);
    return of_whole_[{.entry = setup_.network.scenario().traffic[entry].listed_as}];
  }
  const Entry& entry = pools_.real[packet.buffer()].entry;
  return of_whole_[{entry.from, entry.to}];
}

// The link from a terminal or a server counts as a hop.
bool LumpMeter::is_at_first_router(const Packet& packet) const {
  if (packet.course.hops() != 1) return packet.course.hops() == 0;
  return !setup_.network.is_router(setup_.demand.flow(pools_.buffers[packet.buffer()].flow).from);
}

void LumpMeter::at_router(const Packet& packet, const LumpNoise::Arrival& arrival) {
  if (ignores(packet, arrival)) return;
  const NodeId router = packet.course.node();
  if (!packet.is_real() && is_whole(packet) && is_at_first_router(packet)) ++sums_of_whole(packet).packets;
  if (setup_.network.is_satellite(router)) add(packet, arrival, store_.satellites[index_of(router)]);
}

// Nobody writes the slot before's array until every worker has left this slot.
void LumpMeter::at_link(const Packet& packet, uint32_t link, const LumpNoise::Arrival& arrival) {
  if (ignores(packet, arrival)) return;
  const uint64_t slot = slot_->number;
  NoiseStore::OfLink& kept = store_.links[slot % 2][link];
  if (kept.slots != slot + 1) {
    const uint32_t previous = slot_->links[link].previous;
    const HugeArray<NoiseStore::OfLink>& before = store_.links[(slot + 1) % 2];
    kept = {previous != kNoSuchLink && before[previous].slots == slot ? before[previous].noise : LumpNoise{},
            slot + 1};
  }
  add(packet, arrival, kept.noise);
}

// Each term is rounded, so that a sum does not depend on who makes it.
void LumpMeter::add(const Packet& packet, const LumpNoise::Arrival& arrival, LumpNoise& noise) {
  const LumpNoise::Error error = noise.meet(arrival);
  if (error.wait_ticks == 0 && error.wrong_fate == 0) return;
  LumpError& sums = is_whole(packet) ? sums_of_whole(packet) : of_lumps_;
  sums.wait += std::chrono::duration_cast<Nanos>(Ticks{static_cast<int64_t>(error.wait_ticks)});
  sums.wrong_fates += static_cast<int64_t>(1e6 * error.wrong_fate);
}

}  // namespace skein
