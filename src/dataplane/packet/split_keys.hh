#pragma once

#include "dataplane/packet/buffer_pool.hh"
#include "dataplane/packet/real_packet.hh"
#include "model/routing/next_hop.hh"
#include "model/traffic/connections.hh"

namespace skein {

// A datagram's fragments stay together.
[[gnu::noinline]] inline SplitKey split_key_of(const Connections& connections, const Entry& entry) {
  const uint32_t ports = entry.fragment ? 0 : uint32_t{entry.src_port} << 16 | entry.dst_port;
  const Network& network = connections.network();
  // Results before part format 10 drew by the id, which counts other endpoints' packets too.
  const uint64_t packet = entry.tie == 0 ? index_of(entry.id) : key_of(entry.tie, to_ns(entry.sent));
  return {key_of(network.draw_key(entry.from), network.draw_key(entry.to), entry.protocol, ports), packet,
          connections.keeps_to_path(entry.from, entry.to)};
}

// A synthetic flow is drawn by whoever runs its first link. So one that starts at a gateway leaves it whole.
inline SplitKey synthetic_split_key(const Connections& connections, uint32_t flow, RunTime born,
                                    Course course, uint32_t satellites) {
  const bool is_whole = course.hops() == 0 && index_of(course.node()) >= satellites;
  return {flow, is_whole ? 0 : static_cast<uint64_t>(to_ns(born)), connections.keeps_to_path(flow)};
}

// Gives the SplitKey of any packet on one host.
struct SplitKeys {
  BufferPool& buffers;
  RealPool& real;
  const Connections& connections;
  uint32_t satellites = 0;

  // For RouteTable::port().
  [[gnu::always_inline]] auto of(const Packet& packet) const {
    return [ this, course = packet.course, buffer = packet.buffer() ]() __attribute__((always_inline)) {
      if (course.is_real()) [[unlikely]]
        return split_key_of(connections, real[buffer].entry);
      const Identity& identity = buffers[buffer];
      return synthetic_split_key(connections, identity.flow, identity.born, course, satellites);
    };
  }
};

}  // namespace skein
