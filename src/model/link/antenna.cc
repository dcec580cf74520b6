#include "model/link/antenna.hh"

#include <cmath>

#include "model/link/access_link.hh"
#include "model/link/link_end.hh"
#include "model/topology/link_rates.hh"

namespace skein {

namespace {

BucketChanges::Settings antenna_settings(const Network& network, const Slot& slot, NodeId satellite,
                                         NodeId gateway, RunTime time) {
  return slot.version.calendar->changes().in(network.epoch_at(time), network.scenario().gateway.bucket,
                                             {gateway, kNoNode}, {satellite, gateway});
}

}  // namespace

double rate_to_pass_on(const Network& network, const Slot& slot, NodeId satellite, NodeId gateway) {
  const Scenario& scenario = network.scenario();
  const Calendar& calendar = *slot.version.calendar;
  const uint64_t epoch = network.epoch_at(slot.start);
  double link_bps = HUGE_VAL;
  for (uint32_t link = slot.first_link[index_of(satellite)]; link < slot.first_link[index_of(satellite) + 1];
       ++link) {
    if (const NodeId other = slot.links[link].to; network.is_satellite(other))
      link_bps =
          std::min(link_bps, isl_settings({network, calendar}, epoch, satellite, other).bucket.rate_bps);
  }
  const double own_bps =
      calendar.changes().in(epoch, scenario.satellite, {satellite, kNoNode}).bucket.rate_bps;
  const double antenna_bps = antenna_settings(network, slot, satellite, gateway, slot.start).bucket.rate_bps;
  return std::max(std::min(own_bps, link_bps == HUGE_VAL ? scenario.isl.rate_bps : link_bps),
                  std::min({antenna_bps, scenario.satellite.rate_bps, scenario.isl.rate_bps}));
}

RunTime time_to_pass_on(const Network& network, const Slot& slot, NodeId satellite, NodeId gateway,
                        RunTime turn) {
  const double pace = rate_to_pass_on(network, slot, satellite, gateway);
  // Stretches of one rate are taken whole, so that no other event alters the rounding.
  std::chrono::duration<double, std::nano> length{0};
  RunTime since = slot.start;
  double share = 0;
  for (RunTime time = since; time < turn;) {
    const BucketChanges::Settings settings = antenna_settings(network, slot, satellite, gateway, time);
    if (const double now = std::min(settings.bucket.rate_bps / pace, 1.0); now != share)
      length += (time - std::exchange(since, time)) * std::exchange(share, now);
    time = settings.until;
  }
  return slot.start + std::chrono::duration_cast<Nanos>(length + (turn - since) * share);
}

std::optional<MissedAntenna> misses_antenna(EpochCursor& cursor, const Slot& slot, const Link& link,
                                            RunTime enters, RunTime turn, RunTime leaves) {
  const Network& network = cursor.network();
  const NodeId gateway = std::max(link.from, link.to);
  const RunTime needed_until =
      std::min(point_of_no_return(slot, index_of(gateway), turn, leaves), enters + kLongestQueueWait);
  for (RunTime time = slot.end; time <= needed_until;) {
    const Slot& later = *cursor.links_at(time).slot;
    if (later.find_link(link.from, link.to) == kNoSuchLink) {
      const RunTime again = link.from == gateway
                                ? std::max(time, enters + kLeastAntennaChange)
                                : std::max(enters, time_to_pass_on(network, later, link.from, gateway, turn));
      const uint64_t first = network.epoch_at(slot.end);
      const bool is_lost =
          fate_of_queue(network, cursor.calendar(), link.from, link.to, first, network.epoch_at(time)) ==
              QueueFate::kLost ||
          cursor.calendar().is_down(link.from, first, network.epoch_at(std::min(again, leaves)));
      return is_lost ? std::nullopt : std::optional{MissedAntenna{time, again}};
    }
    time = later.end;
  }
  return std::nullopt;
}

}  // namespace skein
