#include "apps/sandbox/scratch.hh"

#include <fmt/format.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <map>

#include "apps/sandbox/mount_calls.hh"
#include "base/errors.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

fs::path made_folder(const fs::path& folder) {
  fs::create_directories(folder);
  return fs::canonical(folder);
}

FolderSurvey survey_of(const fs::path& working_folder, const fs::path& out_folder, FolderRules rules) {
  if (std::error_code absent; !fs::is_directory(working_folder, absent)) return {};
  if (fs::equivalent(working_folder, "/"))
    throw InputError("a sweep cannot give each run its own copy of /; move the scenario into a folder");
  rules.outputs.push_back(out_folder.parent_path().parent_path().parent_path());  // The host's store.
  return entries_to_copy(fs::canonical(working_folder), rules);
}

// The first that runs programs, and that the copy leaves half of its room. If none does, the store may do.
fs::path place_for(const FolderSurvey& survey, const fs::path& store, const fs::path& temporary) {
  for (const fs::path& place : {store, temporary, fs::path{"/var/tmp"}, fs::path{"/tmp"}}) {
    struct statvfs disk {};
    if (!place.is_absolute() || access(place.c_str(), W_OK) < 0 || statvfs(place.c_str(), &disk) < 0)
      continue;
    const uintmax_t blocks = survey.entries.size() + survey.bytes / std::max<uintmax_t>(disk.f_frsize, 1);
    if ((disk.f_flag & ST_NOEXEC) == 0 && disk.f_bavail / 2 >= blocks) return fs::canonical(place);
  }
  return store;
}

}  // namespace

std::string temporary_folder_in(const std::vector<std::string>& environment) {
  constexpr std::string_view kName = "TMPDIR=";
  for (const std::string& variable : environment) {
    if (variable.starts_with(kName)) return variable.substr(kName.size());
  }
  return {};
}

Scratch::Scratch(const fs::path& working_folder, const fs::path& out_folder, const fs::path& temporary,
                 const FolderRules& rules)
    : out_folder_(made_folder(out_folder)),
      survey_(survey_of(working_folder, out_folder_, rules)),
      room_(place_for(survey_, out_folder_.parent_path(), temporary)),
      tree_(room_.path() / "root") {
  std::error_code absent;
  working_folder_ = fs::is_directory(working_folder, absent) ? fs::canonical(working_folder)
                                                             : made_folder(room_.path() / "empty");
  std::vector<fs::path> names{working_folder_, working_folder, "/tmp", "/var/tmp", temporary};
  std::erase_if(names, [&](const fs::path& name) {
    return !name.is_absolute() || !fs::is_directory(name, absent) || fs::equivalent(name, "/", absent);
  });
  for (const fs::path& name : names) own_folders_.push_back(fs::canonical(name));
  for (const fs::path& name : names) tree_.copy(open_way_to(name));
  for (const fs::path& folder : own_folders_) spec_.push_back({tree_.place_of(folder), folder});

  for (const fs::path& entry : survey_.entries) tree_.copy(entry);
  for (const std::string& input : rules.inputs) show_in_place(working_folder_ / input, true);
  show_in_place(fs::absolute(out_folder), false);
  tree_.finish();
}

bool Scratch::covers(const fs::path& path) const {
  return std::ranges::any_of(own_folders_, [&](const fs::path& own) { return is_at_or_below(path, own); });
}

// Copies the links and folders on the way that the run would otherwise lack. Returns the canonical path.
fs::path Scratch::open_way_to(const fs::path& path) {
  fs::path real;
  for (const fs::path& step : path) {
    const fs::path next = step == ".."                  ? real.parent_path()
                          : step == "." || step.empty() ? real
                                                        : real / step;
    const bool is_link = fs::is_symlink(next);
    if (covers(next) && (is_link || fs::is_directory(next))) tree_.copy(next);
    real = is_link ? open_way_to(real / fs::read_symlink(next)) : next;
  }
  return real;
}

// A folder that is the run's own stays so, and one that holds such a folder is in sight but for that.
void Scratch::show_in_place(const fs::path& path, bool is_read_only) {
  if (std::error_code absent; !fs::exists(path, absent)) return;
  const fs::path real = open_way_to(path);
  if (real == working_folder_ || !covers(real)) return;
  if (std::ranges::count(own_folders_, real) > 0) {
    throw InputError(fmt::format(
        "inputs: each run of a sweep has an empty {} of its own; name the files and folders in it instead",
        real.string()));
  }
  tree_.add_empty(real, fs::is_directory(real));
  spec_.push_back({real, real, is_read_only});
}

std::error_code Scratch::keep(HostId host) const {
  const fs::path place = out_folder_ / fmt::format("scratch@{}", index_of(host));
  return tree_.move_changes(working_folder_, place, fs::path{place}.concat("+tmp"));
}

void mount_scratch(const ScratchSpec& spec) {
  // All are held first, since one mount may cover the next one's source. A folder comes before its entries.
  std::map<fs::path, std::pair<FileDescriptor, bool>> held;
  for (const ScratchMount& each : spec) held.try_emplace(each.at, hold_place(each.from), each.is_read_only);
  for (const auto& [at, from] : held)
    (from.second ? bind_read_only : bind_tree)(path_of_held(from.first), at);
}

}  // namespace skein
