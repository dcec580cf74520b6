#include "apps/sandbox/scratch.hh"

#include <sys/stat.h>

#include <algorithm>
#include <fstream>

#include "apps/sandbox/capabilities.hh"
#include "apps/sandbox/layers.hh"
#include "apps/sandbox/mount_calls.hh"
#include "base/errors.hh"
#include "base/long_path.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

fs::path made_folder(const fs::path& folder) {
  fs::create_directories(folder);
  return fs::canonical(folder);
}

// Such as a display's or a database's. No connection reaches a socket through a layer.
std::vector<std::string> sockets_in_use() {
  std::vector<std::string> paths;
  std::ifstream table{"/proc/net/unix"};
  for (std::string row; std::getline(table, row);) {
    const size_t path = row.find(" /");
    std::error_code gone;
    if (path == std::string::npos || !fs::is_socket(row.substr(path + 1), gone)) continue;
    if (const fs::path real = fs::canonical(row.substr(path + 1), gone); !gone) paths.push_back(real);
  }
  return paths;
}

// The folder may be of any size, and scratch files are seldom deep in it. So the shallowest come first.
std::vector<std::string> foreign_entries_in(const fs::path& top) {
  constexpr size_t kMostLooks = 10'000;
  constexpr off_t kMostBytes = 64 << 20;
  std::vector<std::string> foreign;
  std::vector<fs::path> entries = {top};
  off_t bytes = 0;
  for (size_t at = 0; at < std::min(entries.size(), kMostLooks); ++at) {
    const fs::path entry = entries[at];
    struct stat status {};
    if (lstat(entry.c_str(), &status) < 0) continue;
    const bool is_foreign = status.st_uid != geteuid() || status.st_gid != getegid();
    if (S_ISDIR(status.st_mode)) {
      if (is_foreign) foreign.push_back(entry);
      std::error_code hidden;
      if (entries.size() < kMostLooks)
        std::ranges::move(paths_in(entry, hidden), std::back_inserter(entries));
    } else if (is_foreign && S_ISREG(status.st_mode) && access(entry.c_str(), R_OK | W_OK) == 0 &&
               bytes + status.st_size <= kMostBytes) {
      bytes += status.st_size;
      foreign.push_back(entry);
    }
  }
  return foreign;
}

void move_written(const fs::path& from, const fs::path& to, std::error_code& first_error) {
  std::error_code error;
  const fs::file_status kind = fs::symlink_status(from, error);
  if (fs::is_directory(kind)) {
    unprotect_folder(from);
    for (const fs::path& entry : paths_in(from, error))
      move_written(entry, to / entry.filename(), first_error);
  } else if (fs::is_regular_file(kind) || fs::is_symlink(kind)) {
    fs::create_directories(to.parent_path(), error);
    if (!error) fs::rename(from, to, error);
    if (error == std::errc::cross_device_link) fs::copy(from, to, fs::copy_options::copy_symlinks, error);
  }
  if (!first_error) first_error = error;
}

}  // namespace

Scratch::Scratch(const fs::path& working_folder, const fs::path& out_folder, const fs::path& temporary)
    : room_(made_folder(out_folder).parent_path()) {
  std::error_code absent;
  working_folder_ = fs::is_directory(working_folder, absent) ? fs::canonical(working_folder)
                                                             : made_folder(room_.path() / "empty");
  if (working_folder_ == working_folder_.root_path())
    throw InputError("a sweep cannot give each run its own copy of /; move the scenario into a folder");
  spec_ = {.folders = {working_folder_},
           .shared = sockets_in_use(),
           .layers = made_folder(room_.path() / "layers")};
  if (!can_administer_namespaces()) spec_.foreign = foreign_entries_in(working_folder_);
  spec_.shared.push_back(fs::canonical(out_folder));
  for (const fs::path& folder : {fs::path{"/tmp"}, fs::path{"/var/tmp"}, temporary}) {
    if (folder.is_absolute() && folder.has_relative_path() && fs::is_directory(folder, absent))
      spec_.folders.push_back(fs::canonical(folder));
  }
}

// Only the layers' own path lets a file be renamed, and it is empty if they are in memory.
std::error_code Scratch::keep(const FileDescriptor& layers, const fs::path& place) const try {
  std::error_code first_error;
  for (const Layer& layer :
       layers_in(fs::is_empty(spec_.layers) ? path_of_held(layers) : fs::path{spec_.layers})) {
    if (is_at_or_below(layer.place, working_folder_)) {
      move_written(layer.written,
                   (place / layer.place.lexically_relative(working_folder_)).lexically_normal(), first_error);
    }
  }
  return first_error;
} catch (const std::system_error& error) {
  return error.code();
}

}  // namespace skein
