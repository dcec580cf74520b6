#pragma once

#include <filesystem>

#include "tools/sweep/measure.hh"

namespace skein {

inline constexpr size_t kLargestMeasuredFile = 32 << 20, kMostMeasuresInFile = 500;

struct AppMeasurements {
  Measurements measurements;
  std::vector<std::string> unread;  // A file and the reason, for each that might have held numbers.
};

// The numbers in the JSON, CSV and text files that a result's applications wrote to $SKEIN_OUT. A name that
// comes more than once in a file gives its mean. A file counts whole or not at all.
AppMeasurements measure_apps(const std::filesystem::path& result);

}  // namespace skein
