#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <tuple>

#include "base/tally_map.hh"
#include "record/records.hh"
#include "results/verdict/names.hh"

namespace skein {

// For each pair of endpoints, a histogram of the delays that its applications saw: delays.csv.
class Delays {
 public:
  static constexpr std::string_view kHeading = "from,to,delay_ns,packets\n";

  void add(const Ending& packet);
  void add(const Delays& more);
  void clear() { counts_.clear(); }
  std::string rows(const Cells& cells) const;

 private:
  TallyMap<std::tuple<NodeId, NodeId, uint64_t>, uint64_t> counts_;  // By pair, and bin's upper end.
};

}  // namespace skein
