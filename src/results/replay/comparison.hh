#pragma once

#include <string>
#include <vector>

#include "results/replay/recording.hh"
#include "results/verdict/agreement.hh"

namespace skein {

struct Difference {
  Ending recorded, replayed;
};

struct ReplayFindings {
  bool has_judged = false, differs = false, is_late = false;
};
// 7 if the run's answer is not the model's, 5 if nothing of a sound run could be judged, or else as for its
// verdict.
int replay_status(Verdict of_run, ReplayFindings found, bool strict);
std::string_view replay_outcome(Verdict of_run, int status);

// A run beside its replay.
class Comparison {
 public:
  static constexpr size_t kMostExamples = 10;
  static constexpr int kDiffersStatus = 7;

  Comparison(const Recording& recording, const std::filesystem::path& replay_folder, bool strict = false);

  int exit_status() const;
  std::string text() const;
  std::string json() const;

 private:
  void add(const Ending& recorded, const Ending& replayed);
  void judge_answer();
  bool is_digest_comparable() const { return run_.disturbed == kNever; }
  bool has_judged() const { return judged_.all.packets > 0 || is_digest_comparable(); }
  bool is_identical() const;
  std::string conclusion() const;
  std::string_view outcome() const { return replay_outcome(run_.verdict, exit_status()); }

  const RunHeader& header_;
  RunFacts run_, replay_;
  bool strict_;
  Agreements judged_;
  Agreement after_;
  std::vector<Difference> examples_;
  std::vector<std::string> differences_, lateness_;
};

}  // namespace skein
