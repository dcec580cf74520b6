#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "dataplane/frame/crossings.hh"
#include "dataplane/frame/queue_state.hh"
#include "dataplane/packet/real_packet.hh"
#include "model/topology/network.hh"

namespace skein {

// A frame is all that one host tells another about packets in one message: its marks, a batch of synthetic
// packets, any number of queues that change host, and any number of real packets.

// A frame takes no more queues or real packets once it is this long.
inline constexpr size_t kFullFrame = size_t{1} << 20;

// For Cargo::kUplinks and Cargo::kMoves: no later frame holds such a queue for a slot that starts before
// this. The watermark covers downlinks.
using CargoMarks = std::array<RunTime, 2>;

struct FrameMarks {
  RunTime watermark{};  // No later frame holds a packet that reaches a satellite before this.
  RunTime progress{};   // Nor one for an endpoint that reached its last satellite before this.
  // Nor one that reaches a gateway before this. It is earlier by at most an uplink's delay.
  RunTime at_gateways = watermark;
  CargoMarks shipped{progress, progress};
  // 0, unless the sender's workers held nothing for others at `progress`: see peers/duties.hh. Then it is
  // the watermark of its endpoints alone.
  RunTime if_resting{};
  Nanos made_at{0};  // On the sender's steady clock.

  RunTime at(bool is_gateway) const { return is_gateway ? at_gateways : watermark; }
  bool operator==(const FrameMarks&) const = default;
};

// What a real packet in a frame is for.
enum class Bound : uint8_t {
  kForRouter,
  kForEndpoint,
  kDropped,  // Its payload is no longer needed.
  kPayload,  // The packet itself comes later, by its route.
};

// `frame` must be empty.
void begin_frame(std::span<const Crossing> crossings, std::string& frame);
void begin_frame_of_short(std::span<const ShortCrossing> crossings, std::string& frame);
void append_real(const RealPacket& packet, Bound bound, std::string& frame);
void seal_frame(FrameMarks marks, std::string& frame);
bool has_only_marks(std::string_view frame);

// Replaces `crossings`, and leaves only the queues and real packets in `frame`. Empty if it is malformed.
std::optional<FrameMarks> open_frame(std::string_view& frame, PackedCrossings& crossings);
std::optional<FrameMarks> open_frame(std::string_view& frame, std::vector<Crossing>& crossings);

// Takes the first real packet out of `frame`. Empty if it is malformed, or names a node that cannot take it.
std::optional<Bound> take_real(std::string_view& frame, const Network& network, RealPacket& packet);

}  // namespace skein
