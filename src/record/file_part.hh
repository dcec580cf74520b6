#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "record/run_records.hh"

namespace skein {

// The regular files under `folder`, sorted. It restores the owner's permissions where an application has
// removed them.
std::vector<std::filesystem::path> regular_files_under(const std::filesystem::path& folder);

// Visits those files' pieces, in order. Throws std::system_error if one cannot be read.
void read_file_pieces(const std::filesystem::path& folder,
                      const std::function<void(const FilePiece&)>& visit);

// Hands `sink` the blocks of a part that holds only those files, which become the result's apps/, and then
// `log_ends`, which go on where some of them stop.
void write_file_part(HostId host, const std::filesystem::path& folder,
                     const std::function<void(std::string_view)>& sink,
                     std::span<const FilePiece> log_ends = {});

}  // namespace skein
