#pragma once

#include <filesystem>
#include <functional>
#include <span>

#include "model/scenario/scenario.hh"
#include "results/merge/part.hh"
#include "results/verdict/summary.hh"

namespace skein {

// For RunHeader::demand_ends. Empty unless the scenario records its demands.
std::vector<std::string> describe_demands(const Scenario& scenario);

// Makes a host's records of its tallies, of which there is one for each row.
void record_demands(const Scenario& scenario, std::vector<DemandTally> tallies,
                    const std::function<void(std::span<const Record>)>& append);

// Why demands.csv has no rows, if so. A demand's packets end on any host, so it needs every host's tallies.
std::optional<std::string> why_no_demands(const RunHeader& header, std::span<const Part> parts,
                                          const Summary& summary);

void write_demands(const RunHeader& header, std::span<const Part> parts, const Summary& summary,
                   const std::filesystem::path& folder);

}  // namespace skein
