#pragma once

#include <filesystem>
#include <span>

#include "results/merge/part.hh"
#include "results/merge/selection.hh"
#include "results/verdict/evidence.hh"

namespace skein {

// Joins every real packet's entry with its ending. With a folder, also writes packets.csv and flows.csv.
// `proof` may be null. `exact_parts` is empty, or has the same packets in the exact model.
PacketTally merge_packets(const RunHeader& header, std::span<const Part> parts, const Part* proof,
                          std::span<const Part> exact_parts, const std::filesystem::path* folder,
                          Selection selection);

}  // namespace skein
