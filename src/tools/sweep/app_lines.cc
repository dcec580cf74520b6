#include "tools/sweep/app_lines.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <map>
#include <set>

#include "base/text.hh"

namespace skein {
namespace {

constexpr std::string_view kGaps = " \t:=";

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
    // A name may hold one, as in "1s average: 3", but not as its value, nor as one of several.
    if (is_measurement(word) && is_measurement(unit.substr(0, unit.find_first_of(kGaps))))
      return std::nullopt;
    const bool is_value = unit.empty() || line.substr(name.size(), begin - name.size()).find_first_of(":=") !=
                                              std::string_view::npos;
    if (is_value && is_measurement(word))
      return unit.empty() ? std::optional{NamedNumber{name, word}} : std::nullopt;
  }
  return std::nullopt;
}

bool ends_in_number(std::string_view text) {
  return plain_number(text.substr(text.find_last_of(kGaps) + 1)).has_value();
}

using LineNames = std::set<std::string_view>;

// The longest of `names` with which the line begins, before `end`, where one of `gaps` follows.
std::optional<std::string_view> name_at_start(std::string_view line, size_t end, std::string_view gaps,
                                              const LineNames& names) {
  constexpr size_t kLongestName = 200;
  for (size_t at = std::min(end, kLongestName); at-- > 1;) {
    if (gaps.find(line[at]) != std::string_view::npos && names.contains(name_before(line, at)))
      return name_before(line, at);
  }
  return std::nullopt;
}

// A line that gives a name a value, which need not be a number.
struct Field : NamedNumber {
  void add_to(Series& series) const {
    if (plain) {
      series.add(*plain, unit);
    } else {
      series.add_text(text);
    }
  }
};

// "rtt timed out" and "rtt: timeout after 1000 ms" are fields of rtt, if that is among `names`. With any
// other name a field has a number, or one word after a colon or an equals sign.
std::optional<Field> field_in(std::string_view line, const LineNames& names) {
  const auto after = [&](std::string_view name) {
    return Field{{name, line.substr(std::min(line.find_first_not_of(kGaps, name.size()), line.size()))}};
  };
  const std::optional<NamedNumber> number = number_in_line(line);
  const std::optional<std::string_view> known = number ? name_at_start(line, number->name.size(), ":=", names)
                                                       : name_at_start(line, line.size(), kGaps, names);
  if (known) return after(*known);
  if (number) return Field{*number};
  const size_t sign = line.find_first_of(":=");
  if (sign == std::string_view::npos) return std::nullopt;
  if (line[sign] == ':' && sign + 1 < line.size() && is_digit(line[sign + 1]) &&
      ends_in_number(line.substr(0, sign)))
    return std::nullopt;  // As in "took 1:30".
  const Field field = after(name_before(line, sign));
  const bool is_word = field.text.find_first_of(" \t=") == std::string_view::npos;
  return is_word && !field.name.empty() ? std::optional{field} : std::nullopt;
}

template <typename Take>
void for_each_line(std::string_view text, const Take& take) {
  while (!text.empty()) {
    const std::string_view line = trimmed(take_line(text));
    if (!line.empty() && !line.starts_with('#')) take(line);
  }
}

// Among bare numbers, each stands for one that is missing: `echo $(probe)` writes it when the probe fails.
void add_blank_lines(std::string_view text, Series& series) {
  while (!text.empty()) {
    if (trimmed(take_line(text)).empty()) series.add_gap();
  }
}

// Those that have a number.
LineNames names_in(std::string_view text) {
  LineNames names;
  for_each_line(text, [&](std::string_view line) {
    if (names.size() > kMostMeasuresInFile) return;
    if (const std::optional<NamedNumber> number = number_in_line(line)) names.insert(number->name);
  });
  return names;
}

// A line that is no field may say that a sample is missing. So may one named as JSON's failures are, and
// a name that comes again with no number.
void survey_lines(std::string_view text, FileMeans& means) {
  const LineNames names = names_in(text);
  if (names.size() > kMostMeasuresInFile) {
    if (means.asked.empty()) means.refuse(too_many_names());
    return;
  }
  std::map<std::string_view, Series> by_name;
  std::string_view remark;
  size_t lines = 0;
  for_each_line(text, [&](std::string_view line) {
    ++lines;
    const std::optional<Field> field = field_in(line, names);
    const bool is_log = field && !names.contains(field->name) && by_name.contains(field->name);
    if (field && (names.contains(field->name) || by_name.size() < 2 * kMostMeasuresInFile))
      field->add_to(by_name[field->name]);
    const bool is_error =
        field && field->name == "error" && !names.contains("error") && is_set_field(field->text);
    if (remark.empty() && (!field || is_error || is_log)) remark = line;
  });
  if (by_name.contains("")) add_blank_lines(text, by_name[""]);
  for (const auto& [name, series] : by_name) {
    FileMeans::Found found{
        std::string{name}, series, {.form = NamedMeasure::Form::kLine, .name = std::string{name}}};
    if (series.gaps() > 0 || series.numbers() + series.words() < lines) found.entry.skip = {""};
    if (series.words() > 0) {
      found.doubt = fmt::format("it is {} in places", series.first_word());
    } else if (!remark.empty()) {
      found.doubt = fmt::format("the line {} may tell of a failure", excerpt(remark));
    } else if (name.empty() ? series.numbers() < lines || series.gaps() > 0
                            : series.numbers() + series.gaps() > 1) {
      found.doubt = "it is in lines that may not all be samples";
    }
    means.found.push_back(std::move(found));
  }
  if (names.empty() && means.asked.empty()) means.note("no line is a name, one number and at most a unit");
}

// Whether no word but `name` comes before its numeral, as in "rtt > 5000 ms".
bool may_be_sample(std::string_view line, std::string_view name) {
  const auto is_of_word = [](unsigned char letter) { return std::isalpha(letter) != 0 || letter == '_'; };
  const size_t at = line.find(name);
  if (at == std::string_view::npos || std::ranges::any_of(line.substr(0, at), is_of_word)) return false;
  line.remove_prefix(at + name.size());
  const size_t digit = line.find_first_of("0123456789");
  return digit != std::string_view::npos && (digit > 0 || name.empty()) &&
         std::ranges::none_of(line.substr(0, digit), is_of_word);
}

// Every line is a row of each measure, but for the lines of the others.
void read_asked_lines(std::string_view text, FileMeans& means) {
  LineNames names;
  for (FileMeans::Asked& asked : means.asked) {
    if (asked.entry->form != NamedMeasure::Form::kLine) continue;
    names.insert(asked.name = asked.entry->name);
    if (asked.name.empty()) add_blank_lines(text, asked.series);
  }
  for_each_line(text, [&](std::string_view line) {
    const auto is_in_line = [&](const std::string& part) {
      return !part.empty() && line.find(part) != std::string_view::npos;
    };
    const std::optional<Field> field = field_in(line, names);
    for (FileMeans::Asked& asked : means.asked) {
      if (std::ranges::any_of(asked.entry->skip, is_in_line)) continue;
      if (field && field->name == asked.name) {
        field->add_to(asked.series);
      } else if (!field || !names.contains(field->name)) {
        if (may_be_sample(line, asked.name)) {
          asked.series.add_word(line);
        } else {
          asked.series.add_gap();
        }
      }
    }
  });
}

}  // namespace

void read_app_lines(std::string_view text, FileMeans& means) {
  if (!means.asked.empty()) read_asked_lines(text, means);
  survey_lines(text, means);
}

}  // namespace skein
