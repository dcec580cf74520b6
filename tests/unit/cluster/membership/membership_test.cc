#include "cluster/membership/membership.hh"

#include <gmock/gmock.h>

namespace skein {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr HostId kFirst{0}, kSecond{1}, kThird{2};
constexpr PeerCall kDirect{kFirst, kFirst};
constexpr Nanos kHeard = 1h, kPeersClock = 5h, kPeriod = 10ms;

// The last of some hosts, which has just heard from all the others. Times count from then.
class LastHost {
 public:
  explicit LastHost(size_t hosts, Nanos timeout = 2s)
      : membership(static_cast<HostId>(hosts - 1), hosts, {timeout}) {
    for (const HostId peer : hosts_in(first_hosts(hosts - 1))) hear(peer, 0s, 0s);
    tick(0s);
  }

  // The peer sent a heartbeat at `sent`, which echoed this host's of `echoed`.
  void hear(HostId peer, Nanos echoed, Nanos sent) {
    const Trip echo{kHeard + echoed, kPeersClock + echoed};
    membership.hear_heartbeat(
        peer,
        {.sent = kPeersClock + sent, .echo = echo, .in_touch = contains(bridges, peer) ? ~only(peer) : 0},
        kHeard + now);
  }
  Membership::Actions tick(Nanos later = kPeriod) {
    now += later;
    for (const HostId peer : hosts_in(in_touch)) hear(peer, now - later, now);
    Membership::Actions actions = membership.tick(kHeard + now);
    membership.keep(lease);
    for (const PeerCall call : actions.probes)
      if (contains(open_ways, call.way)) membership.hear_probe(call, kHeard + now);
    return actions;
  }
  Nanos time_of(const std::function<bool(const Membership::Actions&)>& happens) {
    while (now < 2min && !happens(tick())) {
    }
    return now;
  }
  Nanos time_of_cut() {
    return time_of([](const auto& actions) { return actions.silent != 0; });
  }
  Nanos time_of_renewal(HostId way) {
    const PeerCall call{kFirst, way};
    time_of([&](const auto& actions) { return actions.renewals == std::vector{call}; });
    membership.hear_renewal(call, kHeard + now);
    return now;
  }
  Tenure tenure(Nanos later = 0s) const { return lease.at(kHeard + now + later); }
  Tenure settled_tenure() {
    time_of([&](const auto&) { return tenure() != Tenure::kInDoubt; });
    return tenure();
  }

  Membership membership;
  Lease lease;
  Nanos now{};
  HostSet bridges = 0;  // Those that say that they are in touch with all the rest.
  HostSet in_touch = 0,
          open_ways = 0;  // Those whose heartbeats come, and those by which probes are answered.
};

TEST(Membership, ASilentPeerIsProbedThenSuspectedThenGivenUp) {
  LastHost host{2};
  const auto probes = [](const auto& actions) { return actions.probes == std::vector{kDirect}; };
  EXPECT_EQ(host.time_of(probes), 300ms);
  EXPECT_EQ(host.time_of(probes), 400ms);
  EXPECT_EQ(host.time_of([&](const auto&) { return host.membership.suspected(kHeard + host.now) != 0; }), 1s);
  EXPECT_EQ(host.time_of_cut(), 2300ms);
  EXPECT_EQ(host.membership.present(), 0);
}

TEST(Membership, APeerIsGivenUpJustAfterAnyTimeout) {
  for (const Nanos timeout : {200ms, 60'000ms})
    EXPECT_EQ(LastHost(2, timeout).time_of_cut(), timeout + 300ms);
}

TEST(Membership, ALeaseOutlastsAShortPauseButNotAPeersPatience) {
  for (const Nanos timeout : {200ms, 2000ms, 60'000ms}) {
    const LastHost host{2, timeout};
    EXPECT_EQ(host.tenure(25ms + timeout - 1ms), Tenure::kHeld);  // It began just before the next tick.
    // A peer counts from a round trip, which may have begun two heartbeats earlier.
    EXPECT_EQ(host.tenure(timeout + 300ms - 2 * kLongestHeartbeatPeriod - 35ms), Tenure::kInDoubt);
  }
}

TEST(Membership, ProbesKeepAPeerUntilItsConnectionHasBeenDeadForTenSeconds) {
  LastHost host{2};
  host.open_ways = only(kFirst);
  EXPECT_EQ(host.time_of([](const auto& actions) { return actions.blocked == only(kFirst); }), 10s);
}

TEST(Membership, APeerThatIsHeardButNoLongerHearsIsSilent) {
  LastHost host{2};
  const auto is_cut = [&](const auto& actions) {
    host.hear(kFirst, std::min<Nanos>(host.now, 1s), host.now);
    return actions.silent != 0;
  };
  EXPECT_EQ(host.time_of(is_cut), 3300ms);
}

TEST(Membership, AHostsOwnStallIsNotItsPeersSilence) {
  for (const Nanos stall : {500ms, 1900ms, 30'000ms}) {
    LastHost host{2};
    host.time_of([&](const auto&) { return host.now == 1s; });
    host.tick(stall);
    EXPECT_EQ(host.time_of_cut() - stall, 2280ms);  // A heartbeat's period of the gap is no stall.
  }
}

TEST(Membership, AnEchoThatWasReadAfterAStallCountsFromThen) {
  LastHost host{2};
  host.time_of([&](const auto&) { return host.now == 1900ms; });
  host.in_touch = only(kFirst);
  host.tick(1900ms);
  host.in_touch = 0;
  EXPECT_EQ(host.time_of_cut(), 3800ms + 2280ms);
}

TEST(Membership, GivesUpAPeerThoughItStallsAtEveryTick) {
  LastHost host{2};
  while (host.tick(500ms).silent == 0) ASSERT_LT(host.now, 1min);
}

TEST(Membership, AfterALongStallItsTenureIsInDoubtUntilEveryPeerHasAnswered) {
  LastHost host{3};
  host.in_touch = only(kFirst);
  host.tick(30s);
  for (int beat = 0; beat < 100; ++beat, host.tick()) {
    host.hear(kSecond, 0s, 10ms);
    ASSERT_EQ(host.tenure(), Tenure::kInDoubt);
  }
  host.in_touch |= only(kSecond);
  EXPECT_EQ(host.settled_tenure(), Tenure::kHeld);
  EXPECT_EQ(host.membership.present(), host.in_touch);
}

TEST(Membership, APeerThatWaitedOutItsStallHasGivenItUpForGood) {
  LastHost host{5};
  host.in_touch = first_hosts(4) & ~only(kFirst);
  host.tick(30s);
  host.membership.hear_heartbeat(kFirst, {.is_last_warning = true}, kHeard + host.now);
  host.membership.remove(only(kFirst));
  EXPECT_EQ(host.settled_tenure(), Tenure::kLost);
  host.lease.end();
  EXPECT_EQ(host.settled_tenure(), Tenure::kLost);
}

TEST(Membership, ItOutlastsPeersThatVanishedInItsStallOnlyWithAMajority) {
  for (const size_t hosts : {2, 3}) {
    LastHost host{hosts};
    host.in_touch = first_hosts(hosts - 1) & ~only(kFirst);
    host.tick(30s);
    EXPECT_EQ(host.settled_tenure(), hosts == 3 ? Tenure::kHeld : Tenure::kLost);
  }
}

TEST(Membership, AfterAnOutageTheDialerRenewsItsStreamsUntilThatSucceeds) {
  LastHost host{2};
  while (host.now < 1500ms) ASSERT_THAT(host.tick().renewals, IsEmpty());
  host.in_touch = only(kFirst);
  EXPECT_THAT(host.tick().renewals, ElementsAre(kDirect));
  EXPECT_THAT(host.tick(50ms).renewals, IsEmpty());
  EXPECT_THAT(host.tick(50ms).renewals, ElementsAre(kDirect));
  host.membership.hear_renewal(kDirect, kHeard + host.now);
  while (host.now < 5s) ASSERT_THAT(host.tick().renewals, IsEmpty());
}

TEST(Membership, ABrokenLinksStreamsGoByARelayThenByAnotherAndThenBack) {
  LastHost host{4};
  host.bridges = host.in_touch = only(kSecond) | only(kThird);
  host.open_ways = only(kThird);
  EXPECT_EQ(host.time_of_renewal(kThird), 510ms);

  host.open_ways = only(kSecond);
  EXPECT_LT(host.time_of_renewal(kSecond), 1100ms);

  host.in_touch |= only(kFirst);
  while (host.now < 30s) ASSERT_THAT(host.tick().renewals, IsEmpty());
  host.open_ways |= only(kFirst);
  EXPECT_LT(host.time_of_renewal(kFirst), 31'100ms);
  while (host.now < 40s) ASSERT_THAT(host.tick().probes, IsEmpty());
  EXPECT_EQ(host.membership.present(), first_hosts(3));
}

TEST(Membership, OfTwelveHostsOnlyOneThatReachesThePeerIsAskedToRelay) {
  constexpr HostId kBridge{9};
  LastHost host{12};
  host.in_touch = first_hosts(11) & ~only(kFirst);
  host.bridges = 0;
  while (host.now < 1s) ASSERT_THAT(host.tick().probes, testing::Each(kDirect));
  host.bridges = host.open_ways = only(kBridge);
  EXPECT_EQ(host.time_of_renewal(kBridge), 1110ms);
}

TEST(Membership, APeerThatWakesBetweenItsDeadlineAndTheNextTickIsLost) {
  LastHost host{2};
  host.time_of([&](const auto&) { return host.now == 2290ms; });
  host.in_touch = only(kFirst);
  EXPECT_EQ(host.tick(25ms).silent, only(kFirst));
}

TEST(Membership, WaitsForAPeerThatIsStillConnecting) {
  Membership membership{kFirst, 2, {}};
  for (Nanos now = 1h; now < 1h + 20s; now += kPeriod) ASSERT_THAT(membership.tick(now).probes, IsEmpty());
  EXPECT_EQ(membership.present(), only(kSecond));
}

}  // namespace
}  // namespace skein
