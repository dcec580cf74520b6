#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <utility>

#include "record/records.hh"
#include "results/verdict/names.hh"

namespace skein {

// For each pair of endpoints, a histogram of the delays that its applications saw: delays.csv.
class Delays {
 public:
  static constexpr std::string_view kHeading = "from,to,delay_ns,packets\n";

  void add(const Ending& packet);
  void add(const Delays& more);
  std::string rows(const Cells& cells) const;

 private:
  std::map<std::pair<NodeId, NodeId>, std::map<uint64_t, uint64_t>> counts_;  // By each bin's upper end.
};

}  // namespace skein
