#include "dataplane/frame/frame.hh"

#include <cstddef>
#include <cstring>
#include <type_traits>

#include "base/bytes.hh"
#include "model/topology/cells.hh"

namespace skein {
namespace {

// A real packet is its Bound, the RealPacket's plain numbers, the host that detached its payload or
// kAttached, and the payload if it has that. A run's hosts have the same version.
static_assert(std::is_trivially_copyable_v<RealPacket>);
constexpr size_t kAccountBytes = offsetof(RealPacket, detached_by);
constexpr HostId kAttached{kMaxHosts};

size_t payload_size(const RealPacket& packet) { return packet.detached_by ? 0 : packet.entry.bytes; }

bool take_bytes(std::string_view& frame, void* into, size_t count) {
  if (frame.size() < count) return false;
  std::memcpy(into, frame.data(), count);
  frame.remove_prefix(count);
  return true;
}

// An optional cannot be copied from the wire, where its flag may have any value.
bool take_detached_by(std::string_view& frame, RealPacket& packet) {
  HostId host{};
  if (!take_bytes(frame, &host, sizeof host) || host > kAttached) return false;
  packet.detached_by = host == kAttached ? std::nullopt : std::optional{host};
  return true;
}

bool fits_its_cell(const Network& network, const RealPacket& packet) {
  const NodeId member = packet.for_cell == ForCell::kUp ? packet.entry.from : packet.entry.to;
  return packet.for_cell == ForCell::kNo ||
         (packet.for_cell <= ForCell::kLanded && index_of(member) < network.routers() + network.endpoints() &&
          cell_of(network, member));
}

}  // namespace

void begin_frame(std::span<const Crossing> crossings, std::string& frame) {
  frame.append(bytes_of(FrameMarks{}));
  encode_crossings(crossings, frame);
}

void begin_frame_of_short(std::span<const ShortCrossing> crossings, std::string& frame) {
  frame.append(bytes_of(FrameMarks{}));
  encode_crossings(crossings, frame);
}

void append_real(const RealPacket& packet, Bound bound, std::string& frame) {
  frame.append(bytes_of(bound))
      .append(bytes_of(packet).substr(0, kAccountBytes))
      .append(bytes_of(packet.detached_by.value_or(kAttached)))
      .append(packet.bytes().substr(0, payload_size(packet)));
}

void seal_frame(FrameMarks marks, std::string& frame) { frame.replace(0, sizeof marks, bytes_of(marks)); }

bool has_only_marks(std::string_view frame) {
  static const size_t size = [] {
    std::string empty;
    begin_frame_of_short({}, empty);
    return empty.size();
  }();
  return frame.size() == size;
}

std::optional<FrameMarks> open_frame(std::string_view& frame, PackedCrossings& crossings) {
  FrameMarks marks;
  if (!take_bytes(frame, &marks, sizeof marks) || !crossings.take(frame)) return std::nullopt;
  return marks;
}

std::optional<FrameMarks> open_frame(std::string_view& frame, std::vector<Crossing>& crossings) {
  PackedCrossings packed;
  const std::optional<FrameMarks> marks = open_frame(frame, packed);
  if (marks) crossings = packed.unpack();
  return marks;
}

std::optional<Bound> take_real(std::string_view& frame, const Network& network, RealPacket& packet) {
  Bound bound{};
  const bool sound =
      take_bytes(frame, &bound, sizeof bound) && take_bytes(frame, &packet, kAccountBytes) &&
      take_detached_by(frame, packet) && packet.entry.bytes <= packet.payload.size() &&
      take_bytes(frame, packet.payload.data(), payload_size(packet)) && bound <= Bound::kPayload &&
      fits_its_cell(network, packet) && network.is_router(packet.node) &&
      network.terminal_of(packet.entry.to) < network.endpoints() &&
      index_of(packet.entry.from) < network.routers() + network.endpoints() && packet.time >= RunTime{};
  return sound ? std::optional{bound} : std::nullopt;
}

}  // namespace skein
