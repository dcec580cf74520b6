#include "model/scenario/subject_check.hh"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.hh"

namespace skein {

SubjectCheck::SubjectCheck(const Subjects& subjects, std::span<const ColumnSurvey> columns)
    : plural_(subjects.plural) {
  for (size_t place = 0; place < columns.size(); ++place) {
    const std::string key = heading_key(columns[place].heading);
    const auto is_among = [&](const Words& words) {
      return std::ranges::any_of(words, [&](std::string_view word) {
        return key.starts_with(word) &&
               std::ranges::count(Words{"", "id", "name", "no", "number"}, key.substr(word.size())) > 0;
      });
    };
    if (columns[place].values.size() > 1 && (is_among(subjects.fixed) || is_among(subjects.changing)))
      watched_.push_back({place, columns[place].heading, is_among(subjects.fixed)});
  }
}

void SubjectCheck::check(InputFile& file, const CsvReader& row) {
  constexpr size_t kMostKept = 100'000;  // A column that numbers the rows has as many values.
  for (Watched& column : watched_) {
    const std::string_view value = row.text_at(column.place);
    if (value.empty() || value == column.last) continue;
    if (!column.last.empty() && (column.is_fixed || column.earlier.contains(value))) {
      file.reject(
          Flaw::kSeveralSubjects,
          fmt::format("this holds several {}: {} goes from {} to {} on line {}; keep the rows of one, "
                      "or remove that column if they are one",
                      plural_, excerpt(column.heading), excerpt(column.last), excerpt(value), row.line()));
      watched_.clear();
      return;
    }
    column.last = value;
    if (column.earlier.size() < kMostKept) column.earlier.emplace(value);
  }
}

}  // namespace skein
