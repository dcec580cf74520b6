#include "tools/sweep/app_lines.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <set>

#include "base/text.hh"
#include "tools/sweep/failure_words.hh"

namespace skein {
namespace {

constexpr std::string_view kGaps = " \t:=";

// Whether a word of it starts with a digit, as one of "took 40ms to" does, and none of "p99 delay".
bool has_numeral(std::string_view text) {
  for (size_t at = 0; at < text.size(); ++at) {
    if (is_digit(text[at]) && (at == 0 || std::isalnum(static_cast<unsigned char>(text[at - 1])) == 0))
      return true;
  }
  return false;
}

std::string_view name_before(std::string_view line, size_t at) {
  return line.substr(0, line.substr(0, at).find_last_not_of(kGaps) + 1);
}

struct NamedNumber {
  std::string_view name, text;
  std::optional<double> plain;  // If the unit is a word of its own, it may be any.
  std::string_view unit;
};

// Of a line such as "3", "stalls=3", "rtt 40ms" or "load time: 1.5 s": its first number, with at most a unit.
std::optional<NamedNumber> number_in_line(std::string_view line) {
  for (size_t begin = 0, end = 0; (begin = line.find_first_not_of(kGaps, end)) != std::string_view::npos;) {
    end = std::min(line.find_first_of(kGaps, begin), line.size());
    const std::string_view word = line.substr(begin, end - begin), unit = trimmed(line.substr(end));
    const std::string_view name = name_before(line, begin);
    if (const std::optional<double> plain = plain_number(word)) {
      if (unit.find_first_of(kGaps) != std::string_view::npos || plain_number(unit) ||
          (is_measurement(unit) && !unit.starts_with("1/")))
        return std::nullopt;
      return NamedNumber{name, word, plain, unit};
    }
    // As in "stalls=3,freezes=4".
    const size_t stop = word.find_first_of(",;");
    if (stop != std::string_view::npos && plain_number(word.substr(0, stop)) &&
        (stop + 1 == word.size() || !is_digit(word[stop + 1])))
      return std::nullopt;
    // A name may hold one, as in "1s average: 3", but not as its value.
    const bool is_value = unit.empty() || line.substr(name.size(), begin - name.size()).find_first_of(":=") !=
                                              std::string_view::npos;
    if (is_value && is_measurement(word))
      return unit.empty() ? std::optional{NamedNumber{name, word}} : std::nullopt;
  }
  return std::nullopt;
}

// The same, unless the number is part of a report of a failure.
std::optional<NamedNumber> measure_in_line(std::string_view line, bool& has_failed) {
  const std::optional<NamedNumber> number = number_in_line(line);
  has_failed =
      number ? is_numbered_failure({line.begin(), number->text.begin()}, number->unit) : is_failure(line);
  return has_failed ? std::nullopt : number;
}

// The longest of `names` with which the line begins, before `end`, where one of `gaps` follows.
std::optional<std::string_view> name_at_start(std::string_view line, size_t end, std::string_view gaps,
                                              const std::set<std::string_view>& names) {
  constexpr size_t kLongestName = 200;
  for (size_t at = std::min(end, kLongestName); at-- > 1;) {
    if (gaps.find(line[at]) != std::string_view::npos && names.contains(name_before(line, at)))
      return name_before(line, at);
  }
  return std::nullopt;
}

template <typename Take>
void for_each_line(std::string_view text, const Take& take) {
  while (!text.empty()) {
    if (const std::string_view line = trimmed(take_line(text)); !line.empty()) take(line);
  }
}

}  // namespace

// "rtt timed out" and "rtt: timeout after 1000 ms" are words for rtt, if other lines give that a number.
// A failure that names nothing may be any name's.
void read_app_lines(std::string_view text, FileMeans& means) {
  std::set<std::string_view> names;
  bool has_failed = false, has_series = false;
  for_each_line(text, [&](std::string_view line) {
    const std::optional<NamedNumber> number = measure_in_line(line, has_failed);
    if (number && names.size() <= kMostMeasuresInFile) has_series |= !names.insert(number->name).second;
  });
  std::string_view first_unread, first_remark;
  for_each_line(text, [&](std::string_view line) {
    const std::optional<NamedNumber> number = measure_in_line(line, has_failed);
    const std::optional<std::string_view> known = number
                                                      ? name_at_start(line, number->name.size(), ":=", names)
                                                      : name_at_start(line, line.size(), kGaps, names);
    if (known) {
      means.add_text(*known,
                     line.substr(std::min(line.find_first_not_of(kGaps, known->size()), line.size())));
    } else if (number && number->plain) {
      means.add(number->name, *number->plain, number->unit);
    } else if (number) {
      means.add_text(number->name, number->text);
    } else if (has_failed) {
      for (const std::string_view name : names) means.add_word(name, line);
    } else if (has_numeral(line)) {
      if (first_unread.empty()) first_unread = line;
    } else if (names.contains("") && !line.starts_with('#')) {
      means.add_text("", line);
    } else {
      const size_t sign = line.find_first_of(":=");
      const size_t start = (sign != std::string_view::npos ? sign : line.find_last_of(kGaps)) + 1;
      means.add_text(name_before(line, start), line.substr(start));
      const bool may_be_failure =
          !line.starts_with('#') && !says_all_is_well(line) && (has_series || sign == std::string_view::npos);
      if (may_be_failure && first_remark.empty()) first_remark = line;
    }
  });
  if (!first_unread.empty())
    means.note(fmt::format("lines such as {} are not a name, one number and a unit", excerpt(first_unread)));
  else if (!first_remark.empty() && !names.empty())
    means.note(
        fmt::format("lines such as {} have no number; its means are of the rest", excerpt(first_remark)));
}

}  // namespace skein
