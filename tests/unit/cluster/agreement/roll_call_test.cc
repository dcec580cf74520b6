#include "cluster/agreement/roll_call.hh"

#include <gtest/gtest.h>

#include <utility>

namespace skein {
namespace {

// Three hosts, of which the first calls the roll.
class ThreeCalled : public testing::Test {
 protected:
  ThreeCalled() {
    for (const HostId self : hosts_in(first_hosts(3))) {
      hosts_.emplace_back(self, 3, [this, self](const AgreementMessage& message) {
        for (const HostId to : hosts_in(first_hosts(3) & ~only(self)))
          under_way_.push_back({self, to, std::get<RollCallStep>(message)});
      });
    }
  }

  // Until no more can arrive. Messages between a host of `one` and one of `other` wait.
  bool is_answered(HostSet one = 0, HostSet other = 0) {
    for (int trip = 0; trip < 10; ++trip) {
      if (hosts_[0].advance(kept_, true)) return !hosts_[0].advance(kept_, false);
      for (const size_t peer : {1U, 2U}) hosts_[peer].advance(kept_ | only(static_cast<HostId>(peer)), false);
      std::erase_if(under_way_, [&](const Message& message) {
        const HostSet ends = only(message.from) | only(message.to);
        if ((ends & one) != 0 && (ends & other) != 0) return false;
        hosts_[index_of(message.to)].hear(message.from, message.step);
        return true;
      });
    }
    return false;
  }

  struct Message {
    HostId from, to;
    RollCallStep step;
  };
  HostSet kept_ = 0b111;
  std::vector<Message> under_way_;
  std::vector<RollCall> hosts_;
};

TEST_F(ThreeCalled, AnEarlierAnswerDoesNotStandForAStalledHost) {
  for (int call = 0; call < 3; ++call) {
    EXPECT_FALSE(is_answered(0b100, 0b011));
    EXPECT_TRUE(is_answered());
  }
}

TEST_F(ThreeCalled, ItWaitsForALinkBetweenTwoOthers) {
  EXPECT_FALSE(is_answered(0b100, 0b010));
  EXPECT_TRUE(is_answered());
}

TEST_F(ThreeCalled, ALostHostIsNotWaitedFor) {
  EXPECT_FALSE(is_answered(0b100, 0b011));
  kept_ = 0b011;
  EXPECT_TRUE(is_answered(0b100, 0b011));
}

}  // namespace
}  // namespace skein
