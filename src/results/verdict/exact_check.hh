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
  // `end` stands for its `due`.
  void add(const Ending& packet, bool has_arrived, RunTime end);
  PairFigures& operator+=(const PairFigures& more);
  uint64_t packets() const { return lost + arrived; }
  double loss() const { return static_cast<double>(lost) / static_cast<double>(packets()); }
  // Nothing if no packet arrived.
  std::optional<Nanos> mean(Nanos sum) const;

  uint64_t lost = 0, arrived = 0;
  Nanos delay{0}, wait{0};
};

// Whether it is for an endpoint, and had ended before `stop` in at least one of the two.
bool is_checked(const RunHeader& header, const Ending& in_run, const Ending& in_exact, RunTime stop);

// Some of one pair's packets, in both.
struct PairDifference {
  // Requires is_checked(). From `stop` on the two have other traffic, so a packet that one of them still has
  // then ends there, with the fate that it had in the other.
  void add(const Ending& in_run, const Ending& in_exact, RunTime stop);
  PairDifference& operator+=(const PairDifference& more);
  // Nothing unless packets arrived in both.
  std::optional<Nanos> delay_off() const;
  double loss_off() const { return run.loss() - exact.loss(); }
  // Their sizes, or 0 if chance explains them.
  Nanos sure_delay_off() const;
  double sure_loss_off() const;

  PairFigures run, exact;
  uint64_t other_fates = 0;  // Packets that arrived in only one of the two.
  // Over those that arrived in both: how much later in the run, and the sum of the squares, in seconds.
  double later_s = 0, later_squares = 0;
};

// A mean over the run can hide an episode, so each second is judged too, by wider limits.
class PairCheck {
 public:
  struct Second {
    double of_limits() const;
    bool agrees() const { return of_limits() <= 1; }

    uint32_t number = 0;
    PairDifference figures;
  };

  PairCheck() = default;
  explicit PairCheck(const PairDifference& sum) : whole_(sum) {}

  // Packets that were sent in that second, which is no earlier than the last one.
  void add(uint32_t second, const PairDifference& some);
  const PairDifference& whole() const { return whole_; }
  const Second& worst_second() const { return latest_.of_limits() > worst_.of_limits() ? latest_ : worst_; }
  bool agrees_on_the_whole() const;
  bool agrees() const { return agrees_on_the_whole() && worst_second().agrees(); }

 private:
  PairDifference whole_;
  Second latest_, worst_;
};

// Chance can explain each pair's loss, but not that of one sender's, one receiver's or all pairs together. If
// every pair agrees, this adds the first such sum that does not, with kNoNode for any end.
void add_sum_that_differs(std::map<NodePair, PairCheck>& by_ends);
std::string name_of_checked_end(const RunHeader& header, NodeId end);

struct ExactCheck {
  struct Pair {
    std::string from, to;
    PairCheck check;
  };

  ExactCheck(const RunHeader& header, std::map<NodePair, PairCheck> by_ends);
  size_t pairs_off() const;

  std::vector<Pair> pairs;  // The worst first.
  Nanos wall{0};            // That the exact model took.
  Totals as_run;            // For the synthetic packets that the run itself had.
};

}  // namespace skein
