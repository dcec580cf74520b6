#include "apps/sandbox/scratch.hh"

#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <set>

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

// Such as a result or a sweep, which grows with every run.
bool is_skeins_output(const std::vector<fs::path>& entries) {
  return std::ranges::any_of(
      entries, [](const fs::path& entry) { return entry.filename().native().starts_with(".skein."); });
}

// A home folder may be of any size, and is almost all the user's own. So only its shallowest entries are
// looked at, but a group's folder is looked at whole. What others leave in a temporary folder is left out.
void list_foreign(const fs::path& top, bool is_temporary, std::set<std::string>& foreign) {
  constexpr size_t kMostLooks = 10'000;
  std::vector<fs::path> entries = {top};
  for (size_t at = 0; at < entries.size(); ++at) {
    const fs::path entry = entries[at];
    struct stat status {};
    if (lstat(entry.c_str(), &status) < 0) continue;
    const bool is_others = status.st_uid != geteuid(), is_foreign = is_others || status.st_gid != getegid();
    const auto allows = [&](int use) { return access(entry.c_str(), use) == 0; };
    if (S_ISDIR(status.st_mode) && allows(X_OK)) {
      if (is_foreign) foreign.insert(entry);
      const bool is_groups = !is_temporary && is_foreign && allows(W_OK);
      if (entries.size() >= kMostLooks && !is_groups) continue;
      std::error_code hidden;
      std::vector<fs::path> inside = paths_in(entry, hidden);
      if (entry == top || !is_skeins_output(inside)) std::ranges::move(inside, std::back_inserter(entries));
    } else if (is_foreign && S_ISREG(status.st_mode) && !(is_temporary && is_others) && allows(R_OK | W_OK)) {
      foreign.insert(entry);
    }
  }
}

// A layer also has the files that were copied in case of a change, or were only opened for one.
bool is_unchanged(const fs::path& file, const fs::path& original) {
  struct stat now {
  }, before{};
  return lstat(file.c_str(), &now) == 0 && lstat(original.c_str(), &before) == 0 &&
         now.st_size == before.st_size && now.st_mtim.tv_sec == before.st_mtim.tv_sec &&
         now.st_mtim.tv_nsec == before.st_mtim.tv_nsec;
}

void move_written(const fs::path& from, const fs::path& original, const fs::path& to,
                  std::error_code& first_error) {
  std::error_code error;
  const fs::file_status kind = fs::symlink_status(from, error);
  if (fs::is_directory(kind)) {
    unprotect_folder(from);
    for (const fs::path& entry : paths_in(from, error))
      move_written(entry, original / entry.filename(), to / entry.filename(), first_error);
  } else if ((fs::is_regular_file(kind) || fs::is_symlink(kind)) && !is_unchanged(from, original)) {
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
  spec_.shared.push_back(fs::canonical(out_folder));
  for (const fs::path& folder : {fs::path{"/tmp"}, fs::path{"/var/tmp"}, temporary}) {
    if (folder.is_absolute() && folder.has_relative_path() && fs::is_directory(folder, absent))
      spec_.folders.push_back(fs::canonical(folder));
  }
  if (can_administer_namespaces()) return;
  std::set<std::string> foreign;
  for (const std::string& folder : std::set(spec_.folders.begin(), spec_.folders.end()))
    list_foreign(folder, folder != working_folder_, foreign);
  spec_.foreign.assign(foreign.begin(), foreign.end());
}

// Only the layers' own path lets a file be renamed, and it is empty if they are in memory.
std::error_code Scratch::keep(const FileDescriptor& layers, const fs::path& place) const try {
  std::error_code first_error;
  for (const Layer& layer :
       layers_in(fs::is_empty(spec_.layers) ? path_of_held(layers) : fs::path{spec_.layers})) {
    const fs::path to = is_at_or_below(layer.place, working_folder_)
                            ? place / layer.place.lexically_relative(working_folder_)
                            : fs::path{place}.concat("+tmp") / layer.place.relative_path();
    move_written(layer.written, layer.place, to.lexically_normal(), first_error);
  }
  return first_error;
} catch (const std::system_error& error) {
  return error.code();
}

}  // namespace skein
