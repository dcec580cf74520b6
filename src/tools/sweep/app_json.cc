#include "tools/sweep/app_json.hh"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/text.hh"
#include "tools/sweep/json_pointer.hh"
#include "tools/sweep/json_values.hh"

namespace skein {
namespace {

void add_value(const nlohmann::json* value, Series& series) {
  if (value == nullptr || value->is_null()) {
    series.add_gap();
  } else if (value->is_number()) {
    series.add(value->get<double>());
  } else if (value->is_string()) {
    series.add_text(value->get_ref<const std::string&>());
  } else {
    series.add_word(value->is_boolean() ? value->dump() : value->is_array() ? "[...]" : "{...}");
  }
}

// All that a file has at one pointer, with * for the entries of lists.
struct JsonPlace {
  size_t visits = 0, lists = 0;
  Series series;  // Of what is neither a list nor an object.
  std::map<std::string, JsonPlace> members;
  std::unique_ptr<JsonPlace> entries;

  // Whether each visit found numbers under the same keys, and nothing else.
  bool is_row_of_numbers() const {
    if (members.empty()) return series.numbers() == visits;
    return std::ranges::all_of(members, [&](const auto& member) {
      return member.second.visits == visits && member.second.is_row_of_numbers();
    });
  }
};

// Gathers a file's values by their places, and tells which have a mean that needs no guess.
class JsonSurvey {
 public:
  explicit JsonSurvey(FileMeans& means) : means_(means) {}

  void add(const nlohmann::json& value) { add(value, top_); }

  void end() {
    const JsonPlace& rows = top_.visits == 1 && top_.entries ? *top_.entries : top_;
    is_table_ = !rows.members.empty() && rows.is_row_of_numbers();
    list(top_, "", top_.visits > 1, false);
    const auto has_number = [](const FileMeans::Found& found) { return found.series.numbers() > 0; };
    if (places_ > kMostPlaces ||
        std::cmp_greater(std::ranges::count_if(means_.found, has_number), kMostMeasuresInFile)) {
      means_.found.clear();
      if (means_.asked.empty()) means_.refuse(too_many_names());
    }
    // As /a.b and /a/b would.
    std::map<std::string, size_t> uses;
    for (const FileMeans::Found& found : means_.found) uses[found.name] += has_number(found) ? 1 : 0;
    for (FileMeans::Found& found : means_.found) {
      if (uses[found.name] > 1 && found.doubt.empty()) found.name = found.entry.name;
    }
  }

 private:
  static constexpr size_t kMostPlaces = 20 * kMostMeasuresInFile;

  void add(const nlohmann::json& value, JsonPlace& place) {
    if (place.visits++ == 0) ++places_;
    if (value.is_array()) {
      if (place.lists++ == 0) place.entries = std::make_unique<JsonPlace>();
      for (const nlohmann::json& entry : value) add(entry, *place.entries);
    } else if (value.is_object()) {
      for (const auto& [key, entry] : value.get_ref<const nlohmann::json::object_t&>())
        add(entry, places_ > kMostPlaces ? overflow_ : place.members[key]);
    } else {
      add_value(&value, place.series);
    }
  }

  void list(const JsonPlace& place, const std::string& pointer, bool is_in_rows, bool has_gaps) {
    const Series& series = place.series;
    if (series.numbers() + series.words() + series.gaps() > 0) {
      FileMeans::Found found{
          RowPointer{pointer}.name(), series, {.form = NamedMeasure::Form::kPointer, .name = pointer}};
      const bool is_missing_in_places = has_gaps || series.gaps() > 0;
      if (is_missing_in_places) found.entry.skip = {""};
      if (is_in_rows && !is_table_) {
        found.doubt = series.words() > 0     ? fmt::format("it is {} in places", series.first_word())
                      : is_missing_in_places ? "some rows lack it, as those of failures would"
                                             : "it is in rows that may not all be samples";
      }
      means_.found.push_back(std::move(found));
    }
    for (const auto& [key, member] : place.members)
      list(member, pointer + RowPointer::step_to(key), is_in_rows, has_gaps || member.visits < place.visits);
    if (place.entries) {
      list(*place.entries, pointer + "/*", is_in_rows || place.entries->visits > 1,
           has_gaps || place.lists < place.visits);
    }
  }

  FileMeans& means_;
  JsonPlace top_, overflow_;
  size_t places_ = 0;
  bool is_table_ = false;
};

}  // namespace

void read_app_json(std::string_view text, FileMeans& means) {
  std::vector<RowPointer> pointers;
  for (FileMeans::Asked& asked : means.asked) asked.name = pointers.emplace_back(asked.entry->name).name();
  JsonSurvey survey{means};
  const auto refuse = [&](std::string_view problem) { means.refuse(problem); };
  size_t values = 0;
  if (std::ranges::any_of(means.asked,
                          [](const FileMeans::Asked& asked) { return !asked.entry->skip.empty(); }))
    read_json_values(text,
                     {[&](JsonPath path, const nlohmann::json&) { values += path.empty() ? 1 : 0; }, refuse});
  std::filesystem::path name = means.file;
  if (name.extension() == ".gz") name = name.stem();
  const bool is_lines = values > 1 || name.extension() == ".jsonl" || name.extension() == ".ndjson";
  const auto add = [&](JsonPath path, const nlohmann::json& value) {
    if (!path.empty()) return;
    survey.add(value);
    for (size_t at = 0; at < pointers.size(); ++at) {
      FileMeans::Asked& asked = means.asked[at];
      pointers[at].follow(value, is_lines, asked.entry->skip,
                          [&](const nlohmann::json* found) { add_value(found, asked.series); });
    }
  };
  read_json_values(text, {add, refuse});
  survey.end();
}

}  // namespace skein
