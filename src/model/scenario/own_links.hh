#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/time.hh"

namespace skein {

// A user's table of links between satellites. Names can be checked only once the constellation is built.
struct LinkTable {
  struct Row {
    uint32_t a = 0, b = 0;  // Positions in `names`.
    size_t line = 0;
    RunTime at{}, until = kNever;
    double rate_bps = 0;  // 0 for the usual one.
    double loss = 0;
  };

  std::string file;
  std::vector<std::string> names;
  std::vector<Row> rows;
};

// What a scenario adds to its shells' grids.
struct OwnLinks {
  Nanos setup{0};
  std::vector<std::shared_ptr<const LinkTable>> tables;
  // Over the rows that give a rate. 0 if none does.
  double least_rate_bps = 0, most_rate_bps = 0;
};

}  // namespace skein
