#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <string_view>

namespace skein {

// A run's warning starts so if the delay of its synthetic packets is not that of the whole load's.
inline constexpr std::string_view kNoSyntheticDelay = "background.sample: the result has no synthetic delay";

inline bool has_no_synthetic_delay(std::span<const std::string> warnings) {
  return std::ranges::any_of(warnings,
                             [](const std::string& one) { return one.starts_with(kNoSyntheticDelay); });
}

}  // namespace skein
