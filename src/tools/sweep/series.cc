#include "tools/sweep/series.hh"

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>
#include <cmath>
#include <vector>

#include "base/text.hh"
#include "tools/sweep/measure_units.hh"

namespace skein {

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

bool is_set_field(std::string_view text) {
  return !is_missing_value(text) && parse_number(text) != 0.0 && text != "false" && text != "False" &&
         text != "FALSE" && text != "[]";
}

bool is_measurement(std::string_view text) {
  const size_t end = text.find_last_of("0123456789") + 1;
  const std::string_view unit = trimmed(text.substr(end));
  return parse_number(text.substr(0, end)) && (unit.empty() || size_of_unit(unit));
}

void Series::add(double value, std::string_view unit) {
  constexpr size_t kMostUnits = 100;
  auto sum = by_unit_.find(unit);
  if (sum == by_unit_.end()) {
    if (by_unit_.size() == kMostUnits) return add_word(unit);
    sum = by_unit_.emplace(unit, 0).first;
  }
  sum->second += value;
  ++numbers_;
}

void Series::add_text(std::string_view text, const NumberReader& read) {
  text = trimmed(text);
  const size_t last_digit = text.find_last_of("0123456789");
  const size_t end =
      last_digit == std::string_view::npos || text.ends_with('.') ? text.size() : last_digit + 1;
  const std::string_view unit = trimmed(text.substr(end));
  // Letters that touch a number are a unit only if they are known, since "3fa" may be a hash.
  const bool is_unit = unit.empty() || by_unit_.contains(unit) || size_of_unit(unit) ||
                       (text[end] == ' ' && unit.find(' ') == unit.npos);
  if (const std::optional<double> number = is_unit ? read(text.substr(0, end)) : std::nullopt) {
    add(*number, unit);
  } else if (is_missing_value(text)) {
    add_gap();
  } else {
    add_word(text);
  }
}

void Series::add_word(std::string_view text) {
  if (++words_ == 1) first_word_ = excerpt(text);
}

std::optional<Series::Mean> Series::mean() const {
  CommonUnits units;
  for (const auto& [unit, sum] : by_unit_) units.add({.unit = unit});
  std::optional<Mean> mean;
  for (const auto& [unit, sum] : by_unit_) {
    const auto [common, factor] = units.of({.unit = unit});
    if (!mean) mean = {.unit = common.unit};
    if (mean->unit != common.unit) return std::nullopt;
    mean->value += sum * factor;
  }
  if (mean) mean->value /= static_cast<double>(numbers_);
  return mean;
}

std::string Series::units() const {
  std::vector<std::string> units;
  for (const auto& [unit, sum] : by_unit_) units.push_back(unit.empty() ? "none" : excerpt(unit));
  return first_few(units);
}

}  // namespace skein
