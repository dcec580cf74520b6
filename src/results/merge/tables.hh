#pragma once

#include <filesystem>
#include <span>

#include "results/merge/part.hh"
#include "results/merge/selection.hh"
#include "results/merge/synthetic_side.hh"
#include "results/verdict/summary.hh"

namespace skein {

// Every CSV file of the result but packets.csv and flows.csv.
void write_tables(const RunHeader& header, std::span<const Part> parts, const std::filesystem::path& folder,
                  Selection selection);
// Those to which both sides of a partition would add the same packets or links: see parted_totals.hh.
void write_one_sides_tables(const RunHeader& header, std::span<const Part> parts, const Summary& summary,
                            const SyntheticSide& synthetic, const std::filesystem::path& folder);

// The first epoch whose digest differs between hosts.
std::optional<EpochId> find_disputed_epoch(std::span<const Part> parts);

}  // namespace skein
