#include "tools/sweep/json_values.hh"

#include <nlohmann/json.hpp>
#include <sstream>
#include <vector>

namespace skein {
namespace {

std::string as_strict_json(std::string_view text) {
  std::string strict;
  size_t copied = 0;
  bool is_in_string = false;
  for (size_t at = 0; at < text.size(); ++at) {
    if (text[at] == '\\') {
      ++at;
    } else if (text[at] == '"' || text[at] == '\n') {
      is_in_string = text[at] == '"' && !is_in_string;
    } else if (!is_in_string && (text[at] == 'N' || text[at] == 'I' || text[at] == '-')) {
      for (const auto& [word, instead] : {std::pair<std::string_view, std::string_view>{"NaN", "null"},
                                          {"Infinity", R"("inf")"},
                                          {"-Infinity", R"("-inf")"}}) {
        if (at < copied || !text.substr(at).starts_with(word)) continue;
        strict.append(text.substr(copied, at - copied)).append(instead);
        copied = at + word.size();
      }
    }
  }
  return strict.append(text.substr(copied));
}

// The library's own builder tells nothing of a value that turns out to be damaged, nor of a repeated key.
class ValueBuilder final : public nlohmann::json::json_sax_t {
 public:
  explicit ValueBuilder(const JsonListener& listener) : listener_(listener) {}

  bool null() override { return add(nullptr); }
  bool boolean(bool value) override { return add(value); }
  bool number_integer(number_integer_t value) override { return add(value); }
  bool number_unsigned(number_unsigned_t value) override { return add(value); }
  bool number_float(number_float_t value, const string_t& /*written*/) override { return add(value); }
  bool string(string_t& value) override { return add(value); }
  bool binary(binary_t& value) override { return add(value); }
  bool start_object(size_t /*size*/) override { return open(nlohmann::json::object(), ""); }
  bool start_array(size_t /*size*/) override { return open(nlohmann::json::array(), "0"); }
  bool end_object() override { return close(); }
  bool end_array() override { return close(); }
  bool key(string_t& name) override {
    path_.back() = name;
    return true;
  }
  bool parse_error(size_t /*at*/, const std::string& /*token*/,
                   const nlohmann::json::exception& /*why*/) override {
    listener_.on_damage("it is not JSON, or was cut short");
    return false;
  }

 private:
  bool open(nlohmann::json empty, const char* step) {
    constexpr size_t kDeepest = 64;
    if (open_.size() == kDeepest) {
      listener_.on_damage("it is nested too deeply");
      return false;
    }
    open_.push_back(std::move(empty));
    path_.emplace_back(step);
    return true;
  }

  bool close() {
    nlohmann::json whole = std::move(open_.back());
    open_.pop_back();
    path_.pop_back();
    return add(std::move(whole));
  }

  bool add(nlohmann::json value) {
    listener_.on_value(path_, value);
    if (open_.empty()) return true;
    nlohmann::json& outer = open_.back();
    std::string& step = path_.back();
    if (outer.is_array()) {
      outer.push_back(std::move(value));
      step = std::to_string(outer.size());
    } else {
      if (outer.contains(step)) value = "given twice";
      outer[step] = std::move(value);
      step.clear();
    }
    return true;
  }

  const JsonListener& listener_;
  std::vector<nlohmann::json> open_;
  std::vector<std::string> path_;
};

// A bracket, a comma or a colon; a text in either kind of quotes; or any other word. None passes a line's
// end.
std::string_view first_token(std::string_view text) {
  constexpr std::string_view kMarks = "{}[],:\n \t\r";
  if (text[0] != '"' && text[0] != '\'')
    return text.substr(0, std::max<size_t>(text.find_first_of(kMarks), 1));
  size_t end = 1;
  while (end < text.size() && text[end] != text[0] && text[end] != '\n') end += text[end] == '\\' ? 2 : 1;
  return text.substr(0, end < text.size() && text[end] == '\n' ? end : end + 1);
}

// Goes by brackets alone, until they close or another object has been added to what was cut short: one that
// starts a line or a text's end, or after which the outer value does not go on. Returns how much it took.
size_t read_damaged(std::string_view text, const JsonListener& listener) {
  if (text[0] != '{' && text[0] != '[') return 1;
  std::vector<std::string> path;
  std::vector<size_t> starts;
  std::string_view before, word;
  size_t taken = 0;
  do {
    const std::string_view token = first_token(text.substr(taken));
    taken += token.size();
    if (token.find_first_not_of("\n \t\r") == std::string_view::npos) continue;
    if (token.ends_with("{\"")) return taken - 2;
    if (before == "[" && token != "]") listener.on_value(std::span{path}.first(path.size() - 1), "[...]");
    if (token == "{") listener.on_value(path, "{...}");
    if (token == "{" || token == "[") {
      path.emplace_back();
      starts.push_back(taken - 1);
    } else if (token == "}" || token == "]") {
      const size_t next = text.find_first_not_of("\n \t\r", taken);
      const bool is_member = next != std::string_view::npos && text.substr(next, 1).find_first_of(",]}") == 0;
      if (path.size() > 1 && token == "}" && !is_member) return starts.back();
      path.pop_back();
      starts.pop_back();
    } else if (token == ":") {
      path.back() = word;
    } else if (token != ",") {
      word = token.substr(std::min(token.find_first_not_of("\"'"), token.size()));
      word = word.substr(0, word.find_last_not_of("\"'") + 1);
      if (before == ":") listener.on_value(path, word);
    }
    before = token;
  } while (!path.empty() && taken < text.size() && !text.substr(taken).starts_with("\n{"));
  return taken;
}

}  // namespace

void read_json_values(std::string_view text, const JsonListener& listener) {
  std::istringstream stream{as_strict_json(text)};
  const std::string_view strict = stream.view();
  const auto position = [&] {
    return static_cast<size_t>(stream.rdbuf()->pubseekoff(0, std::ios::cur, std::ios::in));
  };
  while (!(stream >> std::ws).eof()) {
    size_t next = position();
    ValueBuilder builder{listener};
    if (nlohmann::json::sax_parse(stream, &builder, nlohmann::json::input_format_t::json, false)) continue;
    next = strict.find('{', next + read_damaged(strict.substr(next), listener));
    if (next == std::string_view::npos) return;
    stream.clear();
    stream.seekg(static_cast<std::streamoff>(next));
  }
}

}  // namespace skein
