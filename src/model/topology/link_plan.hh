#pragma once

#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/ids.hh"

namespace skein {

class Network;
struct StandingOrders;

// Two satellites, in ascending order.
using SatellitePair = std::pair<NodeId, NodeId>;

// A scenario's tables of links, with names looked up and times rounded to epochs.
class LinkPlan {
 public:
  // At one time. With the grid's and a controller's, that leaves a satellite ports for some gateways.
  static constexpr uint32_t kMostLinksOfSatellite = 200;

  // What one row gives.
  struct Spell {
    uint64_t first_epoch = 0, end_epoch = 0;
    uint64_t ready_epoch = 0;  // When the link is set up. Rows that follow on without a gap share it.
    double rate_bps = 0, loss = 0;
    uint32_t table = 0, row = 0;
    uint64_t grid_epoch = UINT64_MAX;  // From when, after its end, the grid may give the link.
  };
  struct Listed {
    SatellitePair ends;
    bool is_in_grid = false;    // As the run starts.
    std::vector<Spell> spells;  // In order. No two overlap.

    // The last to have started, or null.
    const Spell* latest(uint64_t epoch) const;
    bool is_ready(uint64_t epoch) const;
  };
  // What a pair's rows make of its link, until `end_epoch`.
  struct Settings {
    double rate_bps = 0;  // 0 for the usual one.
    double loss = 0;
    uint64_t end_epoch = UINT64_MAX;
  };

  LinkPlan() = default;
  // Throws InputError, with the file and line, for a row that cannot hold. It does not read the calendar.
  explicit LinkPlan(const Network& network);

  uint64_t setup_epochs() const { return setup_epochs_; }
  // In order of their ends.
  const std::vector<Listed>& pairs() const { return pairs_; }
  // Those to which some row gives a rate or a loss.
  const std::vector<SatellitePair>& unusual_pairs() const { return unusual_pairs_; }
  const Listed* find(SatellitePair ends) const;
  Settings settings(SatellitePair ends, uint64_t epoch, const StandingOrders& orders) const;
  // The epochs in which a link is ready or ends, in order.
  const std::vector<uint64_t>& cuts() const { return cuts_; }
  uint32_t most_at_once() const { return most_at_once_; }

 private:
  void gather(const Network& network);
  void join_spells(const Network& network, Listed& listed);
  void follow_grid(const Network& network);
  void count_links(const Network& network);

  uint64_t setup_epochs_ = 0;
  std::vector<Listed> pairs_;
  std::vector<SatellitePair> unusual_pairs_;
  std::vector<uint64_t> cuts_;
  uint32_t most_at_once_ = 0;
};

// Warns of the run's rows that end before their links are set up, or have no line of sight by then.
std::vector<std::string> doubtful_links(const Network& network);

}  // namespace skein
