#include "dataplane/peers/handoff.hh"

#include "dataplane/scheduler/window.hh"
#include "model/link/least_delay.hh"

namespace skein {
namespace {

// The first three are times from the new link's start. A batch of CutPackets is the epochs until they are
// lost, times kBatchBytes, plus their bytes. A larger one goes in several.
enum class HandoffKind : uint8_t { kBusyUntil, kCutFrom, kLastArrival, kBatch, kPassedBatch };
constexpr int64_t kHandoffKinds = 5, kBatchBytes = 1 << 18;

}  // namespace

Nanos handoff_time(const Network& network) {
  return least_ground_delay(network, network.scenario().time.epoch - kWindow) / kWindow * kWindow;
}

// A frame takes any time of birth that is up to 2^48 ns before the crossing's time.
std::vector<Crossing> Handoff::to_crossings(const Network& network, RunTime due, uint32_t flow,
                                            NodeId satellite) const {
  std::vector<Crossing> crossings;
  const auto add = [&](HandoffKind kind, int64_t value) {
    crossings.push_back(
        {due, run_time(-(value * kHandoffKinds + index_of(kind))), flow, index_of(satellite), 0});
  };
  const RunTime start = network.epoch_start(epoch);
  if (remains.busy_until > start) add(HandoffKind::kBusyUntil, (remains.busy_until - start).count());
  if (remains.cut.from != kNoCut) add(HandoffKind::kCutFrom, (remains.cut.from - start).count());
  if (remains.last_arrival >= due) add(HandoffKind::kLastArrival, (remains.last_arrival - start).count());
  for (const auto& [lost_at, is_passed, room] : remains.cut.batches) {
    const auto epochs = static_cast<int64_t>(network.epoch_at(lost_at) - epoch);
    for (auto left = static_cast<int64_t>(room.bytes); left > 0; left -= kBatchBytes - 1) {
      add(is_passed ? HandoffKind::kPassedBatch : HandoffKind::kBatch,
          epochs * kBatchBytes + std::min(left, kBatchBytes - 1));
    }
  }
  return crossings;
}

Handoff Handoff::from(const Network& network, uint64_t epoch, const Crossing& crossing) {
  const int64_t value = -to_ns(crossing.born) / kHandoffKinds;
  const auto kind = static_cast<HandoffKind>(-to_ns(crossing.born) % kHandoffKinds);
  const RunTime time = network.epoch_start(epoch) + Nanos{value};
  AccessLinks::Remains remains;
  if (kind == HandoffKind::kBusyUntil) remains.busy_until = time;
  if (kind == HandoffKind::kCutFrom) remains.cut.from = time;
  if (kind == HandoffKind::kLastArrival) remains.last_arrival = time;
  if (kind == HandoffKind::kBatch || kind == HandoffKind::kPassedBatch) {
    remains.cut.batches.push_back({network.epoch_start(epoch + value / kBatchBytes),
                                   kind == HandoffKind::kPassedBatch,
                                   {static_cast<double>(value % kBatchBytes)}});
  }
  return {epoch, std::move(remains)};
}

}  // namespace skein
