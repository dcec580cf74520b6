#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.hh"

// What a scenario may ask for. Anything past these is refused when it is loaded.
namespace skein {

inline constexpr uint32_t kMaxRouters = 200'000;  // Satellites and gateways together.
inline constexpr uint32_t kMaxTerminals = 16'000'000;
inline constexpr uint32_t kMaxFlows = 32'000'000;
inline constexpr uint32_t kMaxEndpoints = 4'000;
inline constexpr uint32_t kMaxApps = 16'000;
inline constexpr uint32_t kMaxAntennas = 250;
// Of all gateways together, on several hosts. A packet that crosses between two names its antenna in 24 bits.
inline constexpr uint32_t kMaxAntennasOnHosts = 16'000'000;
inline constexpr uint32_t kMaxPops = 250;
inline constexpr uint32_t kMaxShells = 250;
inline constexpr uint32_t kMaxTerminalGroups = 4'000;
inline constexpr uint32_t kMaxTrafficEntries = 4'000;
inline constexpr uint32_t kMaxDemands = 16'000'000;  // In all matrices together.
inline constexpr uint32_t kMaxFlowsOfTerminal = 400'000;
inline constexpr uint32_t kMaxPacketSizes = 250;  // In one traffic entry.
inline constexpr uint32_t kMaxCells = 1'000;
// The users that are in no cell are dealt among so many, at most.
inline constexpr uint32_t kMaxUserKeepers = 2048;
// So that their backlogs, of a minute at most, add up to a number of Ticks.
inline constexpr uint32_t kMaxCellMembers = 1'000;
// From its first member that stands still. One that moves further off chooses its own satellite.
inline constexpr double kWidestCellM = 300e3;

inline constexpr size_t kMaxScenarioBytes = 16'000'000;
// With every default written out. A result's has as much again for the changes made during its run.
inline constexpr size_t kMaxResolvedBytes = 128'000'000, kMaxResultScenarioBytes = 2 * kMaxResolvedBytes;
inline constexpr size_t kMaxInputBytes = 512'000'000;  // All the files that a scenario names, together.

// Together with a run's 24 hours, these keep a bucket's times within 63 bits: see Limiter.
inline constexpr double kMinLinkRateBps = 1e3;
inline constexpr double kMaxQueueSeconds = 30;
// No bucket takes a packet that would wait longer for its turn, whatever becomes of its rate.
inline constexpr Nanos kLongestQueueWait = std::chrono::seconds{60};
// A change to a group or a region holds this long after it is known, at the latest: see
// model/link/long_queue.hh.
inline constexpr Nanos kChangeReach = std::chrono::milliseconds{400};
// No link is shorter, so a window of the release area never feeds itself.
inline constexpr Nanos kMinLinkDelay{131'072};
// What a packet stands for where a queue that is counted in packets must be measured in bytes.
inline constexpr int64_t kFullPacketBytes = 1500;

}  // namespace skein
