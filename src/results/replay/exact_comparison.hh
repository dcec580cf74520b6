#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "record/late_share.hh"
#include "results/replay/recording.hh"

namespace skein {

// How one pair's packets fared in one run, by the model's times.
struct PairFigures {
  void add(const Ending& packet);
  double loss() const { return static_cast<double>(lost) / static_cast<double>(lost + arrived); }
  // Nothing if no packet arrived.
  std::optional<Nanos> mean(Nanos sum) const;

  uint64_t lost = 0, arrived = 0;
  Nanos delay{0}, wait{0};
};

// A run beside the same real packets in the whole, exact model. Other synthetic packets meet them there, so
// it compares each pair's means, and not single packets. If there is no pair, as under slack, the synthetic
// packets are judged in their place.
class ExactComparison {
 public:
  ExactComparison(const Recording& recording, const std::filesystem::path& exact_folder, bool strict = false);

  // As for a Comparison.
  int exit_status() const;
  std::string text() const;
  std::string json() const;

 private:
  struct Pair {
    // Nothing unless packets arrived in both.
    std::optional<Nanos> delay_off() const;
    double loss_off() const { return run.loss() - exact.loss(); }
    bool agrees() const;

    PairFigures run, exact;
  };
  // Of the pairs' differences, without their signs.
  struct Errors {
    Nanos mean_delay{0}, worst_delay{0};
    double mean_loss = 0, worst_loss = 0;
  };

  Errors errors() const;
  size_t differing() const;
  bool has_synthetic() const;
  bool synthetic_agrees() const;
  // Nothing if there is nothing to judge.
  std::optional<bool> agrees() const;
  std::string_view outcome() const;

  const RunHeader& header_;
  RunFacts run_;
  SyntheticFigures exact_synthetic_;
  bool strict_;
  std::map<NodePair, Pair> pairs_;  // Of endpoints, with the packets that can be judged.
};

}  // namespace skein
