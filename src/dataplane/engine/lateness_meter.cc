#include "dataplane/engine/lateness_meter.hh"

#include "base/errors.hh"

namespace skein {

void LatenessMeter::stop(DueList& due, RunTime window_start, std::optional<RunTime> now) {
  std::span<const Packet> packets = due.packets();
  if (only_real_) {
    others_ = 0;
    for (const Packet& packet : std::exchange(packets, {})) {
      if (packet.is_real() && packet.course.hops() != 0) *note(1) = packet.course.offset_ns();
    }
  }
  if (packets.empty() && others_ == 0) return;
  const size_t releases = packets.size() - (only_real_ ? 0 : due.newborn()) - left_out_.size() + others_;
  counts_.total += releases;
  if (now) judge(packets, releases, window_start, *now);
  others_ = 0;
  left_out_.clear();
}

void LatenessMeter::judge(std::span<const Packet> packets, size_t releases, RunTime window_start,
                          RunTime now) {
  ensure(now >= window_start + kWindow, "no packet is released before its time");
  const RunTime late_before = now - kLateAfter;
  const std::span others_ns{others_ns_.data(), others_};
  const RunTime earliest = window_start + Nanos{packets.empty() ? std::ranges::min(others_ns) : 0};
  counts_.max_late = std::max(counts_.max_late, now - earliest);
  if (window_start >= late_before) return;
  // A host that is behind has no time to look at each.
  if (window_start + kWindow <= late_before) {
    counts_.late += releases;
    return;
  }
  const auto is_late = [&](uint32_t offset_ns) { return window_start + Nanos{offset_ns} < late_before; };
  counts_.late += static_cast<uint64_t>(
      std::ranges::count_if(others_ns, is_late) +
      std::ranges::count_if(packets,
                            [&](const Packet& packet) {
                              return packet.course.hops() != 0 && is_late(packet.course.offset_ns());
                            }) -
      std::ranges::count_if(left_out_, [&](RunTime time) { return time < late_before; }));
}

}  // namespace skein
