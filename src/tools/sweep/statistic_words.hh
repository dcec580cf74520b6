#pragma once

#include <string_view>

namespace skein {

// Knows the labels of rows that are no samples, such as "Total", "[SUM]", "max" and "p99". It is given one
// file's words in order, since "p99" after "p1" is only a name.
class StatisticLabels {
 public:
  bool has(std::string_view label);

 private:
  bool are_peers_numbered_ = false;
};

}  // namespace skein
