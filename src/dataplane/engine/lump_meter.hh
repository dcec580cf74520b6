#pragma once

#include <map>

#include "dataplane/engine/noise_store.hh"
#include "dataplane/engine/pools.hh"
#include "dataplane/exchange/engine_setup.hh"
#include "dataplane/packet/packet.hh"
#include "model/bucket/lump_noise.hh"
#include "model/topology/slot.hh"
#include "record/lump_error.hh"

namespace skein {

// Adds up what lumps change at one worker's buckets, for each pair of endpoints and for the synthetic
// packets, and records that every second. The verdict goes by it.
class LumpMeter {
 public:
  LumpMeter(const EngineSetup& setup, Pools& pools, NoiseStore& store)
      : setup_(setup), pools_(pools), store_(store) {}

  void adopt(const Epoch& epoch);
  // For a packet that has just come to its router's own bucket, and to one of that router's links. A lump
  // that finds the bucket idle may be left out.
  void at_router(const Packet& packet, const LumpNoise::Arrival& arrival);
  void at_link(const Packet& packet, uint32_t link, const LumpNoise::Arrival& arrival);
  void record();

 private:
  // Whether it is real, or of an entry that runs whole.
  bool is_whole(const Packet& packet) const {
    return packet.is_real() || (packet.course.is_oversize() && setup_.demand.has_whole_entries() &&
                                !setup_.demand.is_sampled(pools_.buffers[packet.buffer()].flow));
  }
  bool ignores(const Packet& packet, const LumpNoise::Arrival& arrival) const {
    return arrival.busy_before <= arrival.time && !is_whole(packet);
  }
  bool is_at_first_router(const Packet& packet) const;
  void add(const Packet& packet, const LumpNoise::Arrival& arrival, LumpNoise& noise);
  LumpError& sums_of_whole(const Packet& packet);

  const EngineSetup& setup_;
  Pools& pools_;
  NoiseStore& store_;
  const Slot* slot_ = nullptr;
  RunTime next_record_{};
  LumpError of_lumps_;
  std::map<LumpError::Subject, LumpError> of_whole_;
};

}  // namespace skein
