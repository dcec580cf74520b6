#include "dataplane/edge/lan_rows.hh"

#include <algorithm>

namespace skein {
namespace {

// Soon, since the LAN may change. And again later, since the kernel may not have finished with the packet.
constexpr Nanos kReviewEvery = std::chrono::microseconds{500},
                kLastReviewAfter = std::chrono::milliseconds{20};
// A search lasts 3 s if nobody answers.
constexpr Nanos kLookAtSearchesEvery = std::chrono::milliseconds{20};

}  // namespace

void LanRows::add(Taken taken) {
  taken.verdict.is_provisional ? fresh_.push_back(std::move(taken)) : settle(taken);
}

void LanRows::follow(const std::vector<std::shared_ptr<NeighbourSearch>>& searches) {
  for (const std::shared_ptr<NeighbourSearch>& search : searches) {
    if (std::ranges::count(searches_, search) == 0) searches_.push_back(search);
  }
}

RunTime LanRows::due() const {
  const RunTime review = !fresh_.empty()       ? next_review_
                         : !untracked_.empty() ? untracked_.front().released + kLastReviewAfter
                                               : kNever;
  return std::min(std::max(review, next_review_), searches_.empty() ? kNever : next_search_look_);
}

void LanRows::look(RunTime now) {
  if (now >= next_review_) review(now, now - kLastReviewAfter);
  if (now < next_search_look_) return;
  next_search_look_ = now + kLookAtSearchesEvery;
  std::erase_if(searches_, [&](const std::shared_ptr<NeighbourSearch>& search) {
    search->look(now);
    if (search->is_over()) search->write_rows(accounts_);
    return search->is_over();
  });
}

void LanRows::end(RunTime now) {
  review(now, kNever);
  for (const std::shared_ptr<NeighbourSearch>& search : std::exchange(searches_, {})) {
    search->end(now);
    search->write_rows(accounts_);
  }
}

// Those that were released by `last_call` keep their verdicts if they are still untracked.
void LanRows::review(RunTime now, RunTime last_call) {
  next_review_ = now + kReviewEvery;
  const auto is_known = [&](Taken& taken) {
    return taken.gate->review(taken.packet->bytes(), taken.verdict, now);
  };
  for (; !untracked_.empty() && untracked_.front().released <= last_call; untracked_.pop_front()) {
    is_known(untracked_.front());
    settle(untracked_.front());
  }
  for (; !fresh_.empty(); fresh_.pop_front()) {
    Taken& taken = fresh_.front();
    is_known(taken) || last_call == kNever ? settle(taken) : untracked_.push_back(std::move(taken));
  }
}

void LanRows::settle(const Taken& taken) {
  const DeviceGate::Verdict& verdict = taken.verdict;
  follow(verdict.possible_searches);
  if (verdict.refusal != Detail::kNone) return accounts_.drop(*taken.packet, Fate::kNoLink, verdict.refusal);
  if (!verdict.search) return accounts_.deliver(*taken.packet, taken.released, taken.joined);
  if (!verdict.search->has_rows()) searches_.push_back(verdict.search);
  verdict.search->add(*taken.packet, taken.released, taken.joined);
}

}  // namespace skein
