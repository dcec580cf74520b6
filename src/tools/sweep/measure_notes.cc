#include "tools/sweep/measure_notes.hh"

#include <fmt/format.h>

#include <unordered_map>
#include <unordered_set>

#include "base/text.hh"
#include "tools/sweep/measure_units.hh"

namespace skein {
namespace {

std::unordered_set<const Measure*> measures_of_apps(std::span<const RunFigures> figures) {
  std::unordered_set<const Measure*> measures;
  for (const RunFigures& run : figures) {
    for (const MeasuredValue& each : run.values) {
      if (each.measure->is_of_app()) measures.insert(each.measure);
    }
  }
  return measures;
}

}  // namespace

std::vector<RunFigures> in_common_units(std::vector<RunFigures> figures, MeasurePool& pool) {
  const std::unordered_set<const Measure*> measures = measures_of_apps(figures);
  CommonUnits units;
  for (const Measure* measure : measures) units.add(*measure);
  std::unordered_map<const Measure*, MeasuredValue> one_of;
  for (const Measure* measure : measures) {
    const auto [common, factor] = units.of(*measure);
    one_of[measure] = pool.share({{common, factor}}).front();
  }
  for (RunFigures& run : figures) {
    for (MeasuredValue& each : run.values) {
      if (const auto one = one_of.find(each.measure); one != one_of.end())
        each = {one->second.measure, each.value * one->second.value};
    }
  }
  return figures;
}

// Formats change as numbers grow, and rows go blank as probes fail, so the run that lacks one is often the
// worst.
std::vector<RunFigures> doubting_lacks(std::vector<RunFigures> figures, size_t arms, MeasurePool& pool) {
  for (size_t arm = 0; arm < arms; ++arm) {
    std::vector<RunFigures*> runs;
    std::unordered_map<const Measure*, size_t> runs_with;
    for (size_t at = arm; at < figures.size(); at += arms) {
      if (!figures[at].counts()) continue;
      runs.push_back(&figures[at]);
      for (const MeasuredValue& each : figures[at].values) ++runs_with[each.measure];
      for (const MeasuredValue& each : figures[at].words) {
        if (each.measure->kind == Measure::Kind::kNamed) ++runs_with[each.measure];
      }
    }
    std::map<std::pair<std::string_view, std::string_view>, size_t> in_any_unit;
    for (const auto& [measure, count] : runs_with) {
      if (measure->is_of_app()) in_any_unit[{measure->subject, measure->name}] += count;
    }
    std::vector<UnsureNumber> lacks;
    for (const auto& [label, count] : in_any_unit) {
      if (count < runs.size())
        lacks.push_back({std::string{label.first}, std::string{label.second}, "some runs of an arm lack it"});
    }
    for (const UnsureNumber* lack : pool.share_unsure(lacks)) runs.back()->unsure.push_back(lack);
  }
  return figures;
}

std::vector<RunFigures> without_unsure(std::vector<RunFigures> figures) {
  std::set<std::pair<std::string_view, std::string_view>> unsure;
  for (const RunFigures& run : figures) {
    if (!run.counts()) continue;
    for (const UnsureNumber* number : run.unsure) unsure.emplace(number->file, number->name);
  }
  for (RunFigures& run : figures) {
    std::erase_if(run.values, [&](const MeasuredValue& each) {
      return each.measure->is_of_app() && unsure.contains({each.measure->subject, each.measure->name});
    });
  }
  return figures;
}

std::vector<const UnsureNumber*> unsure_numbers(std::span<const RunFigures> figures) {
  std::map<std::pair<std::string_view, std::string_view>, const UnsureNumber*> by_name;
  for (const RunFigures& run : figures) {
    for (const UnsureNumber* number : run.unsure) {
      // The longer line is the one that skips gaps.
      const UnsureNumber*& kept = by_name[{number->file, number->name}];
      if (kept == nullptr || number->line.size() > kept->line.size()) kept = number;
    }
  }
  std::vector<const UnsureNumber*> numbers;
  numbers.reserve(by_name.size());
  for (const auto& [name, number] : by_name) numbers.push_back(number);
  return numbers;
}

std::vector<std::string> notes_on_measures(std::span<const RunFigures> figures) {
  std::map<std::pair<std::string_view, std::string_view>, std::set<std::string>> units;
  for (const Measure* measure : measures_of_apps(figures))
    units[{measure->subject, measure->name}].insert(measure->unit.empty() ? "none" : excerpt(measure->unit));
  std::vector<std::string> notes;
  for (const auto& [label, its_units] : units) {
    if (its_units.size() == 1) continue;
    notes.push_back(
        fmt::format("{}: {} has different units that cannot be converted ({}), so a mean for each",
                    label.first, excerpt(label.second), fmt::join(its_units, ", ")));
  }

  std::map<std::string, size_t> runs_with;
  std::set<std::string> other_files;
  for (const RunFigures& run : figures) {
    for (const std::string& note : run.unread) ++runs_with[note];
    for (const auto& [word, nothing] : run.words) {
      if (word->kind != Measure::Kind::kNamed && units.contains({word->subject, word->name}))
        ++runs_with[fmt::format("{}: {} has no number", word->subject, excerpt(word->name))];
    }
    other_files.insert(run.other_files.begin(), run.other_files.end());
  }
  if (!other_files.empty()) {
    constexpr size_t kMostNamed = 30;
    notes.push_back("Files of other kinds are not read: " +
                    first_few(std::vector(other_files.begin(), other_files.end()), kMostNamed));
  }
  for (const auto& [note, runs] : runs_with)
    notes.push_back(fmt::format("Not read in {} of the runs: {}", runs, note));
  return notes;
}

std::vector<std::string> notes_on_runs(std::span<const RunFigures> figures,
                                       const std::set<std::string>& known) {
  std::map<std::string_view, size_t> runs_with;
  for (const RunFigures& run : figures) {
    for (const std::string& warning : run.warnings) {
      if (!known.contains(warning)) ++runs_with[warning];
    }
  }
  std::vector<std::string> notes;
  notes.reserve(runs_with.size());
  for (const auto& [warning, runs] : runs_with)
    notes.push_back(fmt::format("In {} of the runs: {}", runs, warning));
  return notes;
}

}  // namespace skein
