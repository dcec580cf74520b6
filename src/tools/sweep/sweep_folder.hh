#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/folder_lock.hh"

namespace skein {

struct SweepTables {
  std::string runs, values, means, attempts, checks, page;
};

// A sweep's folder, which is all that resuming needs. Threads may work on different runs at once. It may be
// someone else's, so no link in it is followed.
//
//   runs/NAME/              a finished run's result, which appears whole or not at all
//   runs/NAME/.skein.files  the FileNotes of the try that gave that result
//   runs/degraded/NAME.N/   the result of an earlier try, which lost a host
//   runs/attempts/NAME.N/   the result of any other earlier try that is kept
//   .skein.attempts/NAME    the Attempts at a run
//   .pending/NAME.id        the id under which a try was started, written before it starts
//   .pending/NAME.files     the FileNotes of that try
//   .pending/NAME/          a result that is being written
//   .skein.watch/ID         a FileList
//   .skein.watch/logs       the paths of the files that have had the command's own output
//   .skein.watch/cuts       the notes of SharedCuts
//   .skein.watch/alone      says that the folder held nothing before the sweep
//   sweep.csv, sweep-values.csv, sweep-means.csv, sweep-attempts.csv, sweep-checks.csv, sweep.html
class SweepFolder {
 public:
  // Throws InputError if it holds something else, or another sweep is using it.
  explicit SweepFolder(const std::filesystem::path& path);

  static constexpr const char* kWatch = ".skein.watch";
  // These take any folder, and do not throw. The first leaves the tables to OwnFiles.
  static std::set<std::string> written_in(const std::filesystem::path& folder,
                                          std::span<const std::string> names);
  static std::set<std::string> logs_of(const std::filesystem::path& path);
  static std::string cuts_of(const std::filesystem::path& path);

  const std::filesystem::path& path() const { return path_; }
  static std::filesystem::path relative_result(const std::string& name) {
    return std::filesystem::path{"runs"} / name;
  }
  std::filesystem::path result(const std::string& name) const { return path_ / relative_result(name); }
  bool has_folder_to_itself() const;
  bool is_finished(const std::string& name) const;
  std::vector<std::string> finished() const;

  void note_start(const std::string& name, const std::string& id) const;
  // For a try that is known not to have started.
  void forget_start(const std::string& name) const;
  std::optional<std::string> started_as(const std::string& name) const;
  void note_files(const std::string& name, std::string_view text) const;
  // Empty if nothing was noted.
  std::string files_of_try(const std::string& name) const;
  std::string files_of_result(const std::string& name) const;
  void note_attempts(const std::string& name, std::string_view text) const;
  std::string attempts_at(const std::string& name) const;
  void note_watched(const std::string& name, std::string_view text) const;
  std::string watched(const std::string& name) const;
  void note_cuts(std::string_view text) const;
  // Adds to them. For one thread at a time.
  void note_logs(std::set<std::string> logs) const;

  // Throws InputError if the user has changed or added to the result that the run has.
  void check_replaceable(const std::string& name) const;
  // An unused path for a result. keep() then puts that, with its try's notes, in place of any that the run
  // had.
  std::filesystem::path new_draft(const std::string& name) const;
  void keep(const std::string& name) const;
  // Moves the run's result to runs/degraded/ or runs/attempts/, for good.
  void set_aside(const std::string& name, bool has_lost_host) const;
  // What so many tries at a run have left, its present result too, as names for result().
  std::vector<std::string> results_of(const std::string& name, size_t tries) const;

  std::filesystem::path table() const { return path_ / "sweep.csv"; }
  // Throws InputError if the user has changed the last ones. For one thread at a time.
  void write_tables(const SweepTables& tables) const;

 private:
  std::filesystem::path pending(const std::string& entry) const;
  void put_notes_into(const std::filesystem::path& result, std::string_view text) const;

  std::filesystem::path path_;
  FolderLock lock_;
};

}  // namespace skein
