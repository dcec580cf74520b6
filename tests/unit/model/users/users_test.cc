#include "model/users/users.hh"

#include <gtest/gtest.h>

#include "model/scenario/load.hh"

namespace skein {
namespace {

TEST(Users, WhatOneAcknowledgementReleasesLeavesBackToBack) {
  const Network network{scenario_from_toml(R"(
    shells = [{ altitude = "550 km", inclination = 0, planes = 1, per_plane = 30 }]
    gateways = [{ name = "g", lat = 0, lon = 0 }]
    terminals = [{ name = "homes", count = 1, lat = 0, lon = 0 }]
    traffic = [{ from = "gateway", to = "homes", model = "bulk" }]
  )")};
  const Demand demand{network};
  ConnectionEnds ends{demand.connections()};
  Users users{network, demand, ends};
  Epoch epoch;
  epoch.slot = std::make_shared<Slot>();
  users.start_sender(0, RunTime{});
  users.start_receiver(0);
  users.wake(0, epoch);
  users.take_data(0, users.newborn[0].identity.word, time_at(120), epoch);
  users.take_acknowledgement(0, users.newborn[1].identity.word, time_at(140), epoch);
  ASSERT_EQ(users.newborn.size(), 12U);
  EXPECT_LT(users.newborn[11].identity.born - users.newborn[2].identity.born, std::chrono::microseconds{1});
}

}  // namespace
}  // namespace skein
