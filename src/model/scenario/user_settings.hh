#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/time.hh"

namespace skein {

// A connection's packets, as Linux sends them over an MTU of 1,500 B with timestamps.
inline constexpr uint32_t kDataPacketBytes = 1500, kAckBytes = 52,
                          kPayloadBytes = kDataPacketBytes - kAckBytes;

// What a traffic entry needs if its packets are made as the run goes, and not drawn ahead.
struct UserSettings {
  // kOpenLoop is only for load that follows a pair's path.
  enum class Model : uint8_t { kOpenLoop, kBulk, kWeb, kVideo };
  enum class Control : uint8_t { kCubic, kReno };
  static constexpr std::array kModelNames{"open_loop", "bulk", "web", "video"};

  Model model = Model::kOpenLoop;
  Control control = Control::kCubic;
  uint32_t flows = 0;     // Of the whole entry.
  Nanos ground_delay{0};  // One way, between a router and an end that is no terminal.
  double object_bytes = 0, object_spread = 0;
  Nanos think{0};
  std::vector<double> rates_bps;  // In ascending order.
  // Unless empty, servers are at the nearest of these entries of Scenario::pops.
  std::vector<uint32_t> pops;
  // The sender and the receiver whose path it follows, in Scenario::endpoints.
  std::optional<std::array<uint32_t, 2>> along;
  double busy = 0;  // With kOpenLoop: the share that it offers of the slowest bucket between their routers.

  bool backs_off() const { return model != Model::kOpenLoop; }
};

}  // namespace skein
