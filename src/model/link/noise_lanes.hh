#pragma once

#include <array>
#include <vector>

#include "model/topology/network.hh"

namespace skein {

// Draws loss and jitter for one direction of synthetic terminals' links, many packets at once.
class NoiseLanes {
 public:
  static constexpr size_t kCount = 64;
  static constexpr Nanos kLost{-1};

  // A group's LinkNoise.
  struct Settings {
    double jitter_ns = 0, burst_ns = 1;
    double burst_loss = 0, packet_loss = 0;
  };
  // What all blocks of packets have in common.
  struct Plan {
    Plan(const Scenario& scenario, Direction direction);

    bool is_needed() const { return has_jitter || loses_bursts || loses_packets; }

    uint64_t seed;
    Direction direction;
    bool has_jitter = false, loses_bursts = false, loses_packets = false;
    std::vector<Settings> groups;
  };

  void set(size_t lane, uint64_t draw_key, const Settings& settings, RunTime its_leaving) {
    terminal[lane] = draw_key;
    leaves[lane] = to_ns(its_leaving);
    jitter_ns[lane] = settings.jitter_ns;
    burst_ns[lane] = settings.burst_ns;
    burst_loss[lane] = settings.burst_loss;
  }
  // Only if the plan loses packets.
  void set_packet(size_t lane, const Settings& settings, uint64_t key) {
    packet_key[lane] = key;
    packet_loss[lane] = settings.packet_loss;
  }
  // Fills in `added` for the first `count` lanes.
  void draw(const Plan& plan, size_t count);

  alignas(64) std::array<uint64_t, kCount> terminal, packet_key;
  alignas(64) std::array<int64_t, kCount> leaves;
  alignas(64) std::array<double, kCount> jitter_ns, burst_ns, burst_loss, packet_loss;
  alignas(64) std::array<int64_t, kCount> added;  // Its jitter, or kLost.
};

}  // namespace skein
