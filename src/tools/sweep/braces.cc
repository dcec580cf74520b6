#include "tools/sweep/braces.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <optional>

namespace skein {
namespace {

constexpr size_t kMostChoices = 1024;

std::vector<std::string_view> parted_by(std::string_view text, std::string_view separator) {
  std::vector<std::string_view> parts;
  for (size_t at = 0; (at = text.find(separator)) != std::string_view::npos;) {
    parts.push_back(text.substr(0, at));
    text.remove_prefix(at + separator.size());
  }
  parts.push_back(text);
  return parts;
}

std::optional<int64_t> number_in_range(std::string_view text) {
  int32_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc{} && end == text.end() ? std::optional<int64_t>{number} : std::nullopt;
}

// Of "1..3", "10..02..4" or "a..c". Empty if it is no range.
std::vector<std::string> members_of_range(std::string_view range) {
  const std::vector<std::string_view> parts = parted_by(range, "..");
  if (parts.size() != 2 && parts.size() != 3) return {};
  const auto is_letter = [](std::string_view text) {
    return text.size() == 1 && std::isalpha(static_cast<unsigned char>(text[0])) != 0;
  };
  const auto is_padded = [](std::string_view text) {
    return (text.size() > 1 && text.starts_with('0')) || (text.size() > 2 && text.starts_with("-0"));
  };
  const bool has_letters = is_letter(parts[0]) && is_letter(parts[1]);
  const std::optional<int64_t> first = has_letters ? parts[0][0] : number_in_range(parts[0]),
                               last = has_letters ? parts[1][0] : number_in_range(parts[1]),
                               step = parts.size() == 3 ? number_in_range(parts[2]) : 1;
  if (!first || !last || !step) return {};
  const size_t width =
      is_padded(parts[0]) || is_padded(parts[1]) ? std::max(parts[0].size(), parts[1].size()) : 1;
  std::vector<std::string> members;
  for (int64_t gone = 0; gone <= std::abs(*last - *first) && members.size() < kMostChoices;
       gone += std::max<int64_t>(std::abs(*step), 1)) {
    const int64_t member = *first < *last ? *first + gone : *first - gone;
    members.push_back(has_letters ? std::string{static_cast<char>(member)}
                                  : fmt::format("{:0{}}", member, width));
  }
  return members;
}

// A word for each choice in the first braces that offer any, and hold no others.
std::vector<std::string> expand_first_braces(const std::string& word) {
  std::vector<std::string> words;
  for (size_t open = 0, close = 0; words.empty() && (open = word.find('{', close)) != std::string::npos &&
                                   (close = word.find_first_of("{}", open + 1)) != std::string::npos;) {
    if (word[close] == '{') continue;
    const std::string_view inside = std::string_view{word}.substr(open + 1, close - open - 1);
    if (const std::vector<std::string_view> choices = parted_by(inside, ","); choices.size() > 1) {
      words.assign(choices.begin(), choices.end());
    } else {
      words = members_of_range(inside);
    }
    for (std::string& each : words) each = std::string{word}.replace(open, close - open + 1, each);
  }
  return words;
}

}  // namespace

std::vector<std::string> expand_braces(const std::string& word) {
  std::vector<std::string> words, waiting{word};
  for (size_t made = 0; !waiting.empty() && words.size() < kMostChoices;) {
    std::string next = std::move(waiting.back());
    waiting.pop_back();
    // Braces within braces would otherwise take memory without bound.
    const auto choices = made < 4 * kMostChoices ? expand_first_braces(next) : std::vector<std::string>{};
    if (choices.empty()) words.push_back(std::move(next));
    made += choices.size();
    waiting.insert(waiting.end(), choices.rbegin(), choices.rend());
  }
  return words;
}

}  // namespace skein
