#pragma once

#include <array>

#include "tools/sweep/measure.hh"

// The measures that skein takes itself, by kind of subject.
namespace skein::own_measures {

struct Named {
  Measure::Kind kind;
  const char *name, *unit;

  Measure of(std::string subject) const { return {std::move(subject), kind, name, unit}; }
};

inline constexpr Named kThroughput{Measure::Kind::kThroughput, kThroughputName, "Mbit/s"},
    kVolume{Measure::Kind::kThroughput, "volume delivered", "MB"},
    kLost{Measure::Kind::kQuality, "packets lost", "%"},
    kMeanDelay{Measure::Kind::kQuality, "mean delay", "ms"},
    kDelayP50{Measure::Kind::kQuality, "delay p50", "ms"},
    kDelayP95{Measure::Kind::kQuality, "delay p95", "ms"},
    kDelayP99{Measure::Kind::kQuality, "delay p99", "ms"},
    kExpired{Measure::Kind::kWholeRun, "real packets whose TTL ran out", ""},
    kSyntheticLost{Measure::Kind::kWholeRun, "synthetic packets lost", "%"},
    kSyntheticDelay{Measure::Kind::kWholeRun, "synthetic packets' mean delay", "ms"},
    kHandovers{Measure::Kind::kWholeRun, "terminals' handovers", ""};
inline constexpr Named kDemandThroughput{Measure::Kind::kWholeRun, kThroughput.name, kThroughput.unit},
    kDemandLost{Measure::Kind::kWholeRun, kLost.name, kLost.unit},
    kDemandDelay{Measure::Kind::kWholeRun, kMeanDelay.name, kMeanDelay.unit},
    kDemandP99{Measure::Kind::kWholeRun, kDelayP99.name, kDelayP99.unit},
    kDemandStretch{Measure::Kind::kWholeRun, "stretch", ""};

inline constexpr const char* kWholeRun = "whole run";
inline constexpr std::array kOfPair{kThroughput, kVolume, kLost, kDelayP50, kDelayP95, kDelayP99};
inline constexpr std::array kOfAllPairs{kThroughput, kLost, kMeanDelay};
inline constexpr std::array kOfDemand{kDemandThroughput, kDemandLost, kDemandDelay, kDemandP99,
                                      kDemandStretch};
inline constexpr std::array kOfWholeRun{kExpired, kSyntheticLost, kSyntheticDelay, kHandovers};

// A key of the summary's `users`, times a factor.
struct OfUsers {
  const char *key, *name, *unit;
  double factor;
};
inline constexpr std::array kOfUsers{OfUsers{"goodput_bps", "goodput", "Mbit/s", 1e-6},
                                     OfUsers{"loss", "loss", "%", 100},
                                     OfUsers{"mean_round_trip_ns", "mean round trip", "ms", 1e-6},
                                     OfUsers{"object_p50_ns", "object time p50", "ms", 1e-6},
                                     OfUsers{"object_p95_ns", "object time p95", "ms", 1e-6},
                                     OfUsers{"objects_unfinished", "objects unfinished", "", 1},
                                     OfUsers{"video_bps", "video rate", "Mbit/s", 1e-6},
                                     OfUsers{"stalls", "video stalls", "", 1},
                                     OfUsers{"stalled_ns", "video stalled for", "s", 1e-9}};

}  // namespace skein::own_measures
