#include "dataplane/engine/lateness_meter.hh"

#include "base/errors.hh"

namespace skein {

void LatenessMeter::stop(DueList& due, RunTime window_start, std::optional<RunTime> now) {
  const std::span<const Packet> packets = due.packets();
  if (packets.empty() && others_.size() == 0) return;
  counts_.total += packets.size() - due.newborn() + others_.size();
  if (now) judge(due, window_start, *now);
  others_.clear();
}

void LatenessMeter::judge(DueList& due, RunTime window_start, RunTime now) {
  const std::span<const Packet> packets = due.packets();
  ensure(now >= window_start + kWindow, "no packet is released before its time");
  const RunTime late_before = now - kLateAfter;
  RunTime earliest = packets.empty() ? kNever : window_start;
  for (const RunTime time : others_) {
    counts_.late += time < late_before ? 1 : 0;
    earliest = std::min(earliest, time);
  }
  counts_.max_late = std::max(counts_.max_late, now - earliest);
  if (window_start >= late_before) return;
  // A host that is behind has no time to look at each.
  counts_.late +=
      window_start + kWindow <= late_before
          ? packets.size() - due.newborn()
          : static_cast<uint64_t>(std::count_if(packets.begin(), packets.end(), [&](const Packet& packet) {
              return packet.course.hops() != 0 &&
                     window_start + Nanos{packet.course.offset_ns()} < late_before;
            }));
}

}  // namespace skein
