#include "tools/sweep/input_watch.hh"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <sstream>

#include "apps/sandbox/folder_survey.hh"
#include "base/errors.hh"
#include "base/remark.hh"
#include "base/text.hh"
#include "tools/client/private_cluster.hh"
#include "tools/sweep/own_outputs.hh"

namespace skein {
namespace {

// Stands for the files of a list that is missing.
constexpr const char* kWholeFolder = ".";
// Git, editors and Python write these while the user only looks. An edit itself shows in the file that was
// edited.
constexpr std::array kAlwaysIgnored{".git", ".*.sw[a-p]", "*~",          ".#*",
                                    "#*#",  ".~lock.*#",  "__pycache__", ".ipynb_checkpoints"};

template <typename Same>
ChangedFiles differences(const FileList& before, const FileList& after, const Same& same) {
  ChangedFiles changed;
  auto old = before.files.begin();
  for (const ListedFile& file : after.files) {
    for (; old != before.files.end() && old->path < file.path; ++old) changed.insert(old->path);
    if (old == before.files.end() || old->path != file.path || !same(*old++, file)) changed.insert(file.path);
  }
  for (; old != before.files.end(); ++old) changed.insert(old->path);
  std::erase_if(changed, [&](const std::string& path) { return !after.covers(path); });
  return changed;
}

bool is_alike(const ListedFile& a, const ListedFile& b) { return a.is_like(b); }
// A file that was changed and put back has its old content, but a run may have read the other.
bool is_unwritten(const ListedFile& a, const ListedFile& b) { return a.stamp == b.stamp && a.is_like(b); }

std::string quoted_files(const ChangedFiles& changed) {
  std::vector<std::string> names;
  for (const std::string& path : changed) {
    constexpr size_t kMostNamed = 5;
    names.push_back(names.size() >= kMostNamed ? "" : fmt::format("\"{}\"", without_controls(path)));
  }
  return first_few(names);
}

std::string advice_to_ignore(const ChangedFiles& changed) {
  return fmt::format("If no application reads {}, --ignore NAME leaves a file or a folder unwatched",
                     changed.size() == 1 ? "it" : "them");
}

void refuse_or_redo(const ChangedFiles& refused, size_t counted, bool redo) {
  const std::string problem =
      fmt::format("{}, which applications may read, {} changed since {} of the sweep's runs",
                  quoted_files(refused), refused.size() == 1 ? "has" : "have", counted);
  if (!redo) {
    throw InputError(
        fmt::format("{}; undo that, or give --redo to repeat those runs, or give a new --out. {}", problem,
                    advice_to_ignore(refused)));
  }
  remark("{}, so those are done again\n", problem);
}

std::set<std::string> images_of_other_arms(const SweepPlan& plan) {
  std::set<std::string> images;
  if (plan.axes().empty() || plan.axes().front().key != "arm") return images;
  const ScenarioFile source{plan.file()};
  for (const std::string& arm : source.arms()) {
    if (std::ranges::count(plan.axes().front().values, arm) > 0) continue;
    try {
      const LoadedScenario loaded = source.load({.arm = arm});
      for (const App& app : loaded.scenario.apps) {
        if (app.image) images.insert(listed_path(plan.working_folder(), app.image->path));
      }
    } catch (const InputError&) {
      continue;  // A mistake in an arm keeps no other from running.
    }
  }
  return images;
}

// Returns the whole sweep's, so that a command for a part of it gives its runs the same files.
std::set<std::string> note_images(const SweepPlan& plan, const SweepFolder& folder) {
  constexpr const char* kImages = "images";
  std::set<std::string> images = images_of_other_arms(plan);
  for (const PlannedRun& run : plan.runs()) {
    if (run.apps != nullptr) images.insert(run.apps->images.begin(), run.apps->images.end());
  }
  std::istringstream earlier{folder.watched(kImages)};
  for (std::string image; std::getline(earlier, image, '\0');) images.insert(image);
  std::string text;
  for (const std::string& image : images) text += image + '\0';
  if (text != earlier.view()) folder.note_watched(kImages, text);
  return images;
}

}  // namespace

std::string why_left_out(const ChangedFiles& changed) {
  return fmt::format(
      "{} changed during the sweep, so this run may have had other files than the rest. {}, and "
      "the run then counts",
      quoted_files(changed), advice_to_ignore(changed));
}

InputWatch::InputWatch(const SweepPlan& plan, const SweepFolder& folder,
                       const std::vector<std::string>& ignored)
    : folder_(folder),
      scenario_(plan.file()),
      request_{.folder = plan.working_folder(), .out = folder.path()} {
  if (std::ranges::all_of(plan.runs(), [](const PlannedRun& run) { return run.apps == nullptr; })) return;
  request_.ignored = {kAlwaysIgnored.begin(), kAlwaysIgnored.end()};
  for (const PlannedRun& run : plan.runs()) {
    if (run.apps != nullptr) request_.inputs.insert(run.apps->inputs.begin(), run.apps->inputs.end());
  }
  for (const std::string& image : note_images(plan, folder)) request_.ignored.insert("./" + image);
  for (const std::string& pattern : ignored) {
    const bool is_path = pattern.find('/') < pattern.size() - 1;
    request_.ignored.insert((is_path ? "./" : "") + listed_path(plan.working_folder(), pattern));
  }
  // An edit to the scenario gives its runs other names, if it changes them.
  request_.own = SweepFolder::logs_of(folder.path());
  request_.own.insert({plan.file(), data_home()});
  if (folder.has_folder_to_itself()) request_.own.insert(folder.path());
  first_ = look();
  first_id_ = id_of_list(*first_);
}

// Runs that end together share one look.
InputWatch::SharedList InputWatch::look() {
  const auto asked = std::chrono::steady_clock::now();
  const std::lock_guard lock(mutex_);
  if (latest_ && latest_begun_ > asked) return latest_;
  latest_begun_ = std::chrono::steady_clock::now();
  static const FileList nothing;
  latest_ = std::make_shared<FileList>(list_files(request_, latest_ ? *latest_ : nothing));
  folder_.note_logs(own_logs());
  return latest_;
}

// The store is named even before there is one. The scenario is not watched, but a program may read it.
FolderRules InputWatch::rules_of(const FileList& now) const {
  std::error_code absent;
  FolderRules rules{.inputs = {now.inputs.begin(), now.inputs.end()},
                    .ignored = {now.ignored.begin(), now.ignored.end()},
                    .outputs = {weakly_canonical(data_home(), absent)}};
  for (const std::string& path : now.own) {
    if (!equivalent(request_.folder / path, scenario_, absent)) rules.outputs.push_back(path);
  }
  return rules;
}

void InputWatch::check_size() const {
  if (first_) entries_to_copy(canonical(request_.folder), rules_of(*first_));
}

FileNotes InputWatch::notes_of(const FileList& now) {
  FileNotes notes{.list = first_id_, .begun_ns = now.begun_ns};
  for (const std::string& path : differences(*first_, now, is_alike)) {
    const ListedFile* const state = now.find(path);
    notes.other[path] = state == nullptr ? std::nullopt : std::optional{*state};
  }
  const std::lock_guard lock(mutex_);
  if (!is_first_saved_) folder_.note_watched(first_id_, text_of_list(*first_));
  is_first_saved_ = true;
  return notes;
}

const std::optional<InputWatch::EarlierList>& InputWatch::earlier_list(const std::string& id) {
  const std::lock_guard lock(mutex_);
  const auto [earlier, is_new] = earlier_.try_emplace(id);
  if (!is_new) return earlier->second;
  std::optional<FileList> list = list_from_text(folder_.watched(id));
  if (id == first_id_) {
    earlier->second.emplace();
  } else if (list && id_of_list(*list) == id) {
    ChangedFiles changed = differences(*list, *first_, is_alike);
    earlier->second = {std::move(*list), std::move(changed)};
  }
  return earlier->second;
}

// Another arm may have other `inputs`.
bool InputWatch::concerns(const PlannedRun& run, const std::string& path) const {
  const auto has_it = [&](const std::string& input) { return lies_within(path, input); };
  return first_->covers(path) && (std::ranges::any_of(run.apps->inputs, has_it) ||
                                  (lies_within(path, ".") && !first_->ignores(path)));
}

// From the files with which its own sweep began.
ChangedFiles InputWatch::departures(const PlannedRun& run, const FileNotes& notes) const {
  ChangedFiles changed = notes.unsteady;
  for (const auto& [path, state] : notes.other) changed.insert(path);
  std::erase_if(changed, [&](const std::string& path) { return !concerns(run, path); });
  return changed;
}

// A file that was not watched then has changed, since the run may not have been given it.
ChangedFiles InputWatch::changed_since(const PlannedRun& run, const FileNotes& notes) {
  const std::optional<EarlierList>& earlier = earlier_list(notes.list);
  if (!earlier) return {kWholeFolder};
  ChangedFiles changed = notes.unsteady;
  for (const std::string& path : earlier->changed) {
    if (!notes.other.contains(path)) changed.insert(path);
  }
  for (const auto& [path, then] : notes.other) {
    const ListedFile* const now = first_->find(path);
    if (then && now != nullptr ? !then->is_like(*now) : then || now != nullptr) changed.insert(path);
  }
  std::erase_if(changed, [&](const std::string& path) { return !concerns(run, path); });
  return changed;
}

std::set<std::string> InputWatch::outdated(std::span<const Result> results, bool redo) {
  std::set<std::string> outdated;
  ChangedFiles refused;
  size_t counted = 0;
  for (const auto& [run, has_failed] : results) {
    if (run->apps == nullptr) continue;
    const std::optional<FileNotes> notes = FileNotes::from_text(folder_.files_of_result(run->name));
    ChangedFiles changed = notes ? changed_since(*run, *notes) : ChangedFiles{kWholeFolder};
    if (changed.empty()) continue;
    outdated.insert(run->name);
    if (has_failed || !notes || !departures(*run, *notes).empty()) continue;
    ++counted;
    refused.merge(changed);
  }
  if (counted > 0) refuse_or_redo(refused, counted, redo);
  return outdated;
}

FolderRules InputWatch::note_start(const PlannedRun& run) {
  if (run.apps == nullptr) return {};
  const SharedList now = look();
  folder_.note_files(run.name, notes_of(*now).text());
  FolderRules rules = rules_of(*now);
  const std::lock_guard lock(mutex_);
  at_start_[run.name] = now;
  return rules;
}

// Nobody saw what happened in between, so only times can tell of a change that was undone.
bool InputWatch::is_current(const PlannedRun& run) {
  if (run.apps == nullptr) return true;
  const std::optional<FileNotes> notes = FileNotes::from_text(folder_.files_of_try(run.name));
  if (!notes || !changed_since(run, *notes).empty()) return false;
  SharedList now = look();
  const auto is_newer = [&](const ListedFile& file) {
    return file.changed_ns >= notes->begun_ns && concerns(run, file.path);
  };
  if (std::ranges::any_of(now->files, is_newer)) return false;
  const std::lock_guard lock(mutex_);
  at_start_[run.name] = std::move(now);
  return true;
}

ChangedFiles InputWatch::note_end(const PlannedRun& run) {
  if (run.apps == nullptr) return {};
  const SharedList now = look();
  std::unique_lock lock(mutex_);
  const SharedList start = std::move(at_start_.extract(run.name).mapped());
  lock.unlock();
  FileNotes notes = notes_of(*start);
  notes.unsteady = differences(*start, *now, is_unwritten);
  folder_.note_files(run.name, notes.text());
  ChangedFiles changed = departures(run, notes);
  std::erase_if(changed, [&](const std::string& path) { return !now->covers(path); });
  return changed;
}

}  // namespace skein
