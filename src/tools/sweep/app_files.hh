#pragma once

#include <filesystem>
#include <map>
#include <mutex>

#include "tools/sweep/sweep_folder.hh"
#include "tools/sweep/sweep_plan.hh"

namespace skein {

// Keeps a sweep from mixing the runs of two programs. It notes the files that applications' commands name, as
// each run found them. Thread-safe.
//
// A file is output if a run made it, or if it changed in a run and a command says that it writes it. So is
// one that is no program, if a run only added to it, or if no run has left it alone. Any other is input, and
// a run during which it changed is spoiled.
//
// The user may have been at work after a sweep was killed, and may have supplied what a failing run lacked. A
// file that appeared then is output only once a later run writes it.
class AppFiles {
 public:
  AppFiles(const SweepPlan& plan, const SweepFolder& folder) : plan_(plan), folder_(folder) {}

  // Only a run that succeeded fixes what the files must hold, so a program that failed can be mended.
  enum class Ending : uint8_t { kUnfinished, kAppFailed, kSucceeded };

  // Takes in what was noted of the run's result, which is kept under `name`. False if that has been lost, so
  // that the result cannot be trusted.
  bool recall_result(const PlannedRun& run, const std::string& name, Ending ending);
  // The same, after that, for a try that gave no result.
  void recall_try(const PlannedRun& run);
  // Learns which of the run's files are logs from the tries that release 0.3.1 left, under names of its own.
  void recall_old_tries(const PlannedRun& run);
  // Throws InputError, naming the file, if one is no longer as the runs so far had it.
  void check(const PlannedRun& run);
  // Whether a run that an earlier sweep began had the files as they are now.
  bool is_current(const PlannedRun& run);
  // By the name of each spoiled run, a file that changed during it.
  std::map<std::string, std::string> spoiled_runs();

  void note_start(const PlannedRun& run);
  void note_end(const PlannedRun& run, Ending ending);

 private:
  struct State {
    std::string digest;   // Empty if it is absent.
    int64_t written = 0;  // The file's time.
    uintmax_t size = 0;
    std::filesystem::path path;
  };
  // What became of a file during a run. kMade is also for any that is known to be output. kAppeared is for
  // one that either the run or the user made.
  enum class Use : char {
    kUnknown = '?',
    kSteady = '=',
    kTouched = '^',
    kWritten = '~',
    kMade = '+',
    kAppeared = '*'
  };
  struct Noted {
    std::string digest;  // As the run began, or as it made it.
    uintmax_t size = 0;
    Use use = Use::kUnknown;
  };
  struct History {
    std::set<std::string> digests;                  // In finished runs that left it alone.
    std::map<std::string, std::string> touched_in;  // By each that wrote it with no change, its digest.
    std::set<std::string> changed_in;               // The other finished runs.
    bool is_program = false, is_target = false;
    bool is_given_program = false;  // It was there before this process started any run.
    bool was_steady = false, was_touched = false, was_written = false, was_made = false, has_appeared = false;

    bool is_surely_output() const { return was_made || ((was_written || was_touched) && is_target); }
    bool is_output() const { return is_surely_output() || (was_written && !is_program && !was_steady); }
  };
  // All by the name that the command gives the file.
  using States = std::map<std::string, State>;
  using Notes = std::map<std::string, Noted>;  // Without absent files, since a word may be a secret.

  const States& look_at_files(const PlannedRun& run);
  static Notes parse_notes(std::string_view text);
  void write_notes(const PlannedRun& run, std::string_view heading, const Notes& notes) const;
  bool is_likely_output(const std::string& file);
  Notes notes_after_gap(const PlannedRun& run, std::string_view text);
  Notes notes_since(const PlannedRun& run, const States& start, Ending ending);
  void remember_absent(const PlannedRun& run, const Notes& notes);
  void remember(const PlannedRun& run, const Notes& notes, Ending ending);
  Use use_of(const std::string& file, const State& before, const State& after);

  const SweepPlan& plan_;
  const SweepFolder& folder_;
  std::mutex mutex_;
  std::map<std::string, State> hashed_;                       // By path.
  std::map<const std::set<std::string>*, States> last_seen_;  // By commands.
  std::map<std::string, History> histories_;
  std::map<std::string, States> at_start_;  // By run, while it is under way.
};

}  // namespace skein
