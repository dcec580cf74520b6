#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "record/late_share.hh"
#include "results/replay/recording.hh"

namespace skein {

// `skein replay --exact`: a run's files beside those of the same real packets in the exact model.
class ExactComparison {
 public:
  ExactComparison(const Recording& recording, const std::filesystem::path& exact_folder, bool strict = false);

  // As for a Comparison.
  int exit_status() const;
  std::string text() const;
  std::string json() const;

 private:
  // Of the pairs' differences, without their signs.
  struct Errors {
    Nanos mean_delay{0}, worst_delay{0};
    double mean_loss = 0, worst_loss = 0;
  };

  Errors errors() const;
  size_t differing() const;
  bool has_synthetic() const;
  bool synthetic_agrees() const;
  Verdict verdict() const;
  // Nothing if there is nothing to judge.
  std::optional<bool> agrees() const;
  std::string_view outcome() const;

  const RunHeader& header_;
  RunFacts run_;
  SyntheticFigures exact_synthetic_;
  bool strict_;
  std::map<NodePair, PairCheck> pairs_;  // Of endpoints, with the packets that can be judged.
};

}  // namespace skein
