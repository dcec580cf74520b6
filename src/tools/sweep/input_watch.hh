#pragma once

#include <memory>
#include <mutex>
#include <span>

#include "apps/sandbox/folder_rules.hh"
#include "tools/sweep/file_notes.hh"
#include "tools/sweep/sweep_folder.hh"
#include "tools/sweep/sweep_plan.hh"

namespace skein {

using ChangedFiles = std::set<std::string>;

// Keeps a sweep from mixing runs that had different files. A run counts only if, from its start to its end,
// the scenario's folder and its `inputs` were as they were when this command began. Thread-safe.
class InputWatch {
 public:
  // Lists the files, if any run has applications. `ignored` is what --ignore gave. Throws InputError.
  InputWatch(const SweepPlan& plan, const SweepFolder& folder, const std::vector<std::string>& ignored);

  struct Result {
    const PlannedRun* run = nullptr;
    bool has_failed = false;  // Then it says nothing of what the files must hold, so they can be mended.
  };
  // The names of those that must be done again, since they had other files. Throws InputError for one that
  // its own sweep counted, unless `redo`.
  std::set<std::string> outdated(std::span<const Result> results, bool redo);

  // Throws InputError if the scenario's folder is too large for each run to have a copy.
  void check_size() const;
  // Returns the rules by which the run is given the files that are watched, and no others of that folder.
  FolderRules note_start(const PlannedRun& run);
  // Whether a try that an earlier sweep began has had today's files throughout.
  bool is_current(const PlannedRun& run);
  // What keeps the run from counting.
  ChangedFiles note_end(const PlannedRun& run);

 private:
  using SharedList = std::shared_ptr<const FileList>;
  // A stored list, and where it differs from first_.
  struct EarlierList {
    FileList list;
    ChangedFiles changed;
  };

  SharedList look();
  FolderRules rules_of(const FileList& now) const;
  FileNotes notes_of(const FileList& now);
  const std::optional<EarlierList>& earlier_list(const std::string& id);
  bool concerns(const PlannedRun& run, const std::string& path) const;
  ChangedFiles departures(const PlannedRun& run, const FileNotes& notes) const;
  ChangedFiles changed_since(const PlannedRun& run, const FileNotes& notes);

  const SweepFolder& folder_;
  const std::filesystem::path scenario_;
  ListRequest request_;
  SharedList first_;  // Null if there is nothing to watch.
  std::string first_id_;

  std::mutex mutex_;  // Guards all below.
  SharedList latest_;
  std::chrono::steady_clock::time_point latest_begun_;
  bool is_first_saved_ = false;
  std::map<std::string, std::optional<EarlierList>> earlier_;
  std::map<std::string, SharedList> at_start_;  // By run, while it is under way.
};

// Says what changed, and how to go on.
std::string why_left_out(const ChangedFiles& changed);

}  // namespace skein
