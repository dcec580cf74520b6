#include "apps/sandbox/scratch.hh"

#include <sstream>

#include "apps/sandbox/capabilities.hh"
#include "apps/sandbox/layer_changes.hh"
#include "apps/sandbox/mount_calls.hh"
#include "apps/sandbox/scratch_survey.hh"
#include "base/data_folder.hh"
#include "base/errors.hh"
#include "base/files.hh"
#include "base/long_path.hh"
#include "base/text.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

constexpr const char *kKeptPrefix = "scratch@", *kUncopiedSuffix = "+uncopied";

fs::path made_folder(const fs::path& folder) {
  fs::create_directories(folder);
  return fs::canonical(folder);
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
                 const Unwatched& unwatched, bool is_lent)
    : room_(made_folder(out_folder).parent_path()) {
  std::error_code absent;
  working_folder_ = fs::is_directory(working_folder, absent) ? fs::canonical(working_folder)
                                                             : made_folder(room_.path() / "empty");
  if (working_folder_ == working_folder_.root_path())
    throw InputError("a sweep cannot give each run its own copy of /; move the scenario into a folder");
  spec_ = {.folders = {working_folder_},
           .layers = made_folder(room_.path() / "layers"),
           .is_lent = is_lent,
           .unwatched = unwatched};
  for (const fs::path& folder : {fs::path{"/tmp"}, fs::path{"/var/tmp"}, temporary}) {
    if (folder.is_absolute() && folder.has_relative_path() && fs::is_directory(folder, absent))
      spec_.folders.push_back(fs::canonical(folder));
  }
  spec_.shared = sockets_in(spec_);
  spec_.shared.push_back(fs::canonical(out_folder));
  if (!can_administer_namespaces()) spec_.foreign = foreign_in(spec_);
}

// Only the layers' own path lets a file be renamed, and it is empty if they are in memory.
std::error_code Scratch::keep(const FileDescriptor& layers, HostId host) const try {
  const fs::path place = fs::path{spec_.output()} / (kKeptPrefix + std::to_string(index_of(host)));
  std::error_code first_error;
  std::string uncopied;
  for (const Layer& layer :
       layers_in(fs::is_empty(spec_.layers) ? path_of_held(layers) : fs::path{spec_.layers})) {
    const fs::path to = is_at_or_below(layer.place, working_folder_)
                            ? place / layer.place.lexically_relative(working_folder_)
                            : fs::path{place}.concat("+tmp") / layer.place.relative_path();
    for (const std::string& file : changed_without_copies(layer, folder_of_runs(spec_)))
      uncopied += without_controls(file) + '\n';
    const std::error_code error = move_changes(layer, to.lexically_normal(), folder_of_runs(spec_));
    if (!first_error) first_error = error;
  }
  if (!uncopied.empty()) write_file(fs::path{place}.concat(kUncopiedSuffix), uncopied);
  return first_error;
} catch (const std::system_error& error) {
  return error.code();
}

std::vector<std::string> uncopied_files_in(const fs::path& result) {
  constexpr size_t kLongestList = size_t{1} << 30;
  if (!has_data_folder(result, "apps")) return {};
  std::set<std::string> files;
  for (const fs::path& entry : paths_in(result / "apps")) {
    const std::string name = entry.filename();
    if (!name.starts_with(kKeptPrefix) || !name.ends_with(kUncopiedSuffix) || !fs::is_regular_file(entry))
      continue;
    std::istringstream list{read_data_file(result, "apps" / entry.filename(), kLongestList)};
    for (std::string file; std::getline(list, file);) files.insert(file);
  }
  return {files.begin(), files.end()};
}

}  // namespace skein
