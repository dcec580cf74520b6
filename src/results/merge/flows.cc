#include "results/merge/flows.hh"

#include "base/csv_writer.hh"

namespace skein {

Nanos flow_interval(Nanos run_length) {
  constexpr int kMaxIntervals = 1800;
  for (Nanos decade = std::chrono::milliseconds{100};; decade *= 10)
    for (const int step : {1, 2, 5})
      if (run_length / kMaxIntervals <= step * decade) return step * decade;
}

FlowSums& FlowSums::operator+=(const FlowSums& more) {
  fates += more.fates;
  entered += more.entered;
  arrived_bytes += more.arrived_bytes;
  propagation += more.propagation;
  wait += more.wait;
  error += more.error;
  jitter += more.jitter;
  handover += more.handover;
  no_route += more.no_route;
  loss += more.loss;
  expired += more.expired;
  obstructed += more.obstructed;
  max_delay = std::max(max_delay, more.max_delay);
  return *this;
}

std::optional<Nanos> FlowSums::mean(Nanos sum) const {
  return fates.delivered == 0 ? std::nullopt : std::optional(sum / static_cast<int64_t>(fates.delivered));
}

std::optional<Nanos> FlowSums::worst() const {
  return fates.delivered == 0 ? std::nullopt : std::optional(max_delay);
}

void Flows::add(std::span<const Entry> packets) {
  for (const Entry& entry : packets)
    ++sums_.at({entry.sent.time_since_epoch() / interval_, entry.from, entry.to}).entered;
}

void Flows::add(const Ending& packet) {
  const Entry& entry = packet.entry;
  latest_ = entry.sent.time_since_epoch() / interval_;
  if (packet.detail == Detail::kTtl && flows_lack_expired(part_format_)) return;
  FlowSums& sums = sums_.at({latest_, entry.from, entry.to});
  sums.fates.add(packet.fate);
  if (packet.detail == Detail::kHandover) ++sums.handover;
  if (packet.detail == Detail::kNoRoute || packet.detail == Detail::kLoop ||
      packet.detail == Detail::kDeadNextHop)
    ++sums.no_route;
  if (packet.detail == Detail::kLoss) ++sums.loss;
  if (packet.detail == Detail::kTtl) ++sums.expired;
  if (packet.detail == Detail::kObstructed) ++sums.obstructed;
  if (packet.fate != Fate::kDelivered) return;
  sums.propagation += packet.propagation;
  sums.wait += packet.wait;
  sums.jitter += packet.jitter;
  sums.error += packet.lateness();
  sums.max_delay = std::max(sums.max_delay, packet.released - entry.sent + entry.lag);
  const int64_t arrival = std::max(latest_, packet.released.time_since_epoch() / interval_);
  (arrival == latest_ ? sums : sums_.at({arrival, entry.from, entry.to})).arrived_bytes += entry.bytes;
}

void Flows::add(std::span<const Ending> packets) {
  for (const Ending& packet : packets) add(packet);
}

void Flows::add(const Flows& later) {
  latest_ = std::max(latest_, later.latest_);
  for (const auto& [key, more] : later.sums_) sums_.at(key) += more;
}

std::vector<FlowRow> Flows::take(bool all) {
  std::vector<FlowRow> rows;
  const auto sorted = sums_.sorted();
  sums_.clear();
  for (const auto& [key, sums] : sorted) {
    const auto [number, from, to] = key;
    if (all || number < latest_) {
      rows.push_back({RunTime{number * interval_}, from, to, sums});
    } else {
      sums_.at(key, sums);
    }
  }
  return rows;
}

std::string Flows::take_rows(const Cells& cells, bool all) {
  std::string rows;
  for (const auto& [time, from, to, sums] : take(all)) {
    const FateCounts& fates = sums.fates;
    append_row(rows, time.time_since_epoch(), interval_, cells(from), cells(to), fates.offered,
               fates.delivered, fates.queue_full, fates.no_link, fates.host_lost, sums.arrived_bytes,
               sums.mean(sums.propagation), sums.mean(sums.wait), sums.mean(sums.error), sums.worst(),
               sums.mean(sums.jitter), sums.handover, sums.no_route, sums.loss,
               flows_lack_expired(part_format_) ? std::nullopt : std::optional(sums.expired),
               sums.obstructed);
  }
  return rows;
}

}  // namespace skein
