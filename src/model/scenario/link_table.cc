#include "model/scenario/link_table.hh"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <unordered_map>

#include "base/csv.hh"
#include "base/errors.hh"
#include "base/text.hh"
#include "model/orbit/screening.hh"
#include "model/scenario/link_settings.hh"
#include "model/scenario/quantity_column.hh"

namespace skein {
namespace {

enum LinkColumn : uint8_t { kEndA, kEndB, kLinkAt, kLinkUntil, kLinkRate, kLinkLoss, kLinkColumns };

const std::array<QuantityHeadings, kLinkColumns>& link_headings() {
  constexpr Range kPlanTimes{Dimension::kTime, "0 s", "365 d"};
  static const std::array<QuantityHeadings, kLinkColumns> all{
      {{{"a", "satellite_a", "sat_a", "satellite1", "sat1", "source", "src", "from"}},
       {{"b", "satellite_b", "sat_b", "satellite2", "sat2", "target", "destination", "dst", "to"}},
       {{"at", "start", "start_time", "time", "from"}, kPlanTimes},
       {{"until", "end", "end_time", "stop", "stop_time", "to"}, kPlanTimes},
       {{"rate", "bandwidth", "capacity"}, kLinkRates},
       {{"loss"}, {Dimension::kFraction, "0 %", "100 %"}}}};
  return all;
}

std::vector<size_t> places_of_end(size_t end, std::span<const std::string> headings) {
  return places_of({link_headings()[end].names}, headings);
}

// With "to (s)" and its like made blank: a satellite has no unit.
std::vector<std::string> without_times(std::span<const std::string> headings) {
  std::vector<std::string> rest{headings.begin(), headings.end()};
  for (std::string& heading : rest) {
    for (const LinkColumn column : {kLinkAt, kLinkUntil})
      if (link_headings()[column].match(heading).value_or(Heading{}).unit) heading.clear();
  }
  return rest;
}

std::vector<size_t> places_of_satellite(InputFile& file, size_t end, std::span<const std::string> headings) {
  if (std::vector<size_t> places = places_of_end(end, without_times(headings)); !places.empty())
    return places;
  std::vector<size_t> times = places_of_end(end, headings);
  if (!times.empty()) {
    file.reject(Flaw::kTimeForSatellite,
                fmt::format("{} is a time, and no other column names that satellite; head the two a and b",
                            excerpt(headings[times.front()])));
  }
  return times;
}

// With no unit, `from` and `to` are times if other columns name the satellites.
std::vector<size_t> places_of_quantity(InputFile& file, size_t column,
                                       std::span<const std::string> headings) {
  std::vector<size_t> places = link_headings()[column].places_in(headings);
  for (const LinkColumn end : {kEndA, kEndB}) {
    for (const size_t taken : places_of_satellite(file, end, headings)) std::erase(places, taken);
  }
  return places;
}

std::vector<CsvColumn> link_columns(InputFile& file, bool has_header) {
  std::vector<CsvColumn> columns;
  for (size_t column = 0; column < kLinkColumns; ++column) {
    const bool is_end = column <= kEndB;
    CsvColumn& added = columns.emplace_back(
        CsvColumn{.headings = link_headings()[column].names, .required = is_end, .may_be_large = !is_end});
    if (is_end && !has_header) added.position = column;
    added.find = [&file, column, is_end](std::span<const std::string> headings) {
      return (is_end ? places_of_satellite : places_of_quantity)(file, column, headings);
    };
  }
  return columns;
}

// Empty if the file has only comments and blank lines.
std::string_view first_word(const InputFile& file) {
  for (std::string_view rest = plain_text(file.bytes, file.name); !rest.empty();) {
    std::string_view line = trimmed(take_line(rest));
    if (line.empty() || line.starts_with('#')) continue;
    if (line.size() > 1 && line.starts_with('"')) line.remove_prefix(1);
    return line.substr(0, line.find_first_of(" \t,;|\"", 1));
  }
  return {};
}

class LinkTableReader {
 public:
  LinkTableReader(InputFile& file, std::span<const std::string> numbered, bool has_header)
      : file_(file),
        numbered_(numbered),
        has_header_(has_header),
        rows_(file, link_columns(file, has_header)) {}

  LinkTable read() {
    constexpr size_t kMostRows = 4'000'000;
    while (rows_.next()) {
      if (table_.rows.size() == kMostRows)
        rows_.fail(fmt::format("a table holds {} links at most", kMostRows));
      table_.rows.push_back(read_row());
    }
    if (const std::vector<std::string> unused = rows_.unread_headings(); !unused.empty())
      file_.warn(fmt::format("these columns are not used: {}", listed_excerpts(unused)));
    return std::move(table_);
  }

 private:
  QuantityColumn column(LinkColumn which) { return {file_, rows_, which, link_headings()[which]}; }

  LinkTable::Row read_row() {
    if (!has_header_ && !rows_.text_at(2).empty())
      rows_.fail(
          "this has more than two satellites; start the file with a header like a,b,at,until,rate,loss");
    LinkTable::Row row{satellite(kEndA), satellite(kEndB), rows_.line()};
    if (row.a == row.b) rows_.fail(fmt::format("this links {} to itself", excerpt(table_.names[row.a])));
    if (const auto at = at_.value()) row.at = run_time(std::llround(*at));
    if (const auto until = until_.value()) row.until = run_time(std::llround(*until));
    if (row.until <= row.at) rows_.fail("this link ends no later than it starts");
    row.rate_bps = rate_.value().value_or(0);
    row.loss = loss_.value().value_or(0);
    return row;
  }

  uint32_t satellite(size_t column) {
    std::string name{rows_.text(column)};
    if (name.empty()) rows_.fail("a link needs two satellites");
    if (std::ranges::all_of(name, is_digit)) {
      uint64_t number = UINT64_MAX;
      std::from_chars(name.data(), name.data() + name.size(), number);
      if (number >= numbered_.size())
        rows_.fail(fmt::format("there is no satellite number {}; they count from 0", excerpt(name)));
      name = numbered_[number];
    }
    const auto [entry, is_new] = place_of_.try_emplace(name, static_cast<uint32_t>(table_.names.size()));
    if (is_new) table_.names.push_back(std::move(name));
    return entry->second;
  }

  InputFile& file_;
  std::span<const std::string> numbered_;
  bool has_header_;
  CsvReader rows_;
  const QuantityColumn at_ = column(kLinkAt), until_ = column(kLinkUntil), rate_ = column(kLinkRate),
                       loss_ = column(kLinkLoss);
  LinkTable table_{file_.name};
  std::unordered_map<std::string, uint32_t> place_of_;
};

}  // namespace

std::vector<std::string> numbered_satellites(std::span<const ShellSpec> shells, OrbitTime first_seen) {
  std::vector<std::string> names;
  for (const ShellSpec& shell : shells) {
    if (shell.planes == 0) std::ranges::move(screen(shell, first_seen).names, std::back_inserter(names));
    for (uint32_t number = 0; number < shell.planes * shell.per_plane; ++number)
      names.push_back(
          fmt::format("{}/{}/{}", shell.name, number / shell.per_plane, number % shell.per_plane));
  }
  return names;
}

LinkTable parse_link_table(InputFile& file, std::span<const std::string> numbered) {
  const std::string_view word = first_word(file);
  if (word.empty()) {
    file.warn("it is empty, so it gives no links");
    return {file.name};
  }
  const bool names_a_satellite =
      std::ranges::all_of(word, is_digit) || (word.find('/') != std::string::npos && is_digit(word.back()));
  return LinkTableReader{file, numbered, !names_a_satellite}.read();
}

}  // namespace skein
