#pragma once

#include "dataplane/packet/buffer_pool.hh"
#include "dataplane/packet/real_packet.hh"
#include "model/routing/next_hop.hh"

namespace skein {

// A datagram's fragments stay together.
[[gnu::noinline]] inline SplitKey split_key_of(const Entry& entry) {
  const uint32_t ports = entry.fragment ? 0 : uint32_t{entry.src_port} << 16 | entry.dst_port;
  return {key_of(index_of(entry.from), index_of(entry.to), entry.protocol, ports), index_of(entry.id)};
}

// Gives the SplitKey of any packet on one host.
struct SplitKeys {
  BufferPool& buffers;
  RealPool& real;
  uint32_t satellites = 0;

  // For RouteTable::port().
  [[gnu::always_inline]] auto of(const Packet& packet) const {
    return [ this, course = packet.course, buffer = packet.buffer() ]() __attribute__((always_inline)) {
      if (course.is_real()) [[unlikely]]
        return split_key_of(real[buffer].entry);
      const Identity& identity = buffers[buffer];
      return synthetic_split_key(identity.flow, identity.born, course, satellites);
    };
  }
};

}  // namespace skein
