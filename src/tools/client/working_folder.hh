#pragma once

#include <filesystem>

namespace skein {

// The file of a result that names the folder in which its applications started.
inline constexpr const char* kWorkingFolderFile = "working_folder";

// Where a scenario's applications start: in its own folder. For a result's scenario.toml that is the folder
// of the run that made it, as long as this machine has that.
std::filesystem::path working_folder_of(const std::filesystem::path& scenario);

}  // namespace skein
