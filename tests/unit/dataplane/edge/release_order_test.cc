#include <gtest/gtest.h>

#include <random>
#include <set>

#include "dataplane/access/timer_tree.hh"
#include "dataplane/edge/release_queue.hh"

namespace skein {
namespace {

TEST(TimerTree, AgreesWithAScanOfEveryPlace) {
  for (const size_t places : {1U, 2U, 5U, 400U}) {
    std::mt19937 random{1};
    TimerTree agenda{places};
    std::vector<RunTime> times(places, kNever);
    for (int step = 0; step < 3000; ++step) {
      const size_t place = random() % places;
      times[place] = random() % 3 == 0 ? kNever : RunTime{Nanos{random() % 100}};
      agenda.set(place, times[place]);
      ASSERT_EQ(agenda.first().time, *std::min_element(times.begin(), times.end()));
      ASSERT_EQ(agenda.first().time, times[agenda.first().place]);
    }
  }
  EXPECT_EQ(TimerTree{0}.first().time, kNever);
}

TEST(ReleaseQueue, GivesPacketsInOrderOfTimeAndNoneEarly) {
  std::mt19937 random{1};
  RealPool pool{1000};
  ReleaseQueue queue;
  std::multiset<RunTime> held;
  for (RunTime now{}; now < RunTime{Nanos{5000}}; now += Nanos{1}) {
    RealHandle packet = pool.take();
    // Two links, one with a long queue.
    packet->time = now + Nanos{random() % 2 == 0 ? 1 + random() % 5 : 300};
    held.insert(packet->time);
    queue.push(std::move(packet), Nanos{0});
    ASSERT_EQ(queue.next_release(), *held.begin());
    for (std::deque<RealHandle>& ready = queue.ready(now, 99); !ready.empty(); ready.pop_front()) {
      ASSERT_EQ(ready.front()->time, now);
      held.erase(held.begin());
    }
    ASSERT_GT(*held.begin(), now);
  }
  EXPECT_EQ(queue.ready(kNever, SIZE_MAX).size(), held.size());
}

}  // namespace
}  // namespace skein
