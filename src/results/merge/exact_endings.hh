#pragma once

#include <unordered_map>

#include "results/merge/part.hh"

namespace skein {

// The time until which the run is known to have been the model's own. Nothing is known from a hop out of
// order, or after what the scenario does not describe: a stop, a lost host or a drop of skein's own.
RunTime exact_until(const RunHeader& header, std::span<const Part> parts);

// How the real packets of one window would have ended in exact order, as far as that is known.
class ExactEndings {
 public:
  // `proof` may be null. It is a part with the Endings that a replay gave otherwise, and ends where that was
  // no longer judged.
  ExactEndings(RunTime exact_until, const Part* proof, KeyRange window);

  // Null if it is not known. Only its fate, detail and due time may differ from the packet's own.
  const Ending* of(const Ending& packet) const;

 private:
  bool has_proof_;
  RunTime known_until_;
  std::unordered_map<PacketId, Ending> differing_;
};

}  // namespace skein
