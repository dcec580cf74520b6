#pragma once

#include <string_view>

#include "record/records.hh"

// When a host's process dies, the keeper of each of its rings writes down the last packets that its endpoints
// sent: a part with no header, and only entries. Most of those packets are in some host's part too.
namespace skein {

// Of such a file's name, and its object's.
inline constexpr std::string_view kLastEntriesPrefix = "entries-";

// Their ids are above all that a host gives, and still exact in a double.
constexpr PacketId last_entry_id(HostId host, uint32_t ring, uint32_t count) {
  return packet_id(host, uint64_t{1} << 42 | uint64_t{ring} << 32 | count);
}
constexpr bool is_last_entry(PacketId id) { return id >= last_entry_id({}, 0, 0); }

}  // namespace skein
