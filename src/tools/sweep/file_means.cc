#include "tools/sweep/file_means.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <cmath>

#include "base/errors.hh"
#include "base/text.hh"
#include "base/utf8.hh"
#include "model/scenario/section.hh"

namespace skein {
namespace {

std::string name_or_default(const std::string& name) { return name.empty() ? "value" : name; }

std::string file_as_named(const std::string& file) { return toml_string(file.substr(file.find('/') + 1)); }

std::string line_to_add(const std::string& file, const NamedMeasure& entry) {
  using enum NamedMeasure::Form;
  return fmt::format("measures = [{{ file = {}, {} = {}{} }}]", file_as_named(file),
                     entry.form == kColumn    ? "column"
                     : entry.form == kPointer ? "pointer"
                                              : "line",
                     toml_string(entry.name), skips(entry, "") ? R"(, skip = "")" : "");
}

// As "<1ms", "1,234" and "1m30s" have. JSON sets its numbers apart from its texts, so it needs no such look.
bool has_numeral_first(const Series& series) {
  const std::string& quoted = series.first_word();
  return std::ranges::any_of(quoted, is_digit) && std::isalpha(static_cast<unsigned char>(quoted[1])) == 0;
}

// A mean of the rest would flatter a run whose probes timed out.
std::string flaw_of(const Series& series, bool skips_gaps) {
  if (series.words() > 0) return fmt::format("is {} in places", series.first_word());
  if (series.numbers() == 0) return "has no number";
  if (series.gaps() > 0 && !skips_gaps)
    return R"(is missing from some rows, which skip = "" would leave out)";
  const std::optional<Series::Mean> mean = series.mean();
  if (!mean) return fmt::format("has units that cannot be converted ({})", series.units());
  if (!is_utf8(mean->unit)) return "has a unit that is not UTF-8";
  return std::isfinite(mean->value) ? "" : "is infinite";
}

// Or a note that says why there is none.
void give_mean(FileMeans& means, Measure measure, const Series& series, bool skips_gaps,
               AppMeasurements& all) {
  if (skips_gaps && series.numbers() + series.words() == 0) all.words[measure] = 0;
  if (const std::string flaw = flaw_of(series, skips_gaps); !flaw.empty()) {
    means.note(fmt::format("{} {}, so it has no mean", excerpt(measure.name), flaw));
    return;
  }
  if (series.gaps() > 0)
    means.note(fmt::format("{} is missing from some rows; its mean is of the rest", excerpt(measure.name)));
  const Series::Mean mean = series.mean().value_or(Series::Mean{});
  measure.unit = mean.unit;
  all.measurements[measure] = mean.value;
}

// Returns their names.
std::set<std::string> give_asked(FileMeans& means, AppMeasurements& all) {
  std::set<std::string> names;
  for (const FileMeans::Asked& asked : means.asked) {
    if (!asked.problem.empty()) means.notes.push_back(asked.problem);
    if (asked.entry->form == NamedMeasure::Form::kNone) continue;
    std::string name = name_or_default(asked.name);
    for (int twin = 2; !names.insert(name).second; ++twin)
      name = fmt::format("{} ({})", name_or_default(asked.name), twin);
    if (!asked.problem.empty()) continue;
    // To name what has a mean already takes nothing from it, unless other lines may stand for its samples.
    const bool may_lack_samples =
        asked.entry->form == NamedMeasure::Form::kLine &&
        std::ranges::any_of(means.found, [](const FileMeans::Found& found) {
          return found.series.numbers() + found.series.words() + found.series.gaps() > 1;
        });
    const auto sure = std::ranges::find_if(means.found, [&](const FileMeans::Found& found) {
      return found.doubt.empty() && found.entry.name == asked.entry->name && asked.entry->skip.empty() &&
             asked.series.words() == 0 && !may_lack_samples;
    });
    give_mean(means, {means.file, Measure::Kind::kNamed, name},
              sure == means.found.end() ? asked.series : sure->series, skips(*asked.entry, ""), all);
  }
  return names;
}

}  // namespace

std::string too_many_names() {
  return fmt::format("it has over {} names; `measures` can ask for some", kMostMeasuresInFile);
}

bool skips(const NamedMeasure& entry, std::string_view text) {
  return std::ranges::count(entry.skip, text) > 0;
}

void FileMeans::refuse(std::string_view problem) const {
  throw InputError(fmt::format("{}: {}", file, problem));
}

void FileMeans::note(std::string_view problem) { notes.push_back(fmt::format("{}: {}", file, problem)); }

void FileMeans::fail(std::string_view key, std::string_view text) {
  constexpr size_t kLongestQuote = 300;
  if (!failure.empty()) return;
  std::string quote = without_controls(text.substr(0, kLongestQuote));
  while (!is_utf8(quote)) quote.pop_back();
  failure = fmt::format("{} reports {}: \"{}{}\"", file, key, quote, quote.size() < text.size() ? "..." : "");
  if (std::ranges::none_of(asked, [](const Asked& each) { return each.entry->failure.has_value(); })) {
    failure += fmt::format(R"(; if that is no failure, add measures = [{{ file = {}, failure = "" }}])",
                           file_as_named(file));
  }
}

void FileMeans::give_to(AppMeasurements& all) {
  const std::set<std::string> named = give_asked(*this, all);
  for (const Found& each : found) {
    const Measure measure{file, Measure::Kind::kApplication, name_or_default(each.name)};
    if (named.contains(measure.name)) continue;
    if (!is_utf8(each.name)) {
      if (each.series.numbers() > 0) note("a name is not UTF-8, so it has no mean");
    } else if (each.series.numbers() == 0) {
      all.words[measure] = 0;
      if (each.entry.form != NamedMeasure::Form::kPointer && has_numeral_first(each.series)) {
        all.unsure.push_back(
            {file, measure.name,
             fmt::format("it is {}, which is no plain number with a known unit", each.series.first_word())});
      }
    } else if (each.doubt.empty()) {
      give_mean(*this, measure, each.series, false, all);
    } else {
      all.unsure.push_back({file, measure.name, each.doubt, line_to_add(file, each.entry)});
    }
  }
}

}  // namespace skein
