#include "tools/sweep/app_json.hh"

#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <sstream>

#include "tools/sweep/failure_words.hh"
#include "tools/sweep/statistic_words.hh"

namespace skein {
namespace {

// What a value holds, at any depth.
struct JsonContent {
  std::set<std::string> numbers;  // Their names.
  std::string failure;            // The first report of one.
  std::string statistic;          // The first label of a total or the like, outside any list.

  void take(JsonContent part) {
    numbers.merge(part.numbers);
    if (failure.empty()) failure = std::move(part.failure);
    if (statistic.empty()) statistic = std::move(part.statistic);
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
      if (first != row.statistic) mixed_.try_emplace(name, first.empty() ? row.statistic : first);
    }
    row.statistic.clear();
    all_.take(std::move(row));
  }

  JsonContent end(FileMeans& means) {
    for (const std::string& name : all_.numbers) {
      if (failures_ > 0 && failures_with_[name] < failures_) means.add_word(name, all_.failure);
    }
    for (const auto& [name, label] : mixed_) means.add_word(name, label);
    return std::move(all_);
  }

 private:
  JsonContent all_;
  size_t failures_ = 0;
  std::map<std::string, size_t> failures_with_;
  std::map<std::string, std::string> first_labels_, mixed_;
};

std::string with_key(const std::string& keys, const std::string& key) {
  return keys.empty() ? key : fmt::format("{}.{}", keys, key);
}

// The entries of a list share its name. `path` has the keys from the nearest list down.
JsonContent add_json(const nlohmann::json& value, const std::string& name, const std::string& path, int depth,
                     FileMeans& means) {
  constexpr int kDeepest = 64;
  if (depth > kDeepest) means.refuse("it is nested too deeply");
  JsonContent content;
  if (value.is_array()) {
    JsonRows rows;
    for (const nlohmann::json& entry : value) rows.add(add_json(entry, name, "", depth + 1, means));
    content = rows.end(means);
  } else if (value.is_object()) {
    for (const auto& [key, entry] : value.items())
      content.take(add_json(entry, with_key(name, key), with_key(path, key), depth + 1, means));
  } else if (value.is_number()) {
    means.add(name, value.get<double>());
    content.numbers.insert(name);
  } else if (const std::string text = value.is_string() ? value.get<std::string>() : value.dump();
             means.add_text(name, text)) {
    content.numbers.insert(name);
  } else if (is_failed_field(path, text)) {
    content.failure = path.empty() ? text : fmt::format("{}: {}", path, text);
  } else if (is_statistic(text)) {
    content.statistic = text;
  }
  return content;
}

}  // namespace

void read_app_json(std::string_view text, FileMeans& means) {
  std::istringstream stream{std::string(text)};
  JsonRows rows;
  try {
    for (nlohmann::json value; !(stream >> std::ws).eof() && stream >> value;)
      rows.add(add_json(value, "", "", 0, means));
  } catch (const nlohmann::json::exception&) {
    means.refuse("it is not JSON, or was cut short");
  }
  rows.end(means);
}

}  // namespace skein
