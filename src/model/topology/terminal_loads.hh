#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "base/time.hh"

namespace skein {

class Network;

// The mean traffic of each terminal, while some of the scenario's entries are on.
struct TerminalLoads {
  struct Load {
    bool needs_gateway() const { return up_bps + down_bps > 0 || has_users; }

    float bps = 0;                   // All that it sends and receives.
    float up_bps = 0, down_bps = 0;  // The part that goes to and from its nearest gateway.
    bool has_users = false;          // They take what there is, so they have no rate.
  };
  // Of the terminals that need one gateway.
  struct Crowd {
    double bps = 0, terminals = 0;
    std::vector<uint32_t> samples;  // Each stands for as much of the load.
  };

  std::vector<Load> of_terminal;
  std::vector<Crowd> of_gateway;
};

// Works loads out when they are first wanted, and keeps the latest few. Any thread may call it.
class LoadForecaster {
 public:
  // Of the entries that are on at any time from `from` up to `until`.
  std::shared_ptr<const TerminalLoads> during(const Network& network, RunTime from, RunTime until) const;

 private:
  struct Share {
    uint32_t terminal = 0;
    float bps = 0;
    bool goes_to_gateway = false, comes_from_gateway = false;  // Its nearest.
  };

  static std::vector<Share> draw_entry(const Network& network, uint32_t entry);
  TerminalLoads add_up(const Network& network, const std::vector<uint32_t>& entries) const;

  mutable std::mutex mutex_;
  mutable std::vector<std::vector<Share>> of_entry_;
  mutable std::deque<std::pair<std::vector<uint32_t>, std::shared_ptr<const TerminalLoads>>> latest_;
};

}  // namespace skein
