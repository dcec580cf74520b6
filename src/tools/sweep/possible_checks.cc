#include "tools/sweep/possible_checks.hh"

#include <fmt/format.h>

#include "base/errors.hh"
#include "base/text.hh"
#include "model/scenario/demand_matrix.hh"
#include "model/scenario/suggest.hh"
#include "tools/sweep/checks.hh"
#include "tools/sweep/demand_measures.hh"
#include "tools/sweep/own_measures.hh"

namespace skein {
namespace {

using OwnMeasures = std::vector<own_measures::Named>;

[[noreturn]] void refuse_check(const MeasureCheck& check, std::string_view problem) {
  throw InputError(fmt::format("{}: checks: {}", check.where, problem));
}

template <typename Entry>
const Entry& require_named(const MeasureCheck& check, const std::vector<Entry>& entries,
                           std::string_view kind, std::string_view name) {
  std::vector<std::string_view> names;
  for (const Entry& entry : entries) {
    if (entry.name == name) return entry;
    names.emplace_back(entry.name);
  }
  refuse_check(check, fmt::format("there is no {} {}{}", kind, excerpt(name),
                                  names.empty() ? "" : "; " + suggest(name, names)));
}

bool is_of_users(const MeasureCheck& check, const Scenario& scenario) {
  for (size_t entry = 0; entry < scenario.traffic.size(); ++entry) {
    if (scenario.traffic[entry].users && check.subject == fmt::format("traffic.{}", entry)) return true;
  }
  return false;
}

bool is_of_several_demands(const MeasureCheck& check, const Scenario& scenario) {
  return std::ranges::any_of(scenario.traffic, [&](const Traffic& traffic) {
    return traffic.matrix && traffic.matrix->rows.size() > 1 &&
           check.subject == fmt::format("traffic.{}", traffic.listed_as);
  });
}

// None for an application's file, which may hold any.
OwnMeasures measures_of_subject(const MeasureCheck& check, const Scenario& scenario) {
  namespace own = own_measures;
  const std::string_view subject = check.subject;
  if (subject == kAllPairs) return {own::kOfAllPairs.begin(), own::kOfAllPairs.end()};
  if (subject == own::kWholeRun) return {own::kOfWholeRun.begin(), own::kOfWholeRun.end()};
  const std::set<std::string> demands = subjects_of_demands(scenario);
  if (check.measure == own::kDemandP99.name && is_of_several_demands(check, scenario)) {
    refuse_check(check,
                 fmt::format(R"(each demand of {0} has its own {1}, and the entry has none; name one, )"
                             R"(as in "{0}: FROM -> TO")",
                             subject, check.measure));
  }
  if (demands.contains(check.subject)) return {own::kOfDemand.begin(), own::kOfDemand.end()};
  if (subject.starts_with("traffic.") && subject.find(": ") != subject.npos && !demands.empty()) {
    refuse_check(
        check,
        fmt::format(
            "{} is not among the {} largest demands of a matrix, which are those that a sweep measures; {}",
            excerpt(subject), kMeasuredDemands,
            suggest(subject, std::vector<std::string_view>{demands.begin(), demands.end()})));
  }
  if (const size_t arrow = subject.find(kPairArrow); arrow != subject.npos) {
    for (const std::string_view end : {subject.substr(0, arrow), subject.substr(arrow + kPairArrow.size())})
      require_named(check, scenario.endpoints, "endpoint", end);
    return {own::kOfPair.begin(), own::kOfPair.end()};
  }
  OwnMeasures measures;
  if (const size_t slash = subject.find('/'); slash != subject.npos) {
    const std::string_view writer = subject.substr(0, slash);
    if (writer != kControllerName || scenario.control.command.empty())
      require_named(check, scenario.apps, "application", writer);
  } else if (is_of_users(check, scenario)) {
    for (const own::OfUsers& each : own::kOfUsers)
      measures.push_back({Measure::Kind::kWholeRun, each.name, each.unit});
  } else {
    refuse_check(
        check,
        fmt::format(R"({} is no subject; write "FROM -> TO", "APPLICATION/FILE", "all pairs", )"
                    R"("whole run", or "traffic.N" for an entry that has a model or rows in demands.csv)",
                    excerpt(subject)));
  }
  return measures;
}

}  // namespace

void refuse_impossible_checks(const Scenario& scenario) {
  for (const MeasureCheck& check : scenario.study.checks) {
    if (const OwnMeasures measures = measures_of_subject(check, scenario); !measures.empty()) {
      const std::string_view unit = require_named(check, measures, "measure", check.measure).unit;
      for (const std::optional<MeasureCheck::Limit>& limit : {check.min, check.max}) {
        if (!limit || limit_in(*limit, unit)) continue;
        refuse_check(check,
                     fmt::format("{} is no limit for {}; write {}", excerpt(limit_text(limit)), check.measure,
                                 unit.empty() ? "a bare number" : fmt::format(R"(one like "1 {}")", unit)));
      }
    }
    if (!check.min || !check.max) continue;
    if (const std::optional<double> least = limit_in(*check.min, check.max->unit); least > check.max->number)
      refuse_check(check, "min is over max; put the lesser in min");
  }
}

std::vector<std::string> warn_of_differences(const Study& first, const std::vector<const Study*>& later) {
  std::vector<std::string> warnings;
  for (const MeasureCheck& check : first.checks) {
    const auto has_it = [&](const Study* arm) { return is_among(check, arm->checks); };
    if (check.of == MeasureCheck::Of::kDifference && std::ranges::none_of(later, has_it))
      warnings.push_back(
          check.where +
          ": checks: this difference is not judged, since that takes a sweep with an earlier arm");
  }
  return warnings;
}

}  // namespace skein
