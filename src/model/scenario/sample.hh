#pragma once

#include <bit>
#include <cmath>
#include <set>
#include <string>
#include <vector>

#include "model/scenario/scenario.hh"

// Under background.sample, one packet stands for 1/K, and takes their share of each bucket: a lump.
// docs/background.md has the rules, and journal/a-sample.md the reasons.
namespace skein {

struct Reading;

// How many packets one of the entry's stands for.
inline double weight_of(const Scenario& scenario, const Traffic& traffic) {
  return traffic.can_be_sampled ? 1 / scenario.background.sample : 1;
}
// Whether some flows that can be sampled run whole for a slot: see model/placement/whole_chooser.hh.
inline bool chooses_whole_flows(const Scenario& scenario) {
  return scenario.background.sample < 1 && !scenario.talking_pairs.empty();
}
inline uint32_t lump_bytes(uint32_t own_bytes, double weight) {
  return static_cast<uint32_t>(own_bytes * weight);
}
// Floats are in the order of their bits, of which this keeps 32 steps for each doubling.
inline uint32_t step_of_rate(double rate_bps) {
  return std::bit_cast<uint32_t>(static_cast<float>(rate_bps)) >> 18;
}
double mean_lump_bytes(const Scenario& scenario, const Traffic& traffic);
// Or the largest packet, if that is larger.
double largest_lump_bytes(const Scenario& scenario);

// A step of reading. It sets Traffic::can_be_sampled, and readies those entries' terminals for their lumps.
void prepare_sample(Reading& reading);

// The least sample that gives the whole load's answers, and the rule that makes it so.
struct LeastSample {
  double sample = Background::kLeastSample;  // From 1 on, only the whole load does.
  std::string why;

  void raise(double least, const std::string& rule);
  // Rounded up to two figures, and at most 1.
  double rounded() const;
  // Throws InputError if the given one is too small.
  void require(double given) const;
};

// The rules that need no flows. model/traffic/least_sample.hh has them all.
class LumpRules {
 public:
  // One direction of a group's links, which only entries that can be sampled use.
  struct TerminalLinks {
    uint32_t group = 0;
    Direction direction = Direction::kUp;
    std::string name;
    TerminalSettings settings;
    uint32_t largest_bytes = 0;

    // What they have at some time. Events that overlap may give any combination.
    std::set<double> rates_bps, shares_in_rain{1};
    std::vector<QueueLimit> queues;

    // False if it gives them none of those.
    bool note(const Event& event);
    // Each combination, but only one of those whose rates are within 2%.
    std::vector<BucketSpec> buckets() const;
  };

  // A live event has been judged by least_with(), so a scenario that logs one is judged without it.
  explicit LumpRules(const Scenario& scenario, bool with_changes = true);

  // For the buckets between routers, with the scenario's events.
  const LeastSample& least() const { return least_; }
  // For an event that comes during the run. It takes any terminal's link that it alters to be nearly full.
  // Between routers it is judged alone, since the exact check sees what lumps do there.
  LeastSample least_with(const Event& event) const;
  // Once such an event has been made.
  void note(const Event& event);
  const std::vector<TerminalLinks>& terminal_links() const { return terminal_links_; }

 private:
  struct Shared {
    std::string name;
    BucketSpec bucket;
    double least_fraction = 1;
  };

  void include(const Shared& shared, LeastSample& least) const;
  void include(const Event& event, LeastSample& least) const;

  Shared satellite_, isl_, antenna_;
  std::vector<std::string> gateways_, endpoints_;  // In order.
  std::vector<TerminalLinks> terminal_links_;
  double largest_bytes_ = 0;
  LeastSample least_;
};

}  // namespace skein
