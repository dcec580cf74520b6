#pragma once

#include <string_view>

#include "model/scenario/scenario.hh"
#include "tools/sweep/app_measures.hh"
#include "tools/sweep/series.hh"

namespace skein {

// What a reader found in one of an application's files, and the means that follow from it.
struct FileMeans {
  // A name in the file, as it is found with no help.
  struct Found {
    std::string name;
    Series series;
    NamedMeasure entry;  // That would ask for its mean. It lacks `file`.
    std::string doubt;   // Why its mean would be a guess. Empty if it would not.
  };
  // An entry of `measures` that names the file.
  struct Asked {
    const NamedMeasure* entry = nullptr;
    std::string name;
    Series series;
    std::string problem;  // If the file cannot be read as it asks.
  };

  std::string file;  // Within the result's apps/.
  std::vector<Found> found;
  std::vector<Asked> asked;
  std::string failure;  // The file's first report of one, as it is shown.
  std::vector<std::string> notes;
  bool is_needed = false;  // Its run does not count if it is refused now.

  [[noreturn]] void refuse(std::string_view problem) const;
  void note(std::string_view problem);
  void fail(std::string_view key, std::string_view text);
  void give_to(AppMeasurements& all);
};

std::string too_many_names();

// Whether an entry's `skip` has that text.
bool skips(const NamedMeasure& entry, std::string_view text);

}  // namespace skein
