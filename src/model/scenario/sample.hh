#pragma once

#include <cmath>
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
inline uint32_t lump_bytes(uint32_t own_bytes, double weight) {
  return static_cast<uint32_t>(own_bytes * weight);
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

    // Their bucket under an event, if that gives them another rate or queue.
    std::optional<BucketSpec> under(const Event& event) const;
  };

  explicit LumpRules(const Scenario& scenario);

  // For the buckets between routers, with the scenario's events.
  const LeastSample& least() const { return least_; }
  // For an event that comes during the run. It takes any terminal's link that it alters to be nearly full.
  LeastSample least_with(const Event& event) const;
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
