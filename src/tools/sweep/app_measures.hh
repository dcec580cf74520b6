#pragma once

#include <filesystem>

#include "model/scenario/scenario.hh"
#include "tools/sweep/measure.hh"

namespace skein {

inline constexpr size_t kLargestMeasuredFile = 32 << 20, kMostMeasuresInFile = 500;
// For a file that `measures` names.
inline constexpr size_t kLargestNamedFile = 128 << 20;
// For one that may report a failure.
inline constexpr size_t kLargestSearchedFile = 512 << 20;

// Each application's `measures`, by its name.
using NamedMeasures = std::map<std::string, std::vector<NamedMeasure>>;
NamedMeasures named_measures_of(const Scenario& scenario);

struct AppMeasurements {
  Measurements measurements;
  std::vector<std::string> unread;  // A file and the reason, for all that is left out and might be a number.
  // Names with no number, which another run may have. Each value is 0. Those that are kNamed have `skip`'s
  // leave.
  Measurements words;
  std::vector<std::string> other_files;  // Of kinds that are not read.
  std::vector<UnsureNumber> unsure;
  std::vector<std::string> failures;  // That files report, and named files that cannot be read.
};

// The means in the files that a result's applications wrote to $SKEIN_OUT: those that are `named`, and those
// that need no guess. A file that cannot be parsed gives none.
AppMeasurements measure_apps(const std::filesystem::path& result, const NamedMeasures& named);

}  // namespace skein
