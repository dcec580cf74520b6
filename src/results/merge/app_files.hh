#pragma once

#include <filesystem>
#include <span>

#include "results/merge/part.hh"

namespace skein {

// Throws if `relative` leads out of `folder`.
std::filesystem::path inside(const std::filesystem::path& folder, const std::filesystem::path& relative);

// Writes the files that these parts hold into `folder`.
void write_app_files(std::span<const Part> file_parts, std::span<const Part> parts,
                     const std::filesystem::path& folder);

// Adds the files of a FileTail's part, where `folder` lacks them or has lost writes to them, unless
// `file_parts` know them to be outdated.
void add_mirrored_files(const std::filesystem::path& part, std::span<const Part> file_parts,
                        const std::filesystem::path& folder);

}  // namespace skein
