#include "tools/sweep/app_measures.hh"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/csv.hh"
#include "base/errors.hh"
#include "base/files.hh"
#include "base/text.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

// One file's numbers, by name and unit.
class FileMeans {
 public:
  explicit FileMeans(std::string file) : file_(std::move(file)) {}

  const std::string& file() const { return file_; }
  [[noreturn]] void refuse(std::string_view problem) const {
    throw InputError(fmt::format("{}: {}", file_, problem));
  }

  void add(std::string_view name, double value, std::string_view unit = {}) {
    Sum& sum = sums_[{std::string(name.empty() ? "value" : name), std::string(unit)}];
    sum.total += value;
    ++sum.count;
    if (sums_.size() > kMostMeasuresInFile) refuse(fmt::format("it has over {} names", kMostMeasuresInFile));
  }

  void give_to(AppMeasurements& found) const {
    for (const auto& [label, sum] : sums_) {
      const auto& [name, unit] = label;
      if (std::isfinite(sum.total)) {
        found.measurements[{file_, Measure::Kind::kApplication, name, unit}] = sum.total / sum.count;
      } else {
        found.unread.push_back(fmt::format("{}: {} is infinite, so it has no mean", file_, excerpt(name)));
      }
    }
  }

 private:
  struct Sum {
    double total = 0, count = 0;
  };

  std::string file_;
  std::map<std::pair<std::string, std::string>, Sum> sums_;
};

bool is_infinity(std::string_view text) {
  if (text.starts_with('+')) text.remove_prefix(1);
  double value = 0;
  return std::from_chars(text.begin(), text.end(), value).ptr == text.end() && std::isinf(value);
}

// The entries of a list share its name.
void add_json(const nlohmann::json& value, const std::string& name, int depth, FileMeans& means) {
  constexpr int kDeepest = 64;
  if (depth > kDeepest) means.refuse("it is nested too deeply");
  if (value.is_number()) means.add(name, value.get<double>());
  if (!value.is_structured()) return;
  for (const auto& [key, entry] : value.items())
    add_json(entry,
             value.is_array() ? name
             : name.empty()   ? key
                              : fmt::format("{}.{}", name, key),
             depth + 1, means);
}

// One value, or several in a row as in JSON Lines.
void read_json(std::string_view text, FileMeans& means) {
  std::istringstream stream{std::string(text)};
  try {
    for (nlohmann::json value; !(stream >> std::ws).eof() && stream >> value;) add_json(value, "", 0, means);
  } catch (const nlohmann::json::exception&) {
    means.refuse("it is not JSON, or was cut short");
  }
}

// The cells of a table's first row.
std::vector<std::string> header_of(std::string_view text, const std::string& file) {
  std::string_view line;
  while (!text.empty() && (line.empty() || line.starts_with('#'))) line = trimmed(take_line(text));
  const size_t fewest = line.find_first_of(",;\t|") == std::string_view::npos ? 1 : 2;
  std::vector<std::string> header;
  const auto keep = [&](std::span<const std::string> row) {
    header.assign(row.begin(), row.end());
    return row.size() >= fewest ? std::vector<size_t>{0} : std::vector<size_t>{};
  };
  const CsvReader tries_each_separator(line, file,
                                       std::array{CsvColumn{.headings = {"its columns"}, .find = keep}});
  return header;
}

std::vector<CsvColumn> every_column(const std::vector<std::string>& header) {
  std::vector<CsvColumn> columns;
  for (size_t place = 0; place < header.size(); ++place) {
    const auto find = [&header, place](std::span<const std::string> row) {
      return std::ranges::equal(row, header) ? std::vector{place} : std::vector<size_t>{};
    };
    columns.push_back({.headings = {header[place]}, .find = find});
  }
  return columns;
}

// Cells such as "" and "nan" are missing values. A column with other text is no measure.
void read_table(std::string_view text, FileMeans& means) {
  const std::vector<std::string> header = header_of(text, means.file());
  if (header.size() > kMostMeasuresInFile)
    means.refuse(fmt::format("it has over {} columns", kMostMeasuresInFile));
  const std::vector<CsvColumn> columns = every_column(header);
  if (std::ranges::all_of(header, [](const std::string& cell) { return parse_number(cell).has_value(); }))
    means.refuse("its first row does not name its columns");
  std::vector<std::vector<double>> numbers(columns.size());
  std::vector<bool> is_text(columns.size());
  for (CsvReader rows(text, means.file(), columns); rows.next();) {
    for (size_t column = 0; column < columns.size(); ++column) {
      if (is_text[column]) continue;
      if (is_infinity(rows.text(column))) numbers[column].push_back(HUGE_VAL);
      if (std::ranges::none_of(rows.text(column), is_digit)) continue;
      try {
        numbers[column].push_back(rows.number(column));
      } catch (const InputError&) {
        is_text[column] = true;
        numbers[column].clear();
      }
    }
  }
  for (size_t column = 0; column < columns.size(); ++column) {
    for (const double number : numbers[column]) means.add(header[column], number);
  }
}

// A line such as "3", "stalls=3" or "load time: 1.5 s": a name, its first number, and at most a unit.
void read_line(std::string_view line, FileMeans& means) {
  constexpr std::string_view kGaps = " \t:=";
  for (size_t begin = 0, end = 0; (begin = line.find_first_not_of(kGaps, end)) != std::string_view::npos;) {
    end = std::min(line.find_first_of(kGaps, begin), line.size());
    const std::string_view word = line.substr(begin, end - begin);
    const std::optional<double> number = is_infinity(word) ? HUGE_VAL : parse_number(word);
    if (!number) continue;
    const std::string_view before = line.substr(0, begin), unit = trimmed(line.substr(end));
    if (unit.find_first_of(kGaps) == std::string_view::npos && !parse_number(unit))
      means.add(before.substr(0, before.find_last_not_of(kGaps) + 1), *number, unit);
    return;
  }
}

void read_lines(std::string_view text, FileMeans& means) {
  while (!text.empty()) read_line(trimmed(take_line(text)), means);
}

void measure_file(const fs::path& file, const std::string& name, AppMeasurements& found) {
  static const std::map<std::string, void (*)(std::string_view, FileMeans&)> readers{
      {".json", read_json}, {".jsonl", read_json}, {".csv", read_table},
      {".tsv", read_table}, {".txt", read_lines},  {"", read_lines}};
  const auto reader = readers.find(file.extension());
  if (reader == readers.end() || fs::is_empty(file)) return;
  FileMeans means(name);
  if (fs::file_size(file) > kLargestMeasuredFile)
    means.refuse(fmt::format("it is over {} MiB", kLargestMeasuredFile >> 20));
  const std::string bytes = read_file(file);
  reader->second(plain_text(bytes, name), means);
  means.give_to(found);
}

}  // namespace

AppMeasurements measure_apps(const fs::path& result) {
  AppMeasurements found;
  const fs::path apps = result / "apps";
  std::error_code no_apps;
  for (fs::recursive_directory_iterator entry(apps, no_apps), end; entry != end; ++entry) {
    if (entry.depth() == 0 || !fs::is_regular_file(entry->symlink_status())) continue;
    try {
      measure_file(entry->path(), entry->path().lexically_relative(apps), found);
    } catch (const InputError& error) {
      found.unread.emplace_back(error.what());
    }
  }
  return found;
}

}  // namespace skein
