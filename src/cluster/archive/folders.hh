#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "base/file_descriptor.hh"
#include "base/temporary_folder.hh"

namespace skein {

// Creates a host's data folder, and claims it until the descriptor is closed or the process ends. Throws
// InputError if another process has it.
FileDescriptor claim_data_folder(const std::filesystem::path& folder);
// The process that has claimed it. Not to be called by that process: closing the file would end its claim.
std::optional<pid_t> data_folder_owner(const std::filesystem::path& folder);
// The same, but a process that has been killed is first given time to exit. Throws if it does not.
std::optional<pid_t> living_owner(const std::filesystem::path& folder);

}  // namespace skein
