#pragma once

#include <map>

#include "cluster/lockstep/order_choice.hh"
#include "model/scenario/scenario.hh"
#include "tools/client/launch.hh"

namespace skein {

// Has some of a cluster's hosts do lockstep tests, at a scenario's lookahead and load.
class LockstepTester {
 public:
  // Without a scenario it takes those of a large constellation that keeps the hosts busy.
  LockstepTester(const HostDirectory& directory, std::optional<Scenario> scenario, const RunOptions& options,
                 Nanos round_length);

  // Tests them all, and again without any that holds the rest up, until choose_order() has decided. Throws
  // InputError for a scenario that they would refuse, and others if a host fails.
  OrderChoice choose(const std::vector<HostSpec>& hosts);

  const std::vector<LockstepRound>& rounds() const { return rounds_; }
  // The shortest between any two hosts, in each round.
  const std::vector<Nanos>& lookaheads() const { return lookaheads_; }

 private:
  struct Setup {
    std::vector<LockstepPlan> plans;
    bool fits = true;
  };

  const Setup& setup_for(const HostNames& hosts);
  bool can_run_on(const HostNames& hosts);
  void test(const HostNames& hosts);

  const HostDirectory& directory_;
  std::optional<Scenario> scenario_;
  const RunOptions& options_;
  Nanos round_length_;
  std::map<HostNames, Setup> setups_;
  std::vector<LockstepRound> rounds_;
  std::vector<Nanos> lookaheads_;
};

// What a user should know of a choice, a sentence each. Nothing if all is well.
std::vector<std::string> describe(const OrderChoice& choice, const LockstepTester& tester);

}  // namespace skein
