#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "record/late_share.hh"
#include "record/run_records.hh"

// What a sample, a lead or slack did to real packets, measured against the same packets in the exact model.
// Other synthetic packets meet them there, so it compares each pair's means, and not single packets.
namespace skein {

// How one pair's packets fared in one run, by the model's times.
struct PairFigures {
  void add(const Ending& packet);
  PairFigures& operator+=(const PairFigures& more);
  uint64_t packets() const { return lost + arrived; }
  double loss() const { return static_cast<double>(lost) / static_cast<double>(packets()); }
  // Nothing if no packet arrived.
  std::optional<Nanos> mean(Nanos sum) const;

  uint64_t lost = 0, arrived = 0;
  Nanos delay{0}, wait{0};
};

struct PairCheck {
  void add(const Ending& in_run, const Ending& in_exact);
  PairCheck& operator+=(const PairCheck& more);
  // Nothing unless packets arrived in both.
  std::optional<Nanos> delay_off() const;
  double loss_off() const { return run.loss() - exact.loss(); }
  bool agrees() const;

  PairFigures run, exact;
  uint64_t other_fates = 0;  // Packets that arrived in only one of the two.
};

struct ExactCheck {
  struct Pair {
    std::string from, to;
    PairCheck figures;
  };

  ExactCheck(const RunHeader& header, const std::map<NodePair, PairCheck>& by_ends);
  size_t pairs_off() const;

  std::vector<Pair> pairs;  // The worst first.
  Nanos wall{0};            // That the exact model took.
  Totals as_run;            // For the synthetic packets that the run itself had.
};

}  // namespace skein
