#include "tools/sweep/sweep_folder.hh"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "base/data_folder.hh"
#include "base/files.hh"
#include "base/temporary_folder.hh"
#include "tools/client/own_files.hh"
#include "tools/sweep/sweep_plan.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

constexpr const char* kPending = ".pending";
constexpr const char* kResultNotes = ".skein.files";
constexpr const char *kAlone = "alone", *kLogs = "logs", *kCuts = "cuts";
constexpr const char* kAttemptNotes = ".skein.attempts";
constexpr const char *kDegradedShelf = "degraded", *kAttemptShelf = "attempts";
constexpr size_t kLongestId = 128;
constexpr std::string_view kRunRemedy = "move it away, so that the run can be done again";
constexpr std::string_view kTableRemedy = "move it away, and the same command writes the table again";

// In the order of SweepTables.
std::vector<std::string> table_entries() {
  return {"sweep.csv",          "sweep-values.csv", "sweep-means.csv",
          "sweep-attempts.csv", "sweep-checks.csv", "sweep.html"};
}

std::string shelved(std::string_view shelf, const std::string& name, size_t number) {
  return fmt::format("{}/{}.{}", shelf, name, number);
}

const fs::path& prepared(const fs::path& path) {
  if (fs::exists(path) && !fs::is_directory(path))
    throw InputError(fmt::format("{} is not a folder", path.string()));
  fs::create_directories(path);
  return path;
}

std::string notes_in(const fs::path& folder, const fs::path& entry) {
  constexpr size_t kLongestNotes = size_t{1} << 30;
  return fs::exists(folder / entry) ? read_data_file(folder, entry, kLongestNotes) : "";
}

}  // namespace

SweepFolder::SweepFolder(const fs::path& path) : path_(prepared(path)), lock_(path_, {.wait = false}) {
  if (!lock_.is_held())
    throw InputError(fmt::format("another sweep is using {}; wait for it to end", path_.string()));
  OwnFiles(path_).check(table_entries(), kTableRemedy);
  const bool is_alone = entries_in(path_).empty() && !has_data_folder(path_, kWatch);
  for (const char* const entry : {kWatch, kPending, kAttemptNotes, "runs"}) {
    if (!has_data_folder(path_, entry)) fs::create_directory(path_ / entry);
  }
  if (is_alone) note_watched(kAlone, "");
  sync_path(path_);
}

fs::path SweepFolder::pending(const std::string& entry) const { return path_ / kPending / entry; }

bool SweepFolder::is_finished(const std::string& name) const {
  return has_data_folder(path_, relative_result(name)) && fs::exists(result(name) / "summary.json");
}

std::vector<std::string> SweepFolder::finished() const {
  std::vector<std::string> names;
  for (const fs::path& result : fs::directory_iterator(path_ / "runs")) {
    if (!fs::is_symlink(result) && is_finished(result.filename())) names.push_back(result.filename());
  }
  std::ranges::sort(names);
  return names;
}

void SweepFolder::note_start(const std::string& name, const std::string& id) const {
  write_data_file(path_, fs::path{kPending} / (name + ".id"), id);
}

void SweepFolder::forget_start(const std::string& name) const { fs::remove(pending(name + ".id")); }

std::optional<std::string> SweepFolder::started_as(const std::string& name) const {
  if (!fs::exists(pending(name + ".id"))) return std::nullopt;
  return read_data_file(path_, fs::path{kPending} / (name + ".id"), kLongestId);
}

void SweepFolder::note_files(const std::string& name, std::string_view text) const {
  write_data_file(path_, fs::path{kPending} / (name + ".files"), text);
}

std::string SweepFolder::files_of_try(const std::string& name) const {
  return notes_in(path_, fs::path{kPending} / (name + ".files"));
}

std::string SweepFolder::files_of_result(const std::string& name) const {
  return notes_in(path_, relative_result(name) / kResultNotes);
}

void SweepFolder::put_notes_into(const fs::path& result, std::string_view text) const {
  if (text.empty()) return;
  const TemporaryFolder draft(path_ / kPending);
  write_file(draft.path() / kResultNotes, text);
  OwnFiles(result).replace(std::vector<std::string>{kResultNotes}, draft.path(), kRunRemedy);
}

void SweepFolder::note_attempts(const std::string& name, std::string_view text) const {
  write_data_file(path_, fs::path{kAttemptNotes} / name, text);
}

std::string SweepFolder::attempts_at(const std::string& name) const {
  return notes_in(path_, fs::path{kAttemptNotes} / name);
}

void SweepFolder::note_watched(const std::string& name, std::string_view text) const {
  write_data_file(path_, fs::path{kWatch} / name, text);
}

std::string SweepFolder::watched(const std::string& name) const {
  return notes_in(path_, fs::path{kWatch} / name);
}

bool SweepFolder::has_folder_to_itself() const { return fs::exists(path_ / kWatch / kAlone); }

std::set<std::string> SweepFolder::written_in(const fs::path& folder, std::span<const std::string> names) {
  if (std::ranges::count(names, kWatch) > 0) return {kPending, kWatch, kAttemptNotes};
  std::error_code none;
  if (!fs::exists(folder / ".." / kWatch, none) || !fs::equivalent(folder, folder / "../runs", none))
    return {};
  std::set<std::string> written{kDegradedShelf, kAttemptShelf};
  for (const std::string& name : names)
    if (is_planned_name(name)) written.insert(name);
  return written;
}

std::set<std::string> SweepFolder::logs_of(const fs::path& path) try {
  std::set<std::string> logs;
  std::istringstream text{notes_in(path, fs::path{kWatch} / kLogs)};
  for (std::string log; std::getline(text, log, '\0');) logs.insert(log);
  return logs;
} catch (const std::exception&) {
  return {};
}

std::string SweepFolder::cuts_of(const fs::path& path) try {
  return notes_in(path, fs::path{kWatch} / kCuts);
} catch (const std::exception&) {
  return {};
}

void SweepFolder::note_cuts(std::string_view text) const {
  if (!text.empty()) note_watched(kCuts, text);
}

void SweepFolder::note_logs(std::set<std::string> logs) const {
  const std::set<std::string> known = logs_of(path_);
  if (std::ranges::includes(known, logs)) return;
  logs.insert(known.begin(), known.end());
  std::string text;
  for (const std::string& log : logs) text += log + '\0';
  note_watched(kLogs, text);
}

void SweepFolder::check_replaceable(const std::string& name) const {
  if (!has_data_folder(path_, relative_result(name)) && !fs::exists(result(name))) return;
  OwnFiles(result(name)).check(entries_in(result(name)), kRunRemedy);
}

fs::path SweepFolder::new_draft(const std::string& name) const {
  remove_tree(pending(name));
  remove_tree(pending(name + ".old"));
  return pending(name);
}

void SweepFolder::keep(const std::string& name) const {
  check_replaceable(name);
  put_notes_into(pending(name), files_of_try(name));
  if (fs::exists(result(name))) fs::rename(result(name), pending(name + ".old"));
  fs::rename(pending(name), result(name));
  sync_path(path_ / "runs");
  fs::remove(pending(name + ".id"));
  fs::remove(pending(name + ".files"));
  remove_tree(pending(name + ".old"));
}

void SweepFolder::set_aside(const std::string& name, bool has_lost_host) const {
  const char* const shelf = has_lost_host ? kDegradedShelf : kAttemptShelf;
  if (!has_data_folder(path_, relative_result(shelf))) fs::create_directory(result(shelf));
  size_t number = 1;
  while (fs::exists(fs::symlink_status(result(shelved(shelf, name, number))))) ++number;
  fs::rename(result(name), result(shelved(shelf, name, number)));
  sync_path(result(shelf));
}

std::vector<std::string> SweepFolder::results_of(const std::string& name, size_t tries) const {
  std::vector<std::string> names{name};
  for (size_t number = 1; number <= tries; ++number) {
    for (const char* const shelf : {kDegradedShelf, kAttemptShelf})
      names.push_back(shelved(shelf, name, number));
  }
  std::erase_if(names, [&](const std::string& each) { return !is_finished(each); });
  return names;
}

void SweepFolder::write_tables(const SweepTables& tables) const {
  const TemporaryFolder draft(path_ / kPending);
  const std::vector<std::string> entries = table_entries();
  auto entry = entries.begin();
  for (const std::string* text :
       {&tables.runs, &tables.values, &tables.means, &tables.attempts, &tables.checks, &tables.page})
    write_file(draft.path() / *entry++, *text);
  OwnFiles(path_).replace(entries, draft.path(), kTableRemedy);
}

}  // namespace skein
