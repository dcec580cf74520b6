#include "results/replay/comparison.hh"

#include <fmt/format.h>

#include "results/verdict/names.hh"

namespace skein {

// A degraded run has said already that its answer is not the model's.
int replay_status(Verdict of_run, ReplayFindings found, bool strict) {
  if (of_run < Verdict::kDegraded && found.differs) return Comparison::kDiffersStatus;
  if (of_run <= Verdict::kUsable && !found.has_judged) return exit_status_of(Verdict::kIncomplete);
  return exit_status_of(std::max(of_run, found.is_late ? Verdict::kLate : Verdict::kValid), strict);
}

std::string_view replay_outcome(Verdict of_run, int status) {
  if (status == 0) return "passed";
  if (status == Comparison::kDiffersStatus) return "differs";
  if (of_run <= Verdict::kUsable && status == exit_status_of(Verdict::kIncomplete)) return "not_judged";
  return name_of(of_run <= Verdict::kUsable ? Verdict::kLate : of_run);
}

Comparison::Comparison(const Recording& recording, const std::filesystem::path& replay_folder, bool strict)
    : header_(recording.header), run_(recording.facts), replay_(replay_folder), strict_(strict) {
  recording.read_beside(replay_folder,
                        [&](const Ending& recorded, const Ending& replayed) { add(recorded, replayed); });
  judge_answer();
  if (differences_.empty()) lateness_ = judged_.lateness(header_);
}

void Comparison::add(const Ending& recorded, const Ending& replayed) {
  if (!run_.can_judge(recorded, replayed)) return after_.add(recorded, replayed);
  judged_.add(header_, recorded, replayed);
  if (examples_.size() < kMostExamples && !is_same(recorded, replayed))
    examples_.push_back({recorded, replayed});
}

void Comparison::judge_answer() {
  const std::string_view claim = run_.exact ? "exact" : "repeatable";
  if (run_.in_order && judged_.all.identical < judged_.all.packets) {
    differences_.push_back(fmt::format("the run says that it was {}, but {} of {} real packets differ", claim,
                                       judged_.all.packets - judged_.all.identical, judged_.all.packets));
  }
  if (run_.in_order && is_digest_comparable() && run_.digest != replay_.digest)
    differences_.push_back(
        fmt::format("the run says that it was {}, but its synthetic digest differs", claim));
  std::ranges::move(judged_.differences(header_), std::back_inserter(differences_));
  if (!differences_.empty() && run_.version != replay_.version) {
    differences_.push_back(
        fmt::format("the model may have changed between skein {}, which made the run, and {}; the changelog "
                    "lists the answers that did",
                    run_.version, replay_.version));
  }
}

int Comparison::exit_status() const {
  return replay_status(run_.verdict, {has_judged(), !differences_.empty(), !lateness_.empty()}, strict_);
}

bool Comparison::is_identical() const {
  return judged_.all.identical == judged_.all.packets &&
         (!is_digest_comparable() || run_.digest == replay_.digest);
}

}  // namespace skein
