#include "tools/sweep/failure_words.hh"

#include <algorithm>
#include <array>
#include <cctype>
#include <span>
#include <string>

#include "base/text.hh"
#include "tools/sweep/file_means.hh"

namespace skein {
namespace {

constexpr auto kFailures = std::to_array<std::string_view>(
    {"timeout", "timed out", "lost", "fail", "failed", "failure", "error", "exception", "unreachable",
     "refused", "no reply", "no answer", "no response", "no route", "reset by", "broken pipe", "could not",
     "cannot", "unable"});
// After one of those, they make a sentence of what might be a measure's name.
constexpr auto kCircumstances =
    std::to_array<std::string_view>({"after", "at", "for", "from", "on", "to", "while", "with", "within"});
constexpr auto kAllWell =
    std::to_array<std::string_view>({"off", "no", "none", "false", "null", "nil", "ok", "nan", "n a"});
constexpr auto kSuccesses = std::to_array<std::string_view>({"ok", "success", "succeeded", "successful"});
constexpr auto kEndings = std::to_array<std::string_view>({"done", "finished"});
// A number after one of these says which probe it was.
constexpr auto kSerials = std::to_array<std::string_view>({"seq", "id", "probe", "attempt", "try"});
// What a probe does, so that its failure is the probe's.
constexpr auto kSteps = std::to_array<std::string_view>(
    {"connect", "probe", "ping", "request", "reply", "response", "send", "recv", "read", "write"});
constexpr auto kLogLevels =
    std::to_array<std::string_view>({"info", "warn", "warning", "err", "critical", "fatal"});

// Its words in lower case, each between spaces. "TimeoutError" is two, and a number is "0".
std::string plain_words(std::string_view text) {
  std::string words = " ";
  unsigned char last = ' ';
  for (const unsigned char letter : text) {
    const bool goes_on = std::isalpha(letter) != 0 ? std::isupper(last) != 0 || (std::islower(last) != 0 &&
                                                                                 std::islower(letter) != 0)
                                                   : std::isdigit(letter) != 0 && std::isdigit(last) != 0;
    if (!goes_on && words.back() != ' ') words += ' ';
    if (std::isalpha(letter) != 0) words += static_cast<char>(std::tolower(letter));
    if (std::isdigit(letter) != 0 && !goes_on) words += '0';
    last = letter;
  }
  return words.back() == ' ' ? words : words + ' ';
}

bool is_one_of(std::string_view words, std::span<const std::string_view> phrases) {
  return std::ranges::count(phrases, trimmed(words)) > 0;
}

// Whether `words` have one of the phrases, and what follows it passes `test`.
template <typename Test>
bool has_phrase(std::string_view words, std::span<const std::string_view> phrases, const Test& test) {
  return std::ranges::any_of(phrases, [&](std::string_view phrase) {
    for (size_t at = 0; (at = words.find(phrase, at + 1)) != std::string_view::npos;) {
      const std::string_view rest = words.substr(at + phrase.size());
      if (words[at - 1] == ' ' && rest.starts_with(' ') && test(rest)) return true;
    }
    return false;
  });
}

bool has_phrase(std::string_view words, std::span<const std::string_view> phrases) {
  return has_phrase(words, phrases, [](std::string_view) { return true; });
}

bool ends_with_serial(std::string_view words) {
  return has_phrase(words, kSerials, [](std::string_view rest) { return rest == " "; });
}

// As the end of "9 sent, 0 lost" is.
std::string without_counts_of_none(std::string_view line) {
  std::string rest{line};
  for (size_t at = 0; (at = rest.find(", 0 ", at)) != std::string::npos;)
    rest.erase(at, rest.find(',', at + 1) - at);
  return rest;
}

// The first : or =, but for those within a time of day.
size_t first_sign(std::string_view line) {
  size_t at = line.find_first_of(":=");
  while (at > 0 && at < line.size() - 1 && is_digit(line[at - 1]) && is_digit(line[at + 1]))
    at = line.find_first_of(":=", at + 1);
  return at;
}

}  // namespace

bool is_failure(std::string_view whole_line) {
  const std::string line = without_counts_of_none(whole_line);
  if (line.empty() || line.starts_with('#')) return false;
  const size_t sign = first_sign(line);
  const std::string name = plain_words(line.substr(0, sign));
  if (sign == std::string_view::npos) return has_phrase(name, kFailures);
  const std::string value = plain_words(line.substr(sign + 1));
  const bool has_numbers = name.find('0') != std::string::npos || value.find('0') != std::string::npos;
  if (has_phrase(name, kFailures)) {
    // As in "lost=2 late=3".
    const bool is_count =
        value.starts_with(" 0 ") && is_one_of(name, kFailures) && !has_phrase(value, kFailures);
    return !is_count && !is_one_of(value, kAllWell);
  }
  if (!has_numbers && is_one_of(value, kFailures))
    return is_one_of(name, kSteps) || is_one_of(name, kLogLevels);
  if (ends_with_serial(name) && line.find_first_of(":=", sign + 1) == std::string::npos)
    return has_phrase(value, kFailures);
  // In "sent=9 lost=0" the word names a count.
  return has_phrase(value, kFailures, [](std::string_view rest) { return !rest.starts_with(" 0 "); });
}

bool is_numbered_failure(std::string_view before, std::string_view after) {
  const std::string_view lead = trimmed(before);
  if (lead.empty()) return plain_words(after) == " timeout ";
  if (lead.starts_with('#')) return false;
  const bool is_label = lead.ends_with(':');
  if (!is_label && is_one_of(plain_words(after), kFailures)) return true;
  // As in "error: code 7".
  const size_t sign = first_sign(lead);
  if (sign < lead.size() - 1 && has_phrase(plain_words(lead.substr(0, sign)), kFailures)) return true;
  // One word is a name, however it reads.
  const std::string_view name = trimmed(lead.substr(0, lead.find_last_not_of(":=") + 1));
  if (is_label || name.find_first_of(" \t") == std::string_view::npos) return false;
  const std::string words = plain_words(name);
  if (ends_with_serial(words)) return has_phrase(words, kFailures);
  if (lead.ends_with('=')) return false;
  return words.ends_with(" http error ") ||
         has_phrase(words, kFailures, [](std::string_view rest) { return has_phrase(rest, kCircumstances); });
}

bool says_all_is_well(std::string_view line) {
  const std::string words = plain_words(line);
  const auto is_last = [](std::string_view rest) { return rest == " "; };
  return !has_phrase(words, std::array<std::string_view, 1>{"not"}) &&
         (has_phrase(words, kEndings, is_last) || has_phrase(words, kSuccesses, is_last));
}

bool is_failed_field(std::string_view name, std::string_view value) {
  if (is_missing_value(value) || is_measurement(value)) return false;
  const std::string field = plain_words(name), words = plain_words(value);
  const std::string last_key = plain_words(name.substr(name.rfind('.') + 1));
  if (words == " false " || words == " no ") return is_one_of(last_key, kSuccesses);
  if (is_one_of(words, kAllWell) || words.starts_with(" no error")) return false;
  return has_phrase(field, kFailures) || last_key == " err " || is_failure(value);
}

}  // namespace skein
