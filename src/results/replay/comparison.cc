#include "results/replay/comparison.hh"

#include <fmt/format.h>

#include "results/replay/packet_reader.hh"

namespace skein {

Comparison::Comparison(const Recording& recording, const std::filesystem::path& replay_folder, bool strict)
    : header_(recording.header), run_(recording.facts), replay_(replay_folder), strict_(strict) {
  PacketReader in_run(recording.folder, recording.header), in_replay(replay_folder, recording.header);
  while (const std::optional<Ending> recorded = in_run.next()) {
    const std::optional<Ending> replayed = in_replay.next();
    if (!replayed || replayed->entry.id != recorded->entry.id)
      throw std::runtime_error(fmt::format("the replay has no packet {}", index_of(recorded->entry.id)));
    add(*recorded, *replayed);
  }
  judge_answer();
  if (differences_.empty()) lateness_ = judged_.lateness(header_);
}

void Comparison::add(const Ending& recorded, const Ending& replayed) {
  if (run_.disturbed != kNever && std::max(recorded.due, replayed.due) >= run_.disturbed)
    return after_.add(recorded, replayed);
  judged_.add(header_, recorded, replayed);
  if (examples_.size() < kMostExamples && !is_same(recorded, replayed))
    examples_.push_back({recorded, replayed});
}

void Comparison::judge_answer() {
  if (run_.in_order && judged_.all.identical < judged_.all.packets) {
    differences_.push_back(fmt::format("the run says that it was exact, but {} of {} real packets differ",
                                       judged_.all.packets - judged_.all.identical, judged_.all.packets));
  }
  if (run_.in_order && is_digest_comparable() && run_.digest != replay_.digest)
    differences_.emplace_back("the run says that it was exact, but its synthetic digest differs");
  std::ranges::move(judged_.differences(header_), std::back_inserter(differences_));
  if (!differences_.empty() && run_.version != replay_.version) {
    differences_.push_back(
        fmt::format("the model may have changed between skein {}, which made the run, and {}; the changelog "
                    "lists the answers that did",
                    run_.version, replay_.version));
  }
}

// A degraded run has said already that its answer is not the model's.
int Comparison::exit_status() const {
  if (run_.verdict < Verdict::kDegraded && !differences_.empty()) return kDiffersStatus;
  if (run_.verdict < Verdict::kLate && !has_judged()) return exit_status_of(Verdict::kIncomplete);
  return exit_status_of(std::max(run_.verdict, lateness_.empty() ? Verdict::kValid : Verdict::kLate),
                        strict_);
}

bool Comparison::is_identical() const {
  return judged_.all.identical == judged_.all.packets &&
         (!is_digest_comparable() || run_.digest == replay_.digest);
}

}  // namespace skein
