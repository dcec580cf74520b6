#include "tools/sweep/user_measures.hh"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace skein {

// An entry is named as --set names it, so that it stays one subject in a sweep over its model or its sides.
Measurements measure_users(const nlohmann::json& summary) {
  struct Figure {
    const char *key, *name, *unit;
    double factor;
  };
  constexpr std::array kFigures{Figure{"goodput_bps", "goodput", "Mbit/s", 1e-6},
                                Figure{"loss", "loss", "%", 100},
                                Figure{"mean_round_trip_ns", "mean round trip", "ms", 1e-6},
                                Figure{"object_p50_ns", "object time p50", "ms", 1e-6},
                                Figure{"object_p95_ns", "object time p95", "ms", 1e-6},
                                Figure{"objects_unfinished", "objects unfinished", "", 1},
                                Figure{"video_bps", "video rate", "Mbit/s", 1e-6},
                                Figure{"stalls", "video stalls", "", 1},
                                Figure{"stalled_ns", "video stalled for", "s", 1e-9}};
  Measurements measurements;
  if (!summary.contains("users")) return measurements;
  for (const auto& entry : summary.at("users")) {
    const std::string subject = fmt::format("traffic.{}", entry.at("entry").get<uint32_t>());
    for (const Figure& figure : kFigures) {
      if (!entry.contains(figure.key) || !entry.at(figure.key).is_number()) continue;
      measurements[{subject, Measure::Kind::kWholeRun, figure.name, figure.unit}] =
          entry.at(figure.key).get<double>() * figure.factor;
    }
  }
  return measurements;
}

}  // namespace skein
