#pragma once

#include <filesystem>

#include "results/report/result_table.hh"

namespace skein {

// Shows `see` each handover that a result lists, in order of time, with those after the run's end.
void for_each_handover(const std::filesystem::path& folder, const auto& see) {
  const auto read = [&](const std::filesystem::path& path) {
    for (ResultTable table(path, {"time_ns", "endpoint", "from", "to", "outage_ns"}); table.next();)
      see(table);
  };
  read(folder / "handovers.csv");
  // Results of part format 8 and earlier have all in the first.
  if (const auto later = folder / "handovers_after_end.csv"; std::filesystem::exists(later)) read(later);
}

}  // namespace skein
