#include "tools/sweep/app_json.hh"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <sstream>

#include "base/text.hh"
#include "tools/sweep/failure_words.hh"
#include "tools/sweep/statistic_words.hh"

namespace skein {
namespace {

// What a value holds, at any depth.
struct JsonContent {
  std::set<std::string> numbers;  // Their names.
  std::string failure;            // The first report of one.
  std::string statistic;          // The labels of a total or the like, outside any list.
  std::string remark;             // The first field with any other words, outside any list.
  std::string unexplained;        // The first such field of a row that lacks a number which others have.

  void take(JsonContent part) {
    numbers.merge(part.numbers);
    if (failure.empty()) failure = std::move(part.failure);
    if (!statistic.empty() && !part.statistic.empty()) statistic += ", ";
    statistic += part.statistic;
    if (remark.empty()) remark = std::move(part.remark);
    if (unexplained.empty()) unexplained = std::move(part.unexplained);
  }
};

// A list's entries, or a file's values. One that reports a failure is a word for each number that it lacks.
// One that is a total is a word for each number that it shares with other rows.
class JsonRows {
 public:
  void add(JsonContent row) {
    if (!row.failure.empty()) {
      ++failures_;
      for (const std::string& name : row.numbers) ++failures_with_[name];
    }
    for (const std::string& name : row.numbers) {
      const std::string& first = first_labels_.try_emplace(name, row.statistic).first->second;
      if (first != row.statistic)
        mixed_.try_emplace(name, first.size() < row.statistic.size() ? row.statistic : first);
    }
    if (row.statistic.empty()) {
      sampled_.insert(row.numbers.begin(), row.numbers.end());
      if (!row.remark.empty() && row.failure.empty() && row.numbers.size() < barest_.first)
        barest_ = {row.numbers.size(), row.remark};
    }
    row.statistic.clear();
    row.remark.clear();
    all_.take(std::move(row));
  }

  JsonContent end(FileMeans& means) {
    for (const std::string& name : all_.numbers) {
      if (failures_ > 0 && failures_with_[name] < failures_) means.add_word(name, all_.failure);
    }
    for (const auto& [name, label] : mixed_) means.add_word(name, label);
    if (all_.unexplained.empty() && barest_.first < sampled_.size()) all_.unexplained = barest_.second;
    return std::move(all_);
  }

 private:
  JsonContent all_;
  size_t failures_ = 0;
  std::map<std::string, size_t> failures_with_;
  std::map<std::string, std::string> first_labels_, mixed_;
  std::set<std::string> sampled_;  // The names in rows that are no totals.
  std::pair<size_t, std::string> barest_{SIZE_MAX,
                                         ""};  // The fewest numbers beside a remark, and that remark.
};

std::string with_key(const std::string& keys, const std::string& key) {
  return keys.empty() ? key : fmt::format("{}.{}", keys, key);
}

// "summary" is one. "all_acked" and "above_average" tell of a sample.
bool is_flag_of_total(std::string_view path) {
  constexpr std::array kKeys{"summary", "total", "aggregate", "is_summary", "is_total"};
  return std::ranges::count(kKeys, path.substr(path.rfind('.') + 1)) > 0;
}

// The entries of a list share its name. `path` has the keys from the nearest list down.
JsonContent add_json(const nlohmann::json& value, const std::string& name, const std::string& path, int depth,
                     StatisticLabels& labels, FileMeans& means) {
  constexpr int kDeepest = 64;
  if (depth > kDeepest) means.refuse("it is nested too deeply");
  JsonContent content;
  if (value.is_array()) {
    JsonRows rows;
    for (const nlohmann::json& entry : value) rows.add(add_json(entry, name, "", depth + 1, labels, means));
    content = rows.end(means);
  } else if (value.is_object()) {
    for (const auto& [key, entry] : value.items())
      content.take(add_json(entry, with_key(name, key), with_key(path, key), depth + 1, labels, means));
  } else if (value.is_number()) {
    means.add(name, value.get<double>());
    content.numbers.insert(name);
  } else if (const std::string text = value.is_string() ? value.get<std::string>() : value.dump();
             means.add_text(name, text)) {
    content.numbers.insert(name);
  } else if (is_failed_field(path, text)) {
    content.failure = path.empty() ? text : fmt::format("{}: {}", path, text);
  } else if (labels.has(text)) {
    content.statistic = text;
  } else if (text == "true" && is_flag_of_total(path)) {
    content.statistic = path;
  } else if (!is_missing_value(text)) {
    content.remark = path.empty() ? text : fmt::format("{}: {}", path, text);
  }
  return content;
}

}  // namespace

void read_app_json(std::string_view text, FileMeans& means) {
  std::istringstream stream{std::string(text)};
  JsonRows rows;
  StatisticLabels labels;
  try {
    for (nlohmann::json value; !(stream >> std::ws).eof() && stream >> value;)
      rows.add(add_json(value, "", "", 0, labels, means));
  } catch (const nlohmann::json::exception&) {
    means.refuse("it is not JSON, or was cut short");
  }
  if (const std::string field = rows.end(means).unexplained; !field.empty())
    means.note(
        fmt::format("rows such as that with {} lack numbers that others have; its means are of the rest",
                    excerpt(field)));
}

}  // namespace skein
