#include "results/merge/exact_endings.hh"

#include <bitset>

#include "record/late_share.hh"
#include "record/silence.hh"
#include "results/merge/windows.hh"

namespace skein {

RunTime exact_until(const RunHeader& header, std::span<const Part> parts) {
  if (!std::ranges::all_of(parts, [](const Part& part) { return is_in_order(part.facts.latest.totals); }))
    return RunTime::min();
  if (header.format < 3) return kNever;  // A saved result keeps its bytes.
  RunTime until = kNever;
  std::bitset<kMaxHosts> accounted;
  for (const Part& part : parts) {
    const HostFacts& facts = part.facts;
    accounted.set(index_of(facts.host));
    until = std::min({until, part.first_fault, facts.ended ? kNever : facts.latest.time});
    for (const PeerLoss& loss : facts.losses) {
      accounted.set(index_of(loss.peer));
      until = std::min(until, earliest_silence(loss.time, header.host_timeout, facts.stalls));
    }
    for (const Stop& stop : facts.stops) {
      if (stop.reason == Stop::Reason::kMismatch) return RunTime::min();
      if (stop.time != header.replay_stop) until = std::min(until, stop.time);
    }
  }
  return accounted.count() < header.hosts.size() ? RunTime::min() : until;
}

ExactEndings::ExactEndings(RunTime exact_until, const Part* proof, KeyRange window)
    : has_proof_(proof != nullptr), known_until_(exact_until) {
  if (proof == nullptr) return;
  known_until_ = proof->facts.end;
  read_window({proof, 1}, kKinds<Ending>, window, [&](HostId /*host*/, const Record& record) {
    differing_.emplace(std::get<Ending>(record).entry.id, std::get<Ending>(record));
  });
}

const Ending* ExactEndings::of(const Ending& packet) const {
  // A lost host's totals may not have counted it yet.
  if (packet.slip > Nanos{0} && !has_proof_) return nullptr;
  const auto found = differing_.find(packet.entry.id);
  const Ending& exact = found == differing_.end() ? packet : found->second;
  if (packet.detail == Detail::kUnconfirmed || std::max(packet.due, exact.due) >= known_until_)
    return nullptr;
  return &exact;
}

}  // namespace skein
