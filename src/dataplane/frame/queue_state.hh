#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "model/link/cut_packets.hh"

namespace skein {

// Why a queue goes to another host as a slot starts. Each kind is known, and needed, at a time of its own.
enum class Cargo : uint8_t {
  kUplinks,    // Of terminals whose satellite is on that host. Births are drawn ahead, so these go first.
  kMoves,      // All else of a satellite that changes host.
  kDownlinks,  // Of terminals that are handed over to that host: see dataplane/peers/handoff.hh.
};
inline constexpr size_t kCargoes = 3;

// What one queue leaves to its next host. No other state crosses between hosts.
struct QueueState {
  enum class Of : uint8_t { kTerminal, kSatellite, kLink, kManaged, kWatched };

  Cargo cargo{};
  Of of{};
  bool outlasts_slot = false;  // As in AccessLinks::Memory.
  uint32_t epoch = 0;          // The first of the slot that the queue is for.
  uint32_t number = 0;         // A link's is that of the old slot.
  LinkQueue queue;
  CutPackets cut;
  // A terminal's LongQueue, the RouterQueues that live with a satellite, or one of its watched buckets.
  std::string bytes;
  bool goes_on = false;  // It only carries the first bytes of the next, for which a frame has no room.
};

// Its first byte is no Bound, so real packets can follow.
void append_queue(const QueueState& state, std::string& frame);
// Takes all that `frame` starts with. False if one is malformed, or is of no terminal or satellite.
bool take_queues(std::string_view& frame, const Network& network, std::vector<QueueState>& states);

}  // namespace skein
