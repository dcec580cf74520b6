#include "model/link/antenna.hh"

#include "model/link/access_link.hh"
#include "model/link/link_end.hh"

namespace skein {

RunTime time_to_pass_on(const Scenario& scenario, RunTime turned, RunTime turn) {
  const double pace = std::min(scenario.satellite.rate_bps, scenario.isl.rate_bps);
  const double share = std::min(scenario.gateway.bucket.rate_bps / pace, 1.0);
  return turned + std::chrono::duration_cast<Nanos>(std::max(turn - turned, Nanos{0}) * share);
}

std::optional<RunTime> misses_antenna(EpochCursor& cursor, const Slot& slot, const Link& link, RunTime enters,
                                      RunTime turn, RunTime leaves) {
  const Network& network = cursor.network();
  const NodeId gateway = std::max(link.from, link.to);
  const RunTime needed_until =
      std::min(point_of_no_return(slot, index_of(gateway), turn, leaves), enters + kLongestQueueWait);
  for (RunTime time = slot.end; time <= needed_until;) {
    const Slot& later = *cursor.links_at(time).slot;
    if (later.find_link(link.from, link.to) == kNoSuchLink) {
      const RunTime again = link.from == gateway
                                ? std::max(time, enters + kLeastAntennaChange)
                                : std::max(enters, time_to_pass_on(network.scenario(), time, turn));
      const uint64_t first = network.epoch_at(slot.end);
      const bool is_lost =
          fate_of_queue(network, cursor.calendar(), link.from, link.to, first, network.epoch_at(time)) ==
              QueueFate::kLost ||
          cursor.calendar().is_down(link.from, first, network.epoch_at(std::min(again, leaves)));
      return is_lost ? std::nullopt : std::optional{again};
    }
    time = later.end;
  }
  return std::nullopt;
}

}  // namespace skein
