#include "apps/sandbox/removal.hh"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <thread>

#include "apps/sandbox/sandbox.hh"

namespace skein {
namespace {

// What is left of a sandbox that has ended, with a socket that keeps each station from `first_kept` on.
struct Remains {
  Remains(uint32_t count, uint32_t first_kept) : stations(count) {
    SandboxSpec spec;
    for (uint32_t station = 1; station <= count; ++station)
      spec.stations.push_back({"e", fmt::format("10.0.0.{}", station), fmt::format("fd00::{}", station)});
    Sandbox sandbox{spec};
    sandbox.wait_for_stations();
    in_hub = sandbox.take_receiving_socket(0);
    for (uint32_t station = first_kept; station < count; ++station)
      kept.push_back(sandbox.take_listener(station));
  }

  uint32_t stations_left() const {
    uint32_t left = 0;
    for (uint32_t station = 0; station < stations; ++station) {
      ifreq request{};
      request.ifr_ifindex = kFirstHubInterface + static_cast<int>(station);
      left += ioctl(in_hub.get(), SIOCGIFNAME, &request) == 0 ? 1 : 0;
    }
    return left;
  }

  void wait_until_gone() const {
    while (stations_left() > 0) std::this_thread::sleep_for(std::chrono::milliseconds{10});
  }

  uint32_t stations;
  FileDescriptor in_hub;
  std::vector<FileDescriptor> kept;
};

TEST(Removal, MoreStationsAreFreedOnlyOnceTheLastFewHaveGone) {
  constexpr uint32_t kStations = 3 * kStationsRemovedAtOnce;
  Remains large{kStations, kStations - kStationsRemovedAtOnce};
  const auto ended = std::chrono::steady_clock::now();
  // The kernel removes namespaces in the order in which they came free.
  Remains{1, 1}.wait_until_gone();
  const uint32_t left = large.stations_left();
  if (std::chrono::steady_clock::now() - ended < kRemovalPatience / 2) {
    EXPECT_EQ(left, kStations);
  }
  large.kept.clear();
  large.wait_until_gone();
}

}  // namespace
}  // namespace skein
