#pragma once

#include <algorithm>
#include <map>

#include "model/scenario/scenario.hh"

namespace skein {

// Adds up loads. Those of a matrix count only with others of their time, since it may have thousands of
// spans. Those of other entries always count.
class PeakLoad {
 public:
  void add(const Traffic& traffic, double load) {
    if (!traffic.matrix) {
      steady_ += load;
      return;
    }
    steps_[traffic.start] += load;
    steps_[traffic.stop] -= load;
  }

  double peak() const { return steady_ + peak_of_matrices(); }
  double peak_of_matrices() const {
    double load = 0, most = 0;
    for (const auto& [time, step] : steps_) most = std::max(most, load += step);
    return most;
  }

 private:
  double steady_ = 0;
  std::map<RunTime, double> steps_;
};

}  // namespace skein
