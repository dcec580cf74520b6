#include "apps/sandbox/scratch_survey.hh"

#include <sys/stat.h>

#include <algorithm>
#include <deque>
#include <fstream>
#include <set>

#include "apps/sandbox/mount_calls.hh"
#include "base/long_path.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

// As fs::canonical, but empty if the way leads through one of `avoided`.
fs::path real_path_avoiding(const fs::path& path, const std::set<fs::path>& avoided) {
  constexpr int kMostLinks = 40;
  std::deque<fs::path> steps(path.begin(), path.end());
  fs::path real;
  for (int links = 0; !steps.empty();) {
    const fs::path next = steps.front() == ".." ? real.parent_path() : real / steps.front();
    const bool stays = steps.front() == "." || steps.front().empty();
    steps.pop_front();
    if (stays) continue;
    if (avoided.contains(next) || links > kMostLinks) return {};
    std::error_code no_link;
    const fs::path target = fs::read_symlink(next, no_link);
    if (no_link) {
      real = next;
    } else {
      steps.insert(steps.begin(), target.begin(), target.end());
      ++links;
    }
  }
  return real;
}

bool is_foreign(const struct stat& status) {
  return status.st_uid != geteuid() || status.st_gid != getegid();
}

// All of it is looked at, whatever its size: after a refused write, a script reads the old file.
void list_foreign_in_working(const fs::path& top, std::set<std::string>& foreign) {
  std::vector<fs::path> entries = {top};
  for (size_t at = 0; at < entries.size(); ++at) {
    const fs::path entry = entries[at];
    struct stat status {};
    if (lstat(entry.c_str(), &status) < 0) continue;
    const auto allows = [&](int use) { return access(entry.c_str(), use) == 0; };
    if (S_ISDIR(status.st_mode) && allows(X_OK)) {
      if (is_foreign(status)) foreign.insert(entry);
      std::error_code hidden;
      std::vector<fs::path> inside = paths_in(entry, hidden);
      if (entry == top || !is_output_of_skein(inside)) std::ranges::move(inside, std::back_inserter(entries));
    } else if (is_foreign(status) && S_ISREG(status.st_mode) && allows(R_OK | W_OK)) {
      foreign.insert(entry);
    }
  }
}

// Lists only what the user may write, and the way there.
void list_foreign_in_temporary(const fs::path& top, std::set<std::string>& foreign) {
  const FileDescriptor folder = hold_place(top);
  std::vector<std::pair<fs::path, bool>> names = {{".", false}};  // With whether its folder is foreign.
  for (size_t at = 0; at < names.size(); ++at) {
    const auto [name, is_in_foreign] = names[at];
    const FileDescriptor entry = hold_on_same_mount(folder, name);
    struct stat status {};
    if (!entry || fstat(entry.get(), &status) < 0) continue;
    const bool is_folder = S_ISDIR(status.st_mode);
    if ((is_folder || S_ISREG(status.st_mode)) && access(path_of_held(entry).c_str(), W_OK) == 0 && at > 0 &&
        (is_foreign(status) || is_in_foreign))
      foreign.insert((top / (is_foreign(status) ? name : name.parent_path())).lexically_normal());
    if (!is_folder) continue;
    std::error_code hidden;
    for (fs::directory_iterator inside{path_of_held(entry), hidden}, end;
         !hidden && inside != end && names.size() < kMostLooks; inside.increment(hidden))
      names.emplace_back(name / inside->path().filename(), at > 0 && is_foreign(status));
  }
}

}  // namespace

bool is_output_of_skein(const std::vector<fs::path>& entries) {
  return std::ranges::any_of(
      entries, [](const fs::path& entry) { return entry.filename().native().starts_with(".skein."); });
}

std::vector<std::string> sockets_in(const ScratchSpec& spec) {
  const std::vector<fs::path> folders(spec.folders.begin(), spec.folders.end());
  std::set<fs::path> unrelated;
  for (const fs::path& mount : mount_places()) {
    const auto leads_to = [&](const fs::path& folder) { return is_at_or_below(folder, mount); };
    if (!is_at_or_below(mount, spec.working()) && std::ranges::none_of(folders, leads_to))
      unrelated.insert(mount);
  }
  std::set<std::string> names, sockets;
  std::ifstream table{"/proc/net/unix"};
  for (std::string row; std::getline(table, row);) {
    if (const size_t path = row.find(" /"); path != std::string::npos) names.insert(row.substr(path + 1));
  }
  for (const std::string& name : names) {
    const fs::path real = real_path_avoiding(name, unrelated);
    const auto holds_it = [&](const fs::path& folder) { return is_at_or_below(real, folder); };
    if (std::error_code gone; std::ranges::any_of(folders, holds_it) && fs::is_socket(real, gone))
      sockets.insert(real);
  }
  return {sockets.begin(), sockets.end()};
}

std::vector<std::string> foreign_in(const ScratchSpec& spec) {
  std::set<std::string> foreign;
  for (const std::string& folder : spec.temporary()) list_foreign_in_temporary(folder, foreign);
  list_foreign_in_working(spec.working(), foreign);
  return {foreign.begin(), foreign.end()};
}

}  // namespace skein
