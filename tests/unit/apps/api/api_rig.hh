#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <atomic>

#include "apps/api/endpoint_api.hh"
#include "model/scenario/load.hh"
#include "model/timeline/timeline.hh"

namespace skein {

inline constexpr int64_t kApiStartUnixNs = 1'800'000'000'000'000'000;

// Two terminals and a server for 10 s, in slots of 500 ms, under a clock that the test sets.
class ApiRig final : public RunClock, public Recorder {
 public:
  explicit ApiRig(std::string_view settings, int dilation = 100)
      : ApiRig(scenario_from_toml(toml(settings, dilation))) {}
  explicit ApiRig(Scenario scenario)
      : network(std::move(scenario)),
        timeline(network, {.host_of_satellite = two_hosts(network)}),
        truth(timeline) {
    truth.at(RunTime{std::chrono::seconds{13}});  // The test's clock outruns the builder.
  }

  static std::string toml(std::string_view settings, int dilation = 100) {
    return fmt::format(R"(
          duration = "10 s"
          time = {{dilation = {}, epoch = "100 ms"}}
          shells = [{{name = "s", altitude = "550 km", inclination = 53, planes = 36, per_plane = 22}}]
          terminal = {{min_elevation = 10, access_delay = "3 ms"}}
          gateways = [{{name = "g", lat = 40, lon = 0}}]
          endpoints = [{{name = "a", lat = 50, lon = 0}}, {{name = "b", lat = 40, lon = -74}}, {{name = "c", gateway = "g"}}]
          handover.slot = "{} ms"
          {})",
                       dilation, dilation * 500, settings);
  }

  static std::vector<HostId> two_hosts(const Network& of) {
    std::vector<HostId> host_of(of.satellites());
    for (size_t at = 1; at < host_of.size(); at += 2) host_of[at] = HostId{1};
    return host_of;
  }

  ApiSetup setup() { return {network, timeline, *this, *this}; }

  RunTime now() const noexcept override { return time; }
  Nanos error_bound() const noexcept override { return {}; }

  void write(const Handover& record) noexcept override { handovers.push_back(record); }
  void write(const Notice& record) noexcept override { notices.push_back(record); }
  void write(const Entry&) noexcept override {}
  void write(const Ending&) noexcept override {}
  void write(const Hop&) noexcept override {}
  void write(const LinkSample&) noexcept override {}
  void write(const AppliedEpoch&) noexcept override {}
  void capture(EndpointId, RunTime, std::string_view) noexcept override {}

  Network network;
  Timeline timeline;
  EpochCursor truth;
  std::atomic<RunTime> time{};
  std::vector<Handover> handovers;
  std::vector<Notice> notices;
};

}  // namespace skein
