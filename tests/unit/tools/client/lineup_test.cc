#include "tools/client/lineup.hh"

#include <gmock/gmock.h>

namespace skein {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Hosts are named by one letter each.
struct ScriptedShowing {
  bool keeps_pace = true;
  std::string laggards;
  Laggard::Fault fault = Laggard::Fault::kNetwork;
  bool are_needed = false;
  int percent_behind = 0;
};

Lineup lineup_by(const std::map<std::string, ScriptedShowing>& script, const std::string& named = "",
                 bool all_work = false) {
  const auto rehearse = [&](const std::vector<HostSpec>& hosts) {
    std::string names;
    for (const HostSpec& host : hosts) names += host.name;
    const ScriptedShowing& given = script.at(names);
    Showing showing{.hosts = hosts, .pace = {.drift = given.keeps_pace ? 0 : 0.5}};
    for (const char name : names) showing.speeds.push_back(name);
    for (const char name : given.laggards)
      showing.laggards.push_back({static_cast<HostId>(names.find(name)), given.fault, 0.5, given.are_needed});
    showing.reports.assign(hosts.size(),
                           {.effort = {.span = Nanos{100}, .behind = Nanos{given.percent_behind}}});
    return showing;
  };
  return choose_lineup(
      {{.name = "a"}, {.name = "b"}, {.name = "c"}}, rehearse,
      [&](const HostSpec& host) { return host.name == named; }, all_work);
}

// For each host: F for the front, R for the front on a host that rests, or a dot.
std::string roles_with_lead(const std::vector<Pace::Host>& paces, const std::string& asked_for = "") {
  Showing showing{
      .reports = std::vector<Rehearsed>(paces.size(), {.effort = {.span = Nanos{1}}, .cores = {0, 1}}),
      .pace = {.hosts = paces, .drift = 0.5}};
  for (char name = 'a'; showing.hosts.size() < paces.size(); ++name)
    showing.hosts.push_back({.name = {name}});
  Scenario scenario;
  scenario.endpoints.emplace_back().host = asked_for;
  const Lineup lineup = choose_lineup_for_lead(showing, scenario);
  EXPECT_TRUE(lineup.hosts.size() == paces.size());
  std::string roles;
  for (const HostForm& form : lineup.forms) roles += form.rests ? 'R' : form.has_front ? 'F' : '.';
  return roles;
}

TEST(Lineup, GivesTheFrontTheQuietestHostAndSparesItIfThereAreEnough) {
  const Pace::Host stalling{.stalled = 0.2}, robbed{.stolen_cores = 0.3}, quiet{.stalled = 0.1};
  EXPECT_EQ(roles_with_lead({stalling, robbed, quiet}), "..F");
  EXPECT_EQ(roles_with_lead({stalling, quiet, robbed, stalling}), ".R..");
  EXPECT_EQ(roles_with_lead({stalling, quiet, robbed, stalling}, "d"), "...R");
}

TEST(Lineup, TakesOneRehearsalIfAllIsWell) {
  const Lineup lineup = lineup_by({{"abc", {}}});
  EXPECT_THAT(lineup.notes, IsEmpty());
  EXPECT_EQ(lineup.forms.at(1).speed, 'b');
}

TEST(Lineup, LeavesOutALaggardThatAWorseOneHid) {
  const Lineup lineup = lineup_by({{"abc", {false, "a"}}, {"bc", {false, "c"}}, {"b", {}}});
  EXPECT_THAT(lineup.left_out, ElementsAre("a", "c"));
}

TEST(Lineup, RestsALaggardThatIsNamed) {
  const Lineup lineup = lineup_by({{"abc", {false, "b"}}, {"ac", {}}}, "b");
  EXPECT_TRUE(lineup.forms.at(1).rests && lineup.forms.at(1).is_slow);
  EXPECT_EQ(lineup.forms.at(2).speed, 'c');
}

TEST(Lineup, OnlyNamesALaggardIfAllAreToWork) {
  const Lineup lineup = lineup_by({{"abc", {false, "b", Laggard::Fault::kStalls}}}, "", true);
  EXPECT_TRUE(!lineup.forms.at(1).rests && lineup.forms.at(1).is_slow);
  EXPECT_THAT(lineup.left_out, IsEmpty());
  EXPECT_EQ(lineup.notes.size(), 1);
}

TEST(Lineup, TriesWithoutAHostThatSeemsNeededBeforeItCallsTheRunLate) {
  const ScriptedShowing far{false, "b", Laggard::Fault::kNetwork, true};
  EXPECT_THAT(lineup_by({{"abc", far}, {"ac", {}}}).left_out, ElementsAre("b"));
  const Lineup slow = lineup_by({{"abc", far}, {"ac", {false}}});
  EXPECT_THAT(slow.notes, ElementsAre(HasSubstr("b is named or needed"), HasSubstr("will be `late`")));
}

TEST(Lineup, KeepsEndpointsOffAStallingHostThatIsNeeded) {
  const Lineup lineup = lineup_by({{"abc", {true, "c", Laggard::Fault::kStalls, true}}});
  EXPECT_TRUE(lineup.forms.at(2).is_slow && !lineup.forms.at(2).rests);
}

TEST(Lineup, KeepsALaggardIfTheRestAreLaterWithoutIt) {
  const ScriptedShowing all{true, "c", Laggard::Fault::kTheft, false, 20};
  EXPECT_THAT(lineup_by({{"abc", all}, {"ab", {.percent_behind = 50}}}).left_out, IsEmpty());
  EXPECT_THAT(lineup_by({{"abc", all}, {"ab", {.percent_behind = 2}}}).left_out, ElementsAre("c"));
}

TEST(Lineup, BlamesNoNetworkForTooMuchLoad) { EXPECT_THAT(lineup_by({{"abc", {false}}}).notes, IsEmpty()); }

}  // namespace
}  // namespace skein
