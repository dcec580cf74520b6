#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/time.hh"

namespace skein {

// A table of who sends how much to whom. Each row is a demand.
struct DemandMatrix {
  // A city is a group of one terminal.
  struct End {
    enum class Kind : uint8_t { kGroup, kGateway, kNearestGateway };

    std::string name;  // As the file has it.
    Kind kind = Kind::kGroup;
    uint32_t number = 0;  // In Scenario::terminal_groups or Scenario::gateways.

    bool is_group() const { return kind == Kind::kGroup; }
  };

  struct Row {
    uint32_t from = 0, to = 0;  // In `ends`.
    double rate_bps = 0;
    RunTime start{}, stop = kNever;

    bool sends() const { return rate_bps > 0 && start < stop; }
  };

  std::vector<End> ends;
  std::vector<Row> rows;  // In the file's order.
};

}  // namespace skein
