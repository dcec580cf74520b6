#include "tools/sweep/named_files.hh"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cctype>
#include <set>
#include <sstream>
#include <vector>

#include "base/text.hh"
#include "tools/sweep/braces.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

using namespace std::string_view_literals;

constexpr size_t kLongestName = 4096;
constexpr std::string_view kWordEnds = " \t\n'\";&|<>()=,`";

// Each word, and each stretch between quotes. A file's name is likely to be one of those.
std::set<std::string> words_of(std::string_view script) {
  std::set<std::string> names;
  for (const std::string_view ends : {kWordEnds, "'\n"sv, "\"\n"sv}) {
    for (size_t begin = 0, end = 0;
         (begin = script.find_first_not_of(ends, end)) != std::string_view::npos;) {
      end = std::min(script.find_first_of(ends, begin), script.size());
      if (end - begin < kLongestName) names.emplace(script.substr(begin, end - begin));
    }
  }
  return names;
}

// The words that have a backslash, as the shell reads them outside quotes.
std::set<std::string> escaped_words_of(std::string_view script) {
  std::set<std::string> words;
  for (size_t at = 0; at < script.size(); ++at) {
    std::string word;
    bool is_escaped = false;
    for (; at < script.size() && kWordEnds.find(script[at]) == std::string_view::npos; ++at) {
      if (script[at] == '\\' && at + 1 < script.size()) is_escaped = ++at > 0;
      word += script[at];
    }
    if (is_escaped && word.size() < kLongestName) words.insert(word);
  }
  return words;
}

// What may be a name within a word: -d @body.json, a.jar:b.jar, OPEN:in!!CREATE:out, [a.mp4] and -frules.
std::set<std::string> parts_of(const std::set<std::string>& words) {
  constexpr std::string_view kJoints = "@:![]{}";
  std::set<std::string> parts;
  for (const std::string& word : words) {
    if (word.size() > 2 && word[0] == '-' && word[1] != '-') parts.insert(word.substr(2));
    for (size_t begin = 0, end = 0; (begin = word.find_first_not_of(kJoints, end)) != std::string::npos;) {
      end = word.find_first_of(kJoints, begin);
      parts.insert(word.substr(begin, end - begin));
    }
  }
  return parts;
}

// Takes a variable's name, which may be empty, from the front of `rest`.
std::string take_name(std::string_view& rest) {
  const auto is_in_name = [](unsigned char letter) { return std::isalnum(letter) != 0 || letter == '_'; };
  std::string name{rest.begin(), std::ranges::find_if_not(rest, is_in_name)};
  rest.remove_prefix(name.size());
  return name;
}

// Those that have braces, whole.
std::set<std::string> braced_words_of(std::string_view script) {
  constexpr std::string_view kEnds = " \t\n;&|<>()`";
  std::set<std::string> words;
  for (size_t begin = 0, end = 0; (begin = script.find_first_not_of(kEnds, end)) != std::string_view::npos;) {
    end = std::min(script.find_first_of(kEnds, begin), script.size());
    const std::string_view word = script.substr(begin, end - begin);
    if (word.size() < kLongestName && word.find('{') != std::string_view::npos) words.emplace(word);
  }
  return words;
}

bool has_range(std::string_view word) {
  const size_t dots = word.find("..", word.find('{'));
  return dots != std::string_view::npos && std::isalnum(static_cast<unsigned char>(word[dots - 1])) != 0;
}

// A script as its shell would see it, with what is known of the variables: those of the environment, and
// those that it sets to plain words. `turn` picks one word for each of its for loops. Unless it is
// `with_ranges`, a word such as {1..100} gives a loop only its first choice.
class Expansion {
 public:
  static constexpr size_t kMostTurns = 256;

  Expansion(std::string_view script, size_t turn, bool with_ranges) : with_ranges_(with_ranges), turn_(turn) {
    for (std::string_view rest = script; !rest.empty();) {
      const std::string name = take_name(rest);
      text_ += name;
      if (!name.empty() && rest.starts_with('=')) {
        rest.remove_prefix(1);
        const std::string value = take_word(rest);
        text_ += "=" + (set_[name] = value.size() < kLongestValue ? value : "");
      } else if (name == "for") {
        enter_loop(rest);
      } else if (name.empty()) {
        text_ += take_letter(rest);
      }
    }
  }

  const std::string& text() const { return text_; }
  size_t turns() const { return turns_; }
  bool sets(const std::string& name) const { return set_.contains(name); }

  std::string value_of(const std::string& name) const {
    if (const auto set = set_.find(name); set != set_.end()) return set->second;
    const char* const inherited = std::getenv(name.c_str());
    return inherited == nullptr ? "" : inherited;
  }

 private:
  static constexpr size_t kLongestValue = 4 * kLongestName;

  void enter_loop(std::string_view rest) {
    rest = trimmed(rest.substr(0, rest.find_first_of(";\n")));
    const std::string name = take_name(rest);
    if (name.empty() || !(rest = trimmed(rest)).starts_with("in ")) return;
    std::vector<std::string> values;
    for (rest.remove_prefix(2); rest.starts_with(' ') || rest.starts_with('\t');) {
      rest = trimmed(rest);
      const bool is_split = rest.starts_with('$');
      const std::string word = take_word(rest);
      if (!is_split || word.find(' ') == std::string::npos) {
        std::vector<std::string> choices = expand_braces(word);
        if (!with_ranges_ && has_range(word)) choices.resize(1);
        std::ranges::move(choices, std::back_inserter(values));
        continue;
      }
      std::istringstream parts{word};
      for (std::string part; parts >> part;) values.push_back(part);
    }
    if (values.empty()) return;
    // Past the limit, it turns together with the earlier loops.
    const bool has_own_turns = turns_ * values.size() <= kMostTurns;
    set_[name] = values[(has_own_turns ? turn_ / turns_ : turn_) % values.size()];
    turns_ = has_own_turns ? turns_ * values.size() : std::clamp(values.size(), turns_, kMostTurns);
  }

  // Or what stands for several: $NAME, ${NAME}, ${NAME:-DEFAULT} and the ~ of ~/.
  std::string take_letter(std::string_view& rest) const {
    const char letter = rest.front();
    rest.remove_prefix(1);
    if (letter == '~' && rest.starts_with('/')) return value_of("HOME");
    if (letter != '$') return {letter};
    if (!rest.starts_with('{')) return value_of(take_name(rest));
    std::string_view inside = rest.substr(1, rest.find('}') - 1);
    rest.remove_prefix(std::min(inside.size() + 2, rest.size()));
    const std::string value = value_of(take_name(inside));
    return value.empty() && inside.starts_with(":-") ? std::string{inside.substr(2)} : value;
  }

  // Without its quotes.
  std::string take_word(std::string_view& rest) const {
    std::string word;
    for (char quote = 0; !rest.empty() && word.size() < kLongestValue;) {
      const char letter = rest.front();
      if (quote == 0 && std::string_view{" \t\n;&|<>()"}.find(letter) != std::string_view::npos) break;
      if (letter == quote || (quote == 0 && (letter == '\'' || letter == '"'))) {
        quote = quote == 0 ? letter : '\0';
        rest.remove_prefix(1);
      } else if (quote == '\'' || (letter == '\\' && rest.size() > 1)) {
        rest.remove_prefix(quote == '\'' ? 0 : 1);
        word += rest.front();
        rest.remove_prefix(1);
      } else {
        word += take_letter(rest);
      }
    }
    return word;
  }

  std::map<std::string, std::string> set_{{"PWD", "."}};
  std::string text_;
  bool with_ranges_;
  size_t turn_, turns_ = 1;
};

// The words after a redirection, or after an option or a command that is known to write its argument.
std::set<std::string> targets_of(std::string_view script) {
  std::set<std::string> targets;
  for (const std::string_view mark : {">", " -o ", " --output ", " --output=", " of=", "tee ", "tee -a "}) {
    for (size_t at = 0; (at = script.find(mark, at)) != std::string_view::npos;) {
      at += mark.size();
      const std::string_view rest = trimmed(script.substr(at, kLongestName));
      const bool is_quoted = rest.starts_with('"') || rest.starts_with('\'');
      const std::string_view ends = is_quoted ? rest.substr(0, 1) : " \t\n;&|<>()";
      const std::string_view word = rest.substr(is_quoted ? 1 : 0);
      const std::string target{word.substr(0, word.find_first_of(ends))};
      targets.insert(target);
      std::ranges::move(expand_braces(target), std::inserter(targets, targets.end()));
    }
  }
  return targets;
}

// Its own, and those that it changes to from any before.
std::set<fs::path> folders_of(std::string_view script) {
  constexpr size_t kMostFolders = 64;
  std::set<fs::path> folders{""};
  for (size_t at = 0;
       folders.size() <= kMostFolders && (at = script.find("cd ", at)) != std::string_view::npos;) {
    at += 3;
    const std::string_view argument = trimmed(script.substr(at, script.find_first_of(";&|\n", at) - at));
    std::set<std::string> words = words_of(argument);
    words.merge(escaped_words_of(argument));
    for (const fs::path& from : std::set{folders}) {
      for (const std::string& word : words) folders.insert(from / word);
    }
  }
  return folders;
}

void add_files(std::string_view script, const Expansion& expansion, const fs::path& folder,
               std::map<std::string, NamedFile>& files, std::set<fs::path>& braced) {
  // Quotes may stand inside a name, as in "$build"/send.
  std::string unquoted = expansion.text();
  std::erase_if(unquoted, [](char letter) { return letter == '"' || letter == '\''; });
  std::set<std::string> words = words_of(script);
  words.merge(words_of(expansion.text()));
  words.merge(words_of(unquoted));
  words.merge(escaped_words_of(unquoted));

  const std::set<fs::path> folders = folders_of(expansion.text());
  std::vector<fs::path> search;
  std::istringstream entries{expansion.value_of("PATH")};
  for (std::string entry; std::getline(entries, entry, ':');) search.emplace_back(entry);
  for (const std::string& part : parts_of(words)) {
    for (const fs::path& inner : folders)
      files[(inner / part).lexically_normal()].path = folder / inner / part;
  }
  for (const std::string& word : braced_words_of(unquoted)) {
    for (const fs::path& inner : folders) {
      if (!braced.insert(inner / word).second) continue;
      for (const std::string& name : words_of(fmt::to_string(fmt::join(expand_braces(word), " "))))
        files[(inner / name).lexically_normal()].path = folder / inner / name;
    }
  }
  for (const std::string& word : words) {
    for (const fs::path& inner : folders)
      files[(inner / word).lexically_normal()].path = folder / inner / word;
    if (word.find('/') != std::string::npos) continue;
    for (const fs::path& entry : search) {
      const fs::path program = entry / word;
      if (::access((folder / program).c_str(), X_OK) != 0) continue;
      // A sweep may vary its own PATH on purpose. The caller's must go on giving the same program.
      files[expansion.sets("PATH") ? program.lexically_normal().string() : word + " on PATH"].path =
          folder / program;
      break;
    }
  }
  for (const std::string& target : targets_of(expansion.text())) {
    for (const fs::path& inner : folders)
      files[(inner / target).lexically_normal()] = {folder / inner / target, true};
  }
}

}  // namespace

std::map<std::string, NamedFile> files_named_in(std::string_view script, const fs::path& folder) {
  std::map<std::string, NamedFile> files;
  std::string joined{script};
  for (size_t at = 0; (at = joined.find("\\\n", at)) != std::string::npos;) joined.erase(at, 2);
  // Turns have much in common, which is looked at once.
  std::set<std::string> texts;
  std::set<fs::path> braced;
  // A long range would use up the turns that the other loops need.
  for (const bool with_ranges : {false, true}) {
    for (size_t turn = 0, turns = 1; turn < turns; ++turn) {
      const Expansion expansion{joined, turn, with_ranges};
      turns = std::max(turns, expansion.turns());
      if (texts.insert(expansion.text()).second) add_files(script, expansion, folder, files, braced);
    }
  }
  return files;
}

}  // namespace skein
