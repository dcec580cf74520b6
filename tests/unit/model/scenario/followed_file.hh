#pragma once

#include "model/scenario/support.hh"

namespace skein {

// The endpoint has `keys`, and the file "f" holds `text`. It is read again from the resolved scenario.
inline Scenario scenario_with(const std::string& keys, const std::string& text,
                              const Overrides& overrides = {}) {
  const std::string toml =
      "presets = ['iridium', 'starlink']\n[[endpoints]]\nname = 'a'\n" + keys + "\n[handover]\noutage = 0\n";
  return load_bundle(resolve_bundle({{"scenario.toml", toml}, {"f", text}}, overrides).bundle);
}
inline Endpoint endpoint_with(const std::string& keys, const std::string& text) {
  return scenario_with(keys, text).endpoints[0];
}
inline Endpoint traced(const std::string& text, const std::string& trace = R"("f")") {
  return endpoint_with("city = \"Rome\"\ntrace = " + trace, text);
}

inline bool is_cut_either_way(const Endpoint& endpoint, RunTime time) {
  const auto is_cut = [&](const StepSeries& loss) { return !loss.empty() && loss.at(time).value == 1; };
  return is_cut(endpoint.up_trace.loss) || is_cut(endpoint.down_trace.loss);
}

inline const std::string kTraced = "city = 'Rome'\ntrace = 'f'\n", kTracked = "track = 'f'\n";
// For files that are shorter than the run.
inline const std::string kHeldTrace = kTraced + "trace_end = 'hold'\n",
                         kHeldTrack = kTracked + "track_end = 'hold'\n";

}  // namespace skein
