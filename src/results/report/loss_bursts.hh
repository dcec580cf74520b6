#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "results/report/result_table.hh"

namespace skein {

// Of a row of packets.csv.
std::string place_and_cause_of_loss(const ResultTable& packet);

// Packets of one pair that were lost close together, in one place and for one reason.
struct LossBurst {
  std::string cause;
  uint64_t packets = 0, first_id = 0;
  int64_t first_ns = 0, last_ns = 0;  // Of sending.
};

struct LossBursts {
  std::vector<LossBurst> largest;  // A few, largest first.
  uint64_t total = 0;
};

// By sender and receiver, of the packets in a result's packets.csv that met one of these fates.
std::map<std::pair<std::string, std::string>, LossBursts> loss_bursts(
    const std::filesystem::path& folder, const std::vector<std::string_view>& fates);

}  // namespace skein
