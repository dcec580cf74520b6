#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/time.hh"

namespace skein {

struct DescribedEvent {
  RunTime at{}, until = kNever;  // When it was in force: whole epochs.
  std::string text;              // Such as `node = london, rate = 2 Mbit/s`.
};

// The `events` and `changes` of a result's scenario.toml, in order of time. None if the result has no
// scenario.
std::vector<DescribedEvent> events_of_result(const std::filesystem::path& folder);

// Its scenario's time.epoch, or 1 ns if it has none.
Nanos epoch_of_result(const std::filesystem::path& folder);

}  // namespace skein
