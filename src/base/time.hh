#pragma once

#include <chrono>
#include <cstdint>

namespace skein {

using Nanos = std::chrono::nanoseconds;

struct RunEra {};
struct OrbitEra {};

// The applications' clock, from 0 at the start of the run.
using RunTime = std::chrono::time_point<RunEra, Nanos>;
// The sky's clock, in UTC from 1970. TimeSettings::orbit_time is the one place that converts to it.
using OrbitTime = std::chrono::time_point<OrbitEra, Nanos>;

inline constexpr RunTime kNever = RunTime::max();

constexpr RunTime run_time(int64_t nanoseconds) { return RunTime{Nanos{nanoseconds}}; }
constexpr int64_t to_ns(RunTime time) { return time.time_since_epoch().count(); }
constexpr double to_seconds(Nanos span) { return std::chrono::duration<double>(span).count(); }

// A release is late if it happens more than this after its time.
inline constexpr Nanos kLateAfter = std::chrono::milliseconds{1};
// How long a host may be silent: outside a run, and by default in one. See HostTimeout.
inline constexpr Nanos kHostSilence = std::chrono::seconds{2};

}  // namespace skein
