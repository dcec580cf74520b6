#pragma once

#include <filesystem>
#include <span>

#include "results/merge/part.hh"

namespace skein {

// Throws if `relative` leads out of `folder`.
std::filesystem::path inside(const std::filesystem::path& folder, const std::filesystem::path& relative);

// A piece at offset 0 starts its file anew, and any other goes at its end.
void write_piece(const std::filesystem::path& folder, const FilePiece& piece);

// Writes the files that these parts hold into `folder`.
void write_app_files(std::span<const Part> file_parts, std::span<const Part> parts,
                     const std::filesystem::path& folder);

// Adds the ends of logs that hosts' disks refused, wherever mirrors have since brought a log up to them.
void add_log_ends(std::span<const Part> parts, const std::filesystem::path& folder);

}  // namespace skein
