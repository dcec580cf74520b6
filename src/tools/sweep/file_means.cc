#include "tools/sweep/file_means.hh"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>
#include <cmath>

#include "base/errors.hh"
#include "base/text.hh"
#include "base/utf8.hh"
#include "tools/sweep/measure_units.hh"

namespace skein {
namespace {

std::string name_or_default(std::string_view name) { return std::string(name.empty() ? "value" : name); }

// As "<1ms", "1,234" and "1m30s" do. Labels, paths, addresses and dates do not.
bool seems_a_number(std::string_view word) {
  return std::ranges::any_of(word, is_digit) && std::isalpha(static_cast<unsigned char>(word.front())) == 0 &&
         word.front() != '/' && std::ranges::count(word, '.') < 3 && std::ranges::count(word, '-') < 2 &&
         word.find("::") == std::string_view::npos;
}

}  // namespace

std::optional<double> plain_number(std::string_view text) {
  if (const std::optional<double> number = parse_number(text)) return number;
  if (text.starts_with('+')) text.remove_prefix(1);
  double value = 0;
  const bool is_whole = std::from_chars(text.begin(), text.end(), value).ptr == text.end();
  return is_whole && std::isinf(value) ? std::optional{value} : std::nullopt;
}

bool is_missing_value(std::string_view text) {
  constexpr std::array<std::string_view, 9> kMissing{"",    "-",    "nan",  "-nan", "na",
                                                     "n/a", "#n/a", "null", "none"};
  return std::ranges::any_of(kMissing, [&](std::string_view missing) {
    return std::ranges::equal(text, missing, {}, [](unsigned char c) { return std::tolower(c); });
  });
}

bool is_measurement(std::string_view text) {
  const size_t end = text.find_last_of("0123456789") + 1;
  const std::string_view unit = trimmed(text.substr(end));
  return parse_number(text.substr(0, end)) && (unit.empty() || size_of_unit(unit));
}

void FileMeans::refuse(std::string_view problem) const {
  throw InputError(fmt::format("{}: {}", file_, problem));
}

void FileMeans::note(std::string_view problem) { notes_.push_back(fmt::format("{}: {}", file_, problem)); }

void FileMeans::add(std::string_view name, double value, std::string_view unit) {
  Sum& sum = sums_[name_or_default(name)][std::string(unit)];
  sum.total += value;
  if (++sum.count > 1) return;
  if (++sum_count_ > kMostMeasuresInFile) refuse(fmt::format("it has over {} names", kMostMeasuresInFile));
  if (!is_utf8(file_) || !is_utf8(name) || !is_utf8(unit)) refuse("a name or a unit is not UTF-8");
}

bool FileMeans::add_text(std::string_view name, std::string_view text, const NumberReader& read) {
  text = trimmed(text);
  const size_t last_digit = text.find_last_of("0123456789");
  const size_t end =
      last_digit == std::string_view::npos || text.ends_with('.') ? text.size() : last_digit + 1;
  const std::string_view unit = trimmed(text.substr(end));
  // Letters that touch a number are a unit only if they are known, since "3fa" may be a hash.
  const bool is_unit =
      unit.empty() || size_of_unit(unit) || (text[end] == ' ' && unit.find(' ') == unit.npos);
  if (const std::optional<double> number = is_unit ? read(text.substr(0, end)) : std::nullopt) {
    add(name, *number, unit);
    return true;
  }
  if (is_missing_value(text)) {
    ++others_[name_or_default(name)].missing;
  } else {
    add_word(name, text);
  }
  return false;
}

void FileMeans::add_word(std::string_view name, std::string_view text) {
  Others& others = others_[name_or_default(name)];
  if (++others.words == 1) others.first_word = excerpt(text);
  if (others.first_numeral.empty() && seems_a_number(text)) others.first_numeral = excerpt(text);
}

// A mean of the rest would flatter a run whose probes timed out.
void FileMeans::give_means(const std::string& name, const std::map<std::string, Sum>& by_unit,
                           AppMeasurements& found) {
  const Others& others = others_[name];
  if (others.words > 0)
    return note(fmt::format("{} is {} in places, so it has no mean", excerpt(name), others.first_word));
  if (others.missing > 0) note(fmt::format("{} has missing values; its mean is of the rest", excerpt(name)));
  CommonUnits units;
  for (const auto& [unit, sum] : by_unit) units.add({file_, Measure::Kind::kApplication, name, unit});
  std::map<Measure, Sum> merged;
  for (const auto& [unit, sum] : by_unit) {
    const auto [measure, factor] = units.of({file_, Measure::Kind::kApplication, name, unit});
    merged[measure].total += sum.total * factor;
    merged[measure].count += sum.count;
  }
  for (const auto& [measure, sum] : merged) {
    if (std::isfinite(sum.total)) {
      found.measurements[measure] = sum.total / sum.count;
    } else {
      note(fmt::format("{} is infinite, so it has no mean", excerpt(name)));
    }
  }
}

void FileMeans::give_to(AppMeasurements& found) {
  size_t without_number = 0;
  for (const auto& [name, others] : others_) {
    if (sums_.contains(name)) continue;
    if (++without_number > kMostMeasuresInFile) {
      note(fmt::format("over {} of its names have no number", kMostMeasuresInFile));
      break;
    }
    if (others.first_numeral.empty()) {
      found.words[{file_, Measure::Kind::kApplication, name, ""}] = 0;
    } else {
      note(fmt::format("{} is {}, which is no plain number with a unit that skein knows", excerpt(name),
                       others.first_numeral));
    }
  }
  for (const auto& [name, by_unit] : sums_) give_means(name, by_unit, found);
  found.unread.insert(found.unread.end(), notes_.begin(), notes_.end());
}

}  // namespace skein
