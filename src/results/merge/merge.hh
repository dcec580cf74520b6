#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "model/scenario/load.hh"
#include "results/merge/mirror_choice.hh"
#include "results/merge/part_source.hh"
#include "results/merge/selection.hh"
#include "results/verdict/summary.hh"

namespace skein {

struct ResultSources {
  std::string run;  // Used only if no part has a header.
  ScenarioBundle scenario;
  // In any order; there may be none. Of several for one host,
  // the one that is intact for longest is used. They may not change during the merge.
  std::vector<PartSource> parts;
  std::filesystem::path proof;  // Only a loose run of format 2 may have one.
  unsigned copies = 1;          // Goes into summary.json.
  HostGroup absent;             // Hosts that had died by the time that the result was made.
  // The hosts whose applications' files the result has, even if `parts` leaves them out. Nothing if unknown.
  std::optional<HostGroup> with_files;
  std::string saved_summary;          // If it is stored: summary.json, as the release that saved it wrote it.
  std::vector<MirrorSource> mirrors;  // Of the files of hosts that did not store them.
  // The same in parts up to format 4, and those hosts, even if it is left out.
  std::vector<std::filesystem::path> outputs;
  HostGroup with_output;
  // Those of `with_files` whose files were found on their disks afterwards, each with their object's digest.
  std::map<HostId, uint64_t> rescued_files;
  std::vector<PartSource>
      exact_parts;  // If the run has been checked: those of its replay in the exact model.
};

// Writes the result's files into `folder`, all but report.html, with summary.json last. The same sources give
// the same bytes anywhere. Uses a few threads, and memory that does not grow with the number of packets.
// Throws std::system_error if a file cannot be read or written.
Summary merge_result(const ResultSources& sources, const std::filesystem::path& folder,
                     Selection selection = Selection::whole());

// The same summary, several times sooner, with no files written.
Summary merge_summary(const ResultSources& sources);

}  // namespace skein
