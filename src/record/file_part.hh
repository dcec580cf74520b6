#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "base/file_descriptor.hh"
#include "record/run_records.hh"

namespace skein {

// The regular files under `folder`, sorted. It restores the owner's permissions where an application has
// removed them.
std::vector<std::filesystem::path> regular_files_under(const std::filesystem::path& folder);

// Visits a file's pieces with their offsets, in order. With `skips_zeros`, one of only zeros is left out
// unless it is the first or the last, and holes take no time.
void read_pieces(const FileDescriptor& file, const std::string& attempt, bool skips_zeros,
                 const std::function<void(uint64_t, std::string_view)>& visit);

// The same for all those files. Only logs keep their zeros. Throws std::system_error if one cannot be read.
void read_file_pieces(const std::filesystem::path& folder,
                      const std::function<void(const FilePiece&)>& visit);

// Hands `sink` the blocks of a part that holds only those files, which become the result's apps/, and then
// `log_ends`, which go on where some of them stop.
void write_file_part(HostId host, const std::filesystem::path& folder,
                     const std::function<void(std::string_view)>& sink,
                     std::span<const FilePiece> log_ends = {});

}  // namespace skein
