#include "dataplane/edge/neighbour_search.hh"

#include "apps/sandbox/lan.hh"

namespace skein {
namespace {

// A kernel that has not begun to ask by then has dealt with the packets itself, as for a program's own rule.
constexpr Nanos kLongestWaitForQuestion = std::chrono::milliseconds{250};
// After a stall of this length, a whole round may have passed unseen.
constexpr Nanos kShortestRound = std::chrono::seconds{1};

}  // namespace

NeighbourSearch::NeighbourSearch(const Sandbox& sandbox, uint32_t station, const IpAddress& address,
                                 const Neighbour& entry, Detail if_unanswered, RunTime now)
    : sandbox_(sandbox), station_(station), address_(address), if_unanswered_(if_unanswered), began_(now) {
  if (entry.state == Neighbour::kAsking) questions_ = entry.questions;
}

NeighbourSearch::NeighbourSearch(const Sandbox& sandbox, uint32_t station)
    : NeighbourSearch(sandbox, station, {}, {}, Detail::kNoRoute, {}) {
  outcome_ = if_unanswered_;
}

bool NeighbourSearch::is_full(bool for_new_connection) const {
  constexpr size_t kNotYetAdded = kBytesAwaitingNeighbour / 16;
  return questions_ && kernels_bytes_ + kNotYetAdded * (for_new_connection ? 1 : 2) > kBytesAwaitingNeighbour;
}

void NeighbourSearch::hear(const Neighbour& entry, RunTime now) {
  if (is_over()) return;
  // The next round counts its questions afresh. So does the check of an answer, but only seconds after it.
  const bool is_next_round = entry.questions < questions_.value_or(0);
  const bool was_seen_lately = now - std::exchange(last_look_, now) < kShortestRound;
  const bool is_answered = entry.state == Neighbour::kAnswered && !(is_next_round && was_seen_lately);
  const bool has_asked = questions_ || (entry.state == Neighbour::kFailed && now - began_ > kShortestRound);
  if (entry.state == Neighbour::kAsking && !is_next_round) {
    questions_ = entry.questions;
  } else if (has_asked && !is_answered) {
    outcome_ = if_unanswered_;
  } else if (is_answered || now - began_ > kLongestWaitForQuestion) {
    outcome_ = Detail::kNone;
  }
}

void NeighbourSearch::look(RunTime now) {
  if (!is_over()) hear(neighbour_on_lan(sandbox_, station_, address_), now);
}

void NeighbourSearch::end(RunTime now) {
  look(now);
  if (!is_over()) outcome_ = questions_ ? if_unanswered_ : Detail::kNone;
}

void NeighbourSearch::add(const RealPacket& packet, RunTime released, uint8_t joined) {
  constexpr size_t kMostOverhead = 1024;  // And the kernel rounds a buffer up to a power of two.
  kernels_bytes_ += 2 * packet.bytes().size() + kMostOverhead;
  rows_.push_back({delivery_of(packet, released, joined), ending_of(packet, Fate::kNoLink, if_unanswered_)});
}

void NeighbourSearch::write_rows(Accounts& accounts) {
  if (has_unsure_packet_ && outcome_ != Detail::kNone)
    sandbox_.note_doubt(StationDoubt::kMarkedRoute, station_);
  for (const Row& row : std::exchange(rows_, {}))
    accounts.close(outcome_ == Detail::kNone ? row.answered : row.unanswered);
}

}  // namespace skein
