#include "model/placement/cut_choice.hh"

#include <algorithm>
#include <cmath>
#include <optional>

#include "model/placement/plane_groups.hh"
#include "model/topology/epoch.hh"

namespace skein {
namespace {

// A way to group the satellites, and the best cut of those groups that has been found.
struct Option {
  Nanos least{0};  // It cuts no shorter link.
  PlaneCutter cutter;
  std::vector<HostId> host_of;
  double waiting = 0, time = 0;  // In wall time for each second of the run.
};

class Judge {
 public:
  Judge(const PlaneSurvey& survey, Strain strain) : survey_(survey), strain_(strain) {}

  // Hosts gain a lookahead with each trip. One works while its frames travel, so the two times overlap. But a
  // short lookahead also needs more frames, and hides less of each host's unevenness.
  double time_for(double load, Nanos lookahead) const {
    const double waiting = waiting_for(lookahead);
    const double working = std::max(strain_.busy, kIdleBusy) * load * (1 + std::min(waiting, 1.0) / 2);
    return std::sqrt(working * working + waiting * waiting);
  }

  void set_cut(Option& option, std::vector<HostId> host_of) const {
    const Nanos lookahead = lookahead_of(survey_, host_of);
    option.waiting = waiting_for(lookahead);
    option.time = time_for(option.cutter.busiest(host_of), lookahead);
    option.host_of = std::move(host_of);
  }

  // Planes that are two trips apart are never cut across. Hot spots move along a plane much faster than from
  // one to the next, so planes keep hosts in better balance. And a lost host's rows can be a whole
  // hemisphere.
  std::vector<uint32_t> groups_for(Nanos least) const {
    return group_satellites(survey_, least, 2 * strain_.trip);
  }

 private:
  static constexpr double kIdleBusy = 0.02;

  double waiting_for(Nanos lookahead) const {
    return to_seconds(strain_.trip) / to_seconds(lookahead + strain_.slack);
  }

  const PlaneSurvey& survey_;
  Strain strain_;
};

// From the longest cuts down, until shorter ones could not win even with perfect balance.
std::vector<Option> sketch_options(const PlaneSurvey& survey, std::span<const double> speeds,
                                   const Judge& judge) {
  std::vector<Option> options;
  std::vector<uint32_t> last_groups;
  double best = INFINITY;
  for (Nanos least = kThroughGateway, before = least; before > Nanos{0} && judge.time_for(1, before) < best;
       before = std::exchange(least, least > kMinLinkDelay ? least * 9 / 10 : Nanos{0})) {
    std::vector<uint32_t> group_of = judge.groups_for(least);
    if (group_of == last_groups) continue;
    last_groups = group_of;
    Option& option = options.emplace_back(Option{least, {survey, std::move(group_of), speeds}});
    judge.set_cut(option, option.cutter.sketch());
    if (option.cutter.groups() >= speeds.size()) best = std::min(best, option.time);
  }
  return options;
}

}  // namespace

Nanos lookahead_of(const PlaneSurvey& survey, std::span<const HostId> host_of) {
  const auto cut = std::ranges::find_if(survey.neighbours, [&](const PlaneSurvey::Neighbours& link) {
    return host_of[link.a] != host_of[link.b];
  });
  return cut == survey.neighbours.end() ? kThroughGateway : std::min(cut->delay, kThroughGateway);
}

ChosenCut choose_cut(const PlaneSurvey& survey, std::span<const double> speeds, Strain strain) {
  constexpr size_t kMostRefined = 3;
  constexpr double kMostGainByRefining = 1.15;
  const Judge judge{survey, strain};
  std::vector<Option> options = sketch_options(survey, speeds, judge);
  const auto leaves_a_host_out = [&](const Option& option) { return option.cutter.groups() < speeds.size(); };
  const auto serves_all = [&](const Option& one) {
    return !leaves_a_host_out(one) && (strain.uses_every_host || one.waiting < 1);
  };
  if (std::ranges::any_of(options, serves_all)) std::erase_if(options, leaves_a_host_out);

  std::optional<Option> by_traffic;
  if (strain.slack > Nanos{0} && !survey.traffic.empty()) {
    by_traffic = {.cutter = {survey, speeds}};
    judge.set_cut(*by_traffic, by_traffic->cutter.cut());
  }
  const double time_by_traffic = by_traffic ? by_traffic->time : INFINITY;

  std::ranges::stable_sort(options, {}, &Option::time);
  const double worth_refining = kMostGainByRefining * std::min(options.front().time, time_by_traffic);
  for (Option& option : std::span{options}.first(std::min(options.size(), kMostRefined))) {
    if (option.time > worth_refining) break;
    Option refined = option;
    judge.set_cut(refined, option.cutter.cut());
    if (refined.time <= option.time) option = std::move(refined);
  }
  Option& best = *std::ranges::min_element(options, {}, &Option::time);
  if (by_traffic && time_by_traffic < best.time)
    return {std::move(by_traffic->host_of), std::move(by_traffic->cutter)};
  // A host that is short of time is worth a shorter cut.
  constexpr Nanos kLongEnoughToMove = std::chrono::milliseconds{3};
  return {std::move(best.host_of),
          {survey, judge.groups_for(std::min(best.least, kLongEnoughToMove)), speeds}};
}

}  // namespace skein
