#include "cluster/membership/membership.hh"

#include <gtest/gtest.h>

#include "cluster/membership/lease.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

constexpr HostId kPeer{1};
constexpr Nanos kHeard = 1h;

class TwoMembers : public testing::Test {
 protected:
  TwoMembers() { membership_.hear_heartbeat(kPeer, {}, kHeard); }

  Membership membership_{HostId{0}, 2, 2s};
};

TEST_F(TwoMembers, ASilentPeerIsProbedThenSuspectedThenGivenUp) {
  EXPECT_EQ(membership_.tick(kHeard + 299ms).probe, 0);
  EXPECT_EQ(membership_.tick(kHeard + 300ms).probe, only(kPeer));
  EXPECT_EQ(membership_.tick(kHeard + 399ms).probe, 0);
  EXPECT_EQ(membership_.tick(kHeard + 400ms).probe, only(kPeer));
  EXPECT_EQ(membership_.suspected(kHeard + 999ms), 0);
  EXPECT_EQ(membership_.suspected(kHeard + 1s), only(kPeer));
  EXPECT_EQ(membership_.tick(kHeard + 2299ms).silent, 0);
  EXPECT_EQ(membership_.tick(kHeard + 2300ms).silent, only(kPeer));
  EXPECT_EQ(membership_.present(), 0);
}

TEST_F(TwoMembers, ALeaseOutlastsAShortPauseButNotAPeersPatience) {
  Lease lease;
  lease.renew(kHeard, membership_.lease_length());
  EXPECT_FALSE(lease.has_expired(kHeard + 25ms + 1999ms));  // The pause began just before the next tick.
  // A peer counts from a round trip, which may have begun two heartbeats earlier.
  const Nanos given_up = kHeard + 2300ms - 2 * kLongestHeartbeatPeriod - 35ms;
  EXPECT_TRUE(lease.has_expired(given_up));
}

TEST_F(TwoMembers, ProbesKeepAPeerUntilItsConnectionHasBeenDeadForTenSeconds) {
  for (Nanos now = kHeard; now < kHeard + 10s; now += 100ms) {
    membership_.hear_probe(kPeer, now);
    membership_.tick(now);
    ASSERT_EQ(membership_.present(), only(kPeer));
  }
  EXPECT_EQ(membership_.tick(kHeard + 10s).stalled, only(kPeer));
}

TEST_F(TwoMembers, APeerThatIsHeardButNoLongerHearsIsSilent) {
  membership_.hear_heartbeat(kPeer, {.echo = Trip{.sent = kHeard + 1s}}, kHeard + 3s);
  EXPECT_EQ(membership_.tick(kHeard + 3299ms).silent, 0);
  EXPECT_EQ(membership_.tick(kHeard + 3300ms).silent, only(kPeer));
}

class AStalledMember : public TwoMembers {
 protected:
  static constexpr Nanos kPeersClock = 5h, kPeriod = 20ms;

  AStalledMember() { membership_.tick(kHeard); }

  // At that time after kHeard, the peer sent a heartbeat that echoed this host's of `echoed`.
  void hear(Nanos echoed, Nanos sent, Nanos now) {
    const Trip echo{kHeard + echoed, kPeersClock + echoed};
    membership_.hear_heartbeat(kPeer, {.sent = kPeersClock + sent, .echo = echo}, kHeard + now);
  }
  Nanos cut_when_ticking_from(Nanos now, Nanos period = kPeriod) {
    while (now < 1min && membership_.tick(kHeard + now).silent == 0) now += period;
    return now;
  }
};

TEST_F(AStalledMember, CountsSilenceFromTheLastThatItsPeerSentInTheStall) {
  hear(0s, 1400ms, 1500ms);
  EXPECT_EQ(cut_when_ticking_from(1500ms), 1400ms + 2100ms);
}

TEST_F(AStalledMember, IsNotMisledByAnEchoThatItsPeerReadLate) {
  hear(-20ms, 0s, 0s);
  const Trip echo{kHeard, kPeersClock + 900ms};
  membership_.hear_heartbeat(kPeer, {.sent = kPeersClock + 1400ms, .echo = echo}, kHeard + 1500ms);
  EXPECT_EQ(cut_when_ticking_from(1500ms), 1400ms + 2100ms);
}

TEST_F(AStalledMember, GivesUpAPeerThatDiedAsTheStallBeganNoLater) {
  EXPECT_EQ(cut_when_ticking_from(1900ms), 2300ms);
}

TEST_F(AStalledMember, ExcusesNoPeerThatHadStoppedHearingItBefore) {
  hear(-500ms, 1400ms, 1500ms);
  EXPECT_EQ(cut_when_ticking_from(1500ms), 2300ms);
}

TEST_F(AStalledMember, ExcusesAPeerThatNoLongerHearsItOnlyForTheStall) {
  membership_.tick(kHeard + 1s);
  for (Nanos now = 1s; now < 3100ms; now += kPeriod) {
    hear(0s, now, now);
    ASSERT_EQ(membership_.tick(kHeard + now).silent, 0);
  }
  EXPECT_EQ(cut_when_ticking_from(3100ms), 3100ms);
}

TEST_F(AStalledMember, ReadsOnceMoreBeforeItGivesUpAPeer) {
  for (Nanos now = 0s; now <= 1s; now += kPeriod) membership_.tick(kHeard + now);
  EXPECT_EQ(membership_.tick(kHeard + 2500ms).silent, 0);
  hear(1s, 2400ms, 2510ms);
  EXPECT_EQ(cut_when_ticking_from(2520ms), 2400ms + 2100ms);
}

TEST_F(AStalledMember, GivesUpAPeerThoughItStallsAtEveryTick) {
  EXPECT_EQ(cut_when_ticking_from(500ms, 500ms), 3s);
}

TEST(Membership, AfterAnOutageTheDialerRenewsItsStreamsUntilThatSucceeds) {
  constexpr HostId kFirst{0};
  Membership membership{kPeer, 2, 2s};
  membership.hear_heartbeat(kFirst, {}, kHeard);
  EXPECT_EQ(membership.tick(kHeard + 1500ms).renew, 0);
  membership.hear_heartbeat(kFirst, {.echo = Trip{.sent = kHeard + 1600ms}}, kHeard + 1600ms);
  EXPECT_EQ(membership.tick(kHeard + 1600ms).renew, only(kFirst));
  EXPECT_EQ(membership.tick(kHeard + 1650ms).renew, 0);
  EXPECT_EQ(membership.tick(kHeard + 1700ms).renew, only(kFirst));
  membership.hear_renewal(kFirst, kHeard + 1750ms);
  EXPECT_EQ(membership.tick(kHeard + 1800ms).renew, 0);
}

TEST(Membership, WaitsForAPeerThatIsStillConnecting) {
  Membership membership{HostId{0}, 2, 2s};
  const Membership::Actions actions = membership.tick(1h);
  EXPECT_EQ(actions.silent | actions.stalled | actions.probe, 0);
}

}  // namespace
}  // namespace skein
